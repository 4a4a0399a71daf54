# A dissent was dropped when its task was no longer needed

**How it showed.** After other changes had shifted the simulator's draws, `OutbreakTest` gave a wrong value with tasks of 150 s, and nobody was convicted.

**A wrong guess.** I took it for the floor, where both voters on the second faulty task have the bug. The test did allow that, in about one draw of six, so it now gives that task a sound checker. The job was still wrong.

**Cause.** A faulty checker had dissented, and the host had called a panel. Its members queued for over 500 s, a backup overtook the task, and the host withdrew the question with its dissent.
That dissent was the only sign of a bug that had already won elsewhere in the job.

**Fix.** A question that is withdrawn with a dissent goes to a panel of its own, as a specimen's does. That panel can convict, and can fail no job.

**Test.** `OutbreakTest.aDissentIsJudgedThoughItsTaskIsNoLongerNeeded`, of whose ten seeds four failed before.

**The rest,** which [the keepers' quarantine](../quarantine.md) has since closed. Nothing made the job's end wait for that panel, since no lender above knows of it. With the bug showing at 93% of a job, the fix changed no outcome in 60 seeds with tasks of 2 s or 12 with tasks of 30 s.
In 5 of 49 and 1 of 11 of those in which a false value was certified, nobody was convicted before the end. Some of these never compared the faulty run at all, and I did not count which.
With tasks of 150 s, five times the stated limit, all of three seeds ended wrong. That row of the test had passed by its seed, and was marked as expected to fail.

[The model](../bugs-in-large-jobs.md) takes every dispute to end in time. If a share q of them do not, its floor of 0.37% becomes 0.37% / (1 - q), which passes 0.5% at about a quarter.
Only disputes in a job's last few task lengths are at risk, so this matters for short jobs. It is the gap that [notices to the keepers](job-ends-before-its-audit.md) closed for audits at f = 0.
A host with a dissent could send the same notice. That was not tried: it would let any liar hold any job's end for eight steps, so its cost to the bounds on a liar's delay has to be measured first.
