# A liar can give a job a false state in `quarry list` (open)

**How it showed.** In simulation, a gateway lists a running job as failed.

**Found by** a model that read the manual's limits.

**Cause.** A line has the researcher's signed card, but no proof of its state. `status` and `result` are verified, and correct the list for that profile afterwards.

**Weighed.** Asking several gateways to agree does not help, since any peer can post a false line to the list's holders. A proof is the job's whole record, of several KB for each of up to 50,000 lines. Fetching each record once would take minutes for a long list.
No proof can show that a job is still running, or that a client's only gateway hides nothing.

**Test.** `ListHoldersTest.aLyingGatewayCannotListARunningJobAsFailed` is expected to fail.
