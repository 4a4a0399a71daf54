# One request for endless checks stopped other people's jobs

**How it showed.** A member asked every peer once to check 50 steps of half an hour each. A job of two minutes then took six, or had not ended after fifty: the latter if the steps were
the same researcher's, or claimed to be quick.

**Found by** a directed test that a model wrote, after checks [lost their fixed cap](longest-cycles-never-end.md).

**Cause.** A check was charged to its asker's ration only when a step ended, and checks go before other work. In a job with shared tasks, even a check that claims nothing may run for minutes.
Those also started one after another in the lane for quick steps, until the peer had no room to pause a step for anyone.

**Fix.** A check's step that has run for a minute is charged as it goes. Beyond the ration it needs no slot, and gets only a core that nothing else wants. No more of that member's steps start
behind it than there are slots, and the quick lane takes none while the member has more than that. A running check also ends when its asker is revoked.

**Test.** `EndlessChecksTest`. Its six cases of a flood fail without the fix, and another guards honest long checks. The job of 122 s now takes 172 to 233 s on 16 peers, where the liar's ration is a quarter.

**Cost.** In a busy grid, an honest check slows to its host's ration after its first minute. Two steps of three minutes took 1,524 s beside a huge job, against 1,026 s. With steps of ten minutes it was 4,794 s against 4,436 s.

**What failed.** A tester found that such a step was charged again at its end, which on two members held all jobs up for 400 s in place of 150 s (`aLongCheckIsPaidForOnce`).
The figures above are from before that was mended.

**Mended later.** Such a check [kept its memory](checks-keep-their-memory.md), and on two members [checks waited while cores idled](checks-wait-while-cores-idle.md).

**Rejected.** Dropping a check at a fixed age or by chance: an honest long cycle would never be certified, or only after many tries.
