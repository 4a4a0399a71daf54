# One liar could give a job any state in `list`

**How it showed.** A running job was listed as failed. And a client's first gateway could tell each `status` that an ended job ran.

**Found by** a model reading the code, and shown in the simulator.

**Cause.** Only a line's card is signed, and any member can post a line to all holders of the list. So agreement among holders or gateways would not have helped.

**Fix.** The client fetches and verifies the record of each listed end that its profile has not seen, for up to 5 s. It marks the rest as unverified. `status` says "running" only on the word of b + 1 gateways, or after a second with no other answer.

**Test.** `HearsayTest`, and `ListHoldersTest.aLyingGatewayCannotListARunningJobAsFailed`.

**Cost.** One request, and one file in the profile, for each end that is first seen in a list. Two requests for the status of a running job.
