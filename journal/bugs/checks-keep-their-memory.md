# One member's endless checks kept the memory that other jobs needed

**How it showed.** A member asked every peer for checks that never end, in a job with `--memory 1500m`. Another such job of 32 s of CPU had not ended after 15 minutes, and would have waited for a revocation.

**Found by** a directed test that a model wrote, as the rest of [endless checks](endless-checks.md).

**Cause.** Only cores were rationed. A paused check keeps its memory, and a peer with no room asks for no task that needs any, so it never learnt that one waited.

**Fix.** After five minutes, or twice the longest step that this peer has itself hosted of that job, a check's step keeps its memory only until another step needs it. Meanwhile the peer asks for work as though its heap were empty.
If the step is cancelled, its member's checks leave that memory alone for as long. Then it starts again with twice the time, so an honest one ends.

A member could still withdraw each check just in time and ask again, since one core of eight is within its ration. So a step now also pays for the cores that its memory leaves unused.

**Test.** `EndlessChecksTest.aJobThatNeedsMuchMemoryRunsBesideChecksThatDo` and `soItDoesBesideAStreamOfThem` fail without the fix. `anHonestCheckThatHasToGiveUpItsMemoryEndsAllTheSame` guards the other side.
On two real peers, with the five minutes cut to 6 s, a long check was cancelled twice for another job and then ended. Its value was that of `quarry run`.

**Cost.** An honest check of over five minutes in a job that needs much memory may lose all that it has run, however long that was. Jobs of 400 and 1,500 MiB with steps of 3, 30 and 400 s, on 3 to 16 simulated peers,
took as long as before within the spread of three seeds. On two members of four cores, one with steps of 130 s and 1,500 MiB took 1,300 s in place of 1,170 s.
