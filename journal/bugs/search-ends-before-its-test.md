# A search ended before its test had looked

**How it showed.** `KeptLeadsTest.aSolutionOutlastsABlackout` needs its job to be running 35 s after the start. On seed 1 it had ended after 32 s, with the right value.

**Found by** CI.

**Cause.** The job is an `any` with one true leaf, which a peer may come upon at any time. On twelve seeds it took 32 to 121 s, and 64 to 122 s at 07e7ede9. Nine of the twelve times were the same.

**Fix.** In that test every worker reports the true leaf as false, so the job cannot end early. Its seeds, times and assertions are unchanged.
