# The fleet on real processes

**Problem.** Every figure for `fleet` came from [the simulator](simulating-the-fleet.md). No real grid had had large files, NAT or slow lines.

## The question for several machines

Does the simulator predict the goodput and the volunteers' traffic of 1,000 real peers within 15%?

One machine cannot say. A peer of this scenario takes 5% of a core when settled, twice that during uploads, and about 200 MB, so 1,000 need 100 cores and 200 GB.
With 40 peers there are no crews, and the median's traffic follows the two or three jobs that happen to start while it is measured.
The smallest fleet that answers it has 28 machines of 8 cores, with 36 peers each, as in the earlier runs of that size.
