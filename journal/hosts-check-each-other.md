# A job's hosts check each other

**The problem.** A step's checker came from three places in turn: peers known to be warm, the researcher's [crew](crews.md), and a crew that was widened each second. Crews also bounded calls and claims, and needed the registrars to list arcs of the ring.
A study of 0.5.0 found 73% of the requests for checks refused, each after its bytes were sent.

**That figure no longer held.** [Few starts](few-starts.md) had already brought it to 6 to 7% on 200 peers. So the gain had to come from having one mechanism, and from what crews did to placement.
Reading also showed that the warm deck skipped every unlisted peer that had only been heard from, since its runtimes were unknown. That is most peers of a large grid. It was mended and not measured.

[The rules](../docs/protocol/facts.md#who-checks) are in the manual. All figures are simulated, at f = 1, and from one run each.

## Before and after

`lab sim fleet --peers 200 --duration 4m --without drain,liars`, on seeds 1, 2 and 3. I tuned on the first two. Both columns are from before each job had one pace, and the second has [the inputs' change](#inputs) too.

| | Before | After | Target |
|---|---|---|---|
| Goodput while full | 0.480, 0.474, 0.481 | 0.487, 0.479, 0.483 | 0.48 |
| Median volunteer, MiB a day | 2,301, 3,417, 1,706 | 1,402, 3,046, 1,515 | 500 |
| Worst wait, s | 1.8, 1.4, 1.4 | 1.8, 1.1, 1.4 | 2 |
| Requests for checks that were refused | 7%, 6%, 6% | 3%, 3%, 4% | |
| Mean time from a batch to its verdict, s | 6.5, 4.8, 5.3 | 4.8, 3.7, 5.0 | |
| Loads of a job by a worker | 1,189, 1,129, 939 | 936, 1,026, 820 | |
| The poorest job over its share | 0.49, 0.45, 0.46 | 0.54, 0.55, **0.40** | 0.7 |
| The median of a few small jobs, s | 18.7, 7.2, 9.4 | 18.2, 7.5, **17.8** | |
| The mean laptop's MiB a day: payloads, mostly code | 4,355, 3,713, 678 | 375, 2,291, 428 | |
| ... checks | 268, 503, 555 | **292**, 438, 511 | |
| ... ranges of inputs, which it now serves too | 189, 294, 331 | **303, 366, 553** | |

No run broke a promise. **The median is mostly noise:** it says how far the one jar of 20 MB spread in the two minutes that are measured.

## What each part did

| Step, on seeds 1 and 2 | Goodput | Median MiB a day | Mean time to a verdict, s | Poorest share |
|---|---|---|---|---|
| Before | 0.480, 0.474 | 2,301, 3,417 | 6.5, 4.8 | 0.49, 0.45 |
| Hosts check each other; crews still take calls and claims | 0.480, 0.474 | 2,224, 3,967 | 5.4, 3.6 | 0.60, 0.27 |
| No crews; a circle is random strangers | 0.484 | 2,753 | 4.2 | 0.32 |
| A large job calls no circle | 0.481, 0.478 | 1,614, 2,494 | 4.6, 3.8 | 0.37, 0.56 |
| It does if it is starved; not kept | 0.482, 0.481 | 1,566, 2,396 | 4.3, 3.2 | 0.37, 0.62 |
| Strangers get a quarter of the claims | 0.487, 0.479 | 1,402, 3,046 | 4.8, 3.7 | 0.54, 0.55 |

**Checks hardly spread a job. Loans do.** Of 792 first fetches in the fourth row, 22 were for a check. Large jobs called their circles again whenever a peer had made room, which was 3 frames a second at each laptop, and 9 once circles were random.

**A deck for each job.** With one deck for each researcher, ten small jobs in turn on 16 warm peers had over 20 checkers in all, and now have at most 20. In a mix of short jobs on 80 peers, a prototype cut the loads for checks from 1,010 to 357, and all loads by 23%.
A job's own deck must grow with its CPU time, or a holder would send everything to the only other host that it knows, which is its lender.
A researcher's only job has no such deck: with one, a researcher among eight on 16 peers fell to 25 CPU seconds, where a test asks for 30.

**No bids for a large job in a divided grid** was built as `2123aa06` and taken out. On seeds 11 (with liars) and 12, a laptop's frames about checks fell from 6.7 and 9.0 a second to 5.2 and 6.6. But goodput went from 0.476 and 0.480 to 0.466 and 0.479, and loads rose.

## Options

| | Why, or why not |
|---|---|
| Ask for room before each batch | Two more messages for each batch, to save the 6% that are refused. Each answer says it instead |
| Skip a host that says it is busy | One that never says so would get nearly all. Its card is only kept back, and hosts have cards by their cores, up to four |
| Names on each loan | An unlisted peer must be looked up anyway, and a lender could have strangers fetch a job. So a name counts once its peer answers |
| One ration for all | Not tried. An eighth from each of ten is about the half that a host needs, and one task of 5 s uses up a burst. So the crews' factor of four stays, for fellow hosts |
| Delete `Arc` | The registrars' segments still use it. Draws from arcs are gone |

## What went wrong

- **Shares swung without crews.** A researcher with four shares among twelve got 1.4 to 2.4, and the others 0.35 to 2.0. I blamed the circles, then the warm peers, then the threshold, and each was wrong: it swung with all of those off.
  A stranger grants nearly every claim, and the crew had capped how many there were. At a quarter of the pace it has 3.6, and the others 0.9 to 1.2. Grids that are not divided still claim strangers at the full pace.
- **A keeper knows no hosts,** so each of its backups of a root seemed to lack them, and began a second set. A jar of 20 MB went to 28 of 96 peers, for a share of six. A backup now calls for a stranger only if the job stands still.
- **Each lender knows only some hosts,** so several may each recruit a share's worth. A peer that is asked for names therefore notes the asker too.

## The odds against a shared bug

A crew was a fair sample of the grid. Hosts are not, since thieves prefer their own campus, so a pool is filled from other campuses first. In one run of the fleet 13.7% of the checkers were on their host's campus. A fair draw among twelve campuses of Zipf sizes gives 16%.

`SharedBugModel` already took hosts and checkers to be the same members. They are now about a share, and were 1.4 shares and the hosts beyond. With 600 of 30,000 faulty, half absent, and 200,000 jobs at the worst of six numbers of faulty tasks:

| Voters | 2 | 5 | 10 | 25 | 35 | 150 | 210 |
|---|---|---|---|---|---|---|---|
| Wrong jobs | 0.051% | 0.038% | 0.055% | 0.11% | 0.13% | 0.27% | 0.28% |

The model pairs voters evenly, and knows neither pools nor campuses. A small `RareBug`, with 8 of 80 peers faulty on one task in 200, had no wrong job on 12 seeds, before or after. All eight were caught on 8 seeds before and 9 after, and none on the others. The full scenario was not run.

**What a liar gains.** It can pose as a host and claim four cores, which gives it four times the turns of a machine with one. Its vote counts for no more, and after two late hosts a batch goes to the whole grid.
Audits at f = 0 came from the crew, and now come from the whole grid. That makes more peers fetch such a job, and was not measured.

## Inputs

Each short read of a run and of its check went to a keeper. A host now keeps its ranges with their part of the tree, so it can prove any part to a checker, and adjacent reads fetch more at a time.
6,000 leaves of 1 s, each of which reads the next 3.3 KB, on 32 peers of two to eight cores:

| | Requests at keepers | Fetched over read |
|---|---|---|
| Before | 10,093 | 0.98 |
| Checkers ask the host | 4,929 | 0.97 |
| And adjacent reads double, to 32 KiB | 3,314 | 1.04 |
| They grow fourfold; not kept | 2,705 | 1.14 |

Keepers read their own shares, so the ratio can be under 1. Reading ahead gained little until a read waited for one in flight: a peer's cores read side by side, and all missed at once.

Sending the ranges with the batch would save a round trip. But the worker's cache hides reads from its peer, which so cannot tell what a step has read.

**A host's first read of a range still comes from a keeper,** since nobody else has it. Sparse reads gain only the half. Whole chunks already spread as a swarm.

A burst of 20,000 leaves of 150 ms, over 40 MB on 160 idle peers, made 110,786 requests at keepers before, and 28,221 after. Refused ranges fell back to 109 MiB of whole chunks before, and 1.7 after.
The worst wait was 1.3 and 0.7 s. So the wait of 45 s that 1,000 peers once had did not show at this size, and is not known to be gone.

## Under faults

100 fresh seeds of `chaos-all` on 8 to 31 peers, three quarters of them with starts of 0.6 s, broke no promise. No such run had over 64 peers, where hosts ask for names.
