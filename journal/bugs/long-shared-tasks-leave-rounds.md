# Long shared tasks ran on many peers

**How it showed.** `Lattice 20 32 50000000 1` took 99 s, and had taken 10.7 s in 0.2.0. On eight busy peers it took 141 s, and 322 s of work.

**Found by** a model measuring the examples.

**Cause.** The first round allows each call but its first a billion units of fuel. Here all 15 passed that, and their fuel counted as the rounds' debt, whose limit is ten billion. So the job left rounds for good.

**Fix.** Calls that were given up count as no debt if their round has at least doubled the limit. In an earlier trial of that rule the job took 31 s, and 71 s of work.

**Test.** `LongRoundsTest`. Its 12 long tasks were finished 20 times before.

**Cost.** None found. A job still leaves rounds if many calls are far longer than its average one.
