# Two losses, a restored folder and a restart stranded jobs

**How it showed.** `LabTest.campusKeepsEveryPromiseOnRealProcesses` lost a job on a busy machine, and so did 2 of 6 further runs under load. Its script restores one peer, restarts another and replaces two within 3 s. If the restored one started slowly, jobs with all four as keepers never ended.

**Found by** the full build, on a loaded machine.

**Cause.** [A restored keeper counted as lost](two-backups-on-five-keepers.md). The restarted one needed five answers and had four, and the restored one waited for it. Release 0.2.0 counted both.

**Fix.** If b > 0, a restarted keeper also catches up from one answer fewer, all from keepers that have caught up, and one from a keeper that knows of its loss. Those five meet every quorum in two keepers, so in one that has caught up.
The restarted keeper has forgotten nothing unless its drive is an image, and then that one remembers unless it lies.

**Test.** `LastFiveTest.eightMembersOutliveTwoLossesABackupAndARestart` and the next test, and `restored` in `scripts/model-check`. The lab's test is unchanged. The search of an image and a backup with no liar did not finish in 170 s, so the count above is the argument for it.

**Cost.** A drive's image, a lying keeper and a restored or emptied disk together, in a split, can now give a cancelled job a second end. Spin shows that run. Any two of them cannot, which is what the release before promised.

**What failed.** At first only a restored keeper counted, and 1 of 18 runs under load still lost a job. To a job that is newer than the backup, that keeper is empty. The simulator then stranded 23 of 720 jobs, and now none. The lab's script then passed 21 of 21 runs under load.
