# Long shared tasks run on many peers (open)

**How it showed.** `Lattice 20 32 50000000 1` took 99 s, and had taken 10.7 s in 0.2.0. On eight busy peers it took 141 s, and 322 s of work.

**Found by** a model measuring the examples.

**Cause.** The first round allows each call but its first a billion units of fuel. Here all 15 passed that, and their fuel counted as the rounds' debt, whose limit is ten billion. So the job left rounds for good.

**Tried, and not in the product.** `Rounds.withResults` counted no debt for calls that were given up, if their round had at least doubled the limit. The job then took 31 s, and 71 s of work, in one run on the same machine.
It was left out as a change for speed alone. The value was right both times.

**Test.** None.
