# Seventeen failed jobs locked their researcher out

**How it showed.** After 17 failures with one input of 250 MiB, every job got "busy", though each folder held 254 MiB.

**Found by** a model testing the core, on real processes.

**Cause.** Each ended job was charged for its whole input and code, which the disk holds once.

**Fix.** Ended jobs of a researcher with equal inputs share one pin and one charge. Common chunks of unequal inputs count a sixteenth, and repeated code a sixty-fourth, since their lists take memory.

**Test.** `EndedInputsTest.whatFailedJobsHaveInCommonCountsOnce` and `inputsThatTwoJobsShareStayUntilTheLaterExpires`.

**Cost.** A keeper at its limit reads its lists of chunks before it says "busy". Failed jobs with 4 GiB of different inputs keep jobs of over 1 MiB out until they expire, or their owner runs `cancel --drop-files` (`untilTheirOwnerDropsTheirFiles`).
Dropping the oldest unasked would destroy inputs that were promised. A holder that is away misses that word, and needs it again.
Smaller jobs get half a share more: `EndedInputsTest.failedJobsThatFillAShareKeepOnlyLargeJobsOut`.
