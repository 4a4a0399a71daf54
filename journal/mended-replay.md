# Replay with mended code

**Problem.** A bug in the last join cost the whole job. The failure carries the failed task with the values that it was joining, but
those bytes number classes, lambdas, fields and enum constants. Adding one stream lambda shifts the numbers, and javac orders a
lambda's captures by first use: after `a - b` becomes `-b + a`, the old bytes would swap two integers with no error.

| Option | Why not, or why |
|---|---|
| Run the old bytes with the new jar | wrong silently, as above |
| Renumber the classes, and refuse any other change | refuses common mends: `values.get(n)` to `values.get(0)` drops a capture |
| Copy the decoded objects by reflection | a second list of every type that can travel |
| Decode with the old code, building the new code's objects, and encode again | chosen. The decoder needs three hooks |

Only the last was built. Records and constants match by name. A lambda has none, so it matches by its method, its interface and
[its code](bugs/replay-takes-another-lambda.md), and its captures match by the names in the local variable table. In doubt the command refuses.

**Limits.** A failure carries at most 256 KiB of task: a join of 10,000 pairs of doubles replays, and one of 100,000 does not.
