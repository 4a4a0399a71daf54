# A gateway that was cut off held an upload for 26 s

**How it showed.** The promise check cut a gateway off in mid-upload. Its client, on the same machine, said "no answer" after 26 s.

**Cause.** The gateway went on answering that the keepers were at work, and the client does not count such a wait. The limit of 15 s held only if the gateway itself fell silent.

**Fix.** A gateway that has heard from no keeper for 1 s asks them all, and after 3 s tells the client. The client then changes its gateway if another answers, and else ends within 15 s of the cut.

**Test.** `HardUploadsTest.theAnswerComesFifteenSecondsAfterTheOnlyGatewayIsCutOff` and the two after it.

**Cost.** While no keeper speaks, an upload sends each a small message every second.
