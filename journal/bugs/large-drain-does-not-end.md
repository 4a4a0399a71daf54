# The drain of 10,000 peers is slow, and filled the simulator's memory (open)

**Who found it.** A model developer, in `lab sim fleet --peers 10000 --seed 1 --duration 4m --cut-at 45s` at `b8a17bf2`.

**How it showed.** 67 jobs were open when the load ended. 57 still were after 229 s, and 31 after 514 s. Goodput was under 0.03 from 334 s on, but for one burst, while the keepers were a third to a half busy.
In that burst, at about 490 s, some job filled a quarter of the idle grid for a few seconds, and an idle peer waited 11 s. Half a minute later the live heap went from 30 GB to 47 within one stretch of 15 s, and the run could not go on.

5,000 peers at `e6bbb80e` drained as slowly: 15 of 33 jobs were open after 319 s. Nothing shows that the jobs would never have ended.

**Cause.** Not traced. These are leads:

- Keepers' traffic in the drain is of roll calls, passes and specimens, so I suspect one repair after another.
- 31 GB of the heap were arrays of bytes, where there had been 4 at the load's end. The one thread that was sampled in a message's code was writing a specimen. `SpecimenCouriers` encodes one anew for each peer, and `SpecimenArchive` all of a job's for each change. A recalled one lists thousands of passes.
- Keepers spent 170 to 240 ms a second then in passing on others' envelopes.

**Test.** None. No smaller case is known, and this one takes 42 minutes of 32 cores.
