# Where the time goes

## The questions for several machines

1. On 256 real cores in four sites, a mix of short jobs reached a goodput of 0.25, and 20 rounds of 500 ms took 31 s. [The simulator](rounds.md) gives 0.44 and 17 s, so it cannot say why.
   What are those figures now, and where does the rest of the cores' time go? How much does a long game gain there? One machine has 32 cores, and no real distances.
2. Does `fleet` on 1,000 real processes drain with every promise kept, and does the simulator predict it? They need about 100 cores and 200 GB.

The smallest fleet that answers both has 32 machines of 8 cores.
