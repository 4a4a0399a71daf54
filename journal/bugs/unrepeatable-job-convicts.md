# A job that failed as unrepeatable left honest members shunned for a week

**Found by** two model testers, whose jobs gave two answers through bugs in the runtime.

**How it showed.** Up to half of an honest grid was shunned in that researcher's jobs. A second such researcher would have had them shunned everywhere.

**Cause.** Panels convict the smaller side until one splits. Nothing undid those proofs when the job was found to have no one answer.

**Fix.** Whoever holds such an end spreads it with one of the job's proofs, and every peer lets all proofs in that job lapse, later ones too.

**Why up to f liars cannot use it.**
- The end is a quorum's decision, on a failure that over f members and at least two have signed. An honest member signs that only if it has seen over f on each side, or drew the differing voters itself.
- It covers only proofs with that job's researcher, date, f and runtime. So only a job's own researcher can make another job that passes for it.
- The board keeps one proof for a liar and a researcher. A liar could displace a true proof by lying in a job that is about to fail. So peers keep displaced proofs, and publish them again. Those are in memory, and one peer that has not restarted is enough.

Spreading the failure's votes alone would have been simpler. But any two plotters could then have cleared each other in every job at f = 1.

**What cannot be mended.** If the smaller side is convicted whole before a panel splits, [the job ends with the other side's value](one-side-convicts-the-other.md).
Every message is then the same as if that side shared a bug, or were liars. A rule that failed the job would let those fail any job.

**Tests.** `UnrepeatableTest`, in which no proof outlasts any of its jobs, and its three tests of late, displaced and forged proofs.
