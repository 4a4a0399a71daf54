# Depots: no host asks a keeper for inputs

**The problem.** Each host asked the dozen keepers for its reads, and whether its job had ended. A late read went to the next keeper, and then became a search, each over a new link.
At 10,000 peers that filled all twelve once jobs with inputs got going: ranges took 225 ms of each second, and requests for chunks made 120 dials a second.
The budget at 30,000 is about 150 messages a second at a keeper, and almost no dials.

[The rules](../docs/protocol/inputs.md#depots) are in the manual. Figures are simulated unless they say otherwise, and each is from one run.

**In short:** readers no longer load the keepers. Steady volunteers pay for that, and a large grid's first long read takes about 2 s longer. **The target for volunteers' caps is missed by far.**

## Options

Only the last of each group was built. The others are judged by arithmetic.

| Who serves a read | Why not, or why |
|---|---|
| The keepers, with longer ranges | Each host still needs a link, and one job on the whole grid has 30,000 hosts |
| The job's own hosts | Over half of the first reads are of bytes that [no host has](fleet-traffic.md#first-reads-from-a-jobs-own-hosts). A laptop would fetch 256 KiB to serve 3 KB |
| Each host's registrar | No dials for hosts. But a registrar's 20 hosts read different bytes, so it saves the keepers nothing |
| For each chunk, the closest of all peers on duty | Nearly each read is a new link, and everyone asks one peer for the index |
| Eight peers for each job | Their load grows with the job |
| **Rows of eight, one for each 512 cores, in a tree** | A depot has about 200 hosts and four rows, whatever the job |

| What a depot fetches for a short read | |
|---|---|
| The chunk | A job that reads a little of 8 GiB would move gigabytes |
| The range | The keepers' messages grow with the reads |
| **Eight ranges, and then the chunk** | Chunks reach the dozen no faster than their lines allow, about 50 a second. So each has at most about 90 such messages a second. Sixteen ranges would pass the budget |

| When no depot answers | |
|---|---|
| Ask the keepers | Slow keepers make all depots late, and so bring the whole flood back |
| Never ask them | Eight liars stop the job, and so does a day on which all depots are short of traffic |
| **Wait for a turn, for a time in step with the grid** | 50 tries a second in all. With eight liars, a lone host of 30,000 may wait ten minutes |

## What each change gave

**Depots.** The first two rows are `fleet` on seed 1, with a cut at 45 s. Other changes of the same hours are in both columns, and not all the same ones.

| | Before | After |
|---|---|---|
| 10,000 peers, in the cut: a keeper's dials a second for questions about jobs | 32 | 5 |
| After the healing: a keeper's ms a second for ranges; its dials for them | 135 to 225; 17 to 42, at 10,000 | 9 to 17; under 0.1, **at 5,000** |
| 1,000 peers, seed 61: a keeper's frames of ranges a second, less those that it relays | about 58 | at most 32 |
| 200 peers, 3,000 leaves over 30 MB: frames of ranges and payloads at the dozen, with the upload and both changes below | 20,607; 20,120; 19,157 | 7,665; 7,754; 7,475 |
| That job's time, s | 41.6; 43.2; 42.9 | **44.4; 43.9; 44.9** |
| 200 peers, leaves that each read 5 MB of 20: until 50 have their bytes, s | 3.5; 3.2 | **5.2; 4.9** |
| The same of 500 MB, while the keepers still copy it | 7.1; 6.5 | **8.6; 8.7** |
| 4 real peers on two shared cores, 40 files of 3 MB: the run, s. Such a grid has no depots | 7.0; 6.7; 7.5 | 6.1; 8.0; 7.5 |

A first read walks the index, and each of its four steps now needs two new links.
`fleet` on 450 peers, with liars, a cut and the bell, drained and broke no promise.

**Keepers copy segments outside the job's crowd.** I had taken the 150 ms a second of payloads at each keeper for reads. It is the keepers copying inputs, and two fifths of those messages were a crowd's polls, wrong guesses and receipts.

| 140 peers, on three seeds | In the crowd | Alone |
|---|---|---|
| A keeper's ms for payloads | 2,539; 2,011; 1,950 | 1,598; 1,268; 1,358 |
| Until the median job is saved, s | 36; 25; 25 | 36; **28**; 25 |
| Until the last is | 39; 39; 49 | 38; 37; **57** |

What is left is a request and an answer for each chunk on a full line, or about 90 ms a second. **By arithmetic those lines stay full at 30,000:** 13 MB of inputs come each second, and a committee has eleven of the dozen. That is 70 Mbit/s for their shares, and 95 if they copy the rest.

**Checkers read ranges from a depot.** They asked their host, whose answer mostly crossed a relay. `fleet` on 400 peers for 3 minutes, without liars, large code or the bell, on seeds 61, 71 and 73:

| MiB a day | From the host | From a depot |
|---|---|---|
| A laptop's ranges | 662; 299; 314 | 407; 215; 198 |
| A desktop's, with what it relays | 959; 526; 517 | 510; 246; 183 |
| One of the eight depots' | 12,100; 7,900; 6,900 | **20,200; 11,200; 10,300** |
| Capped peers, of about 350 | 40; 17; 13 | 16; 11; **13** |

## On real peers

140 peers ran Java jobs on 20 shared cores and one loopback: twelve always on, twelve other steady ones, and the rest casual. So there was one row, and no slow line or relay. Every value was right.

| Jobs | Fault | From saving to the end, s |
|---|---|---|
| 1,200 short reads of 60 MB; 200 reads of 3 MB of 80 | None | 16; 17 |
| Two stages that read 120 results of up to 8 MB | None | 1.8; 0.3 |
| Short reads, long reads and a stage, at once | Up to four steady peers and four hosts at a time were killed or paused | 57 to 59, on overloaded cores |
| 200 reads of 400 KB | All twelve steady peers were paused throughout | 26 |

It showed one bug: [a depot waited for its own read](bugs/depot-waits-for-itself.md).

## Liars

A job of 800 leaves takes 35 s on 140 peers. With a third of the grid lying as depots, it took 46 s if they were silent, 36 s if they lacked or falsified, 47 s if they answered just in time, and 57 s if they only promised.
With every depot lying, a job of 100 leaves took 32 to 59 s, or 173 s if all promised. That was with the first, longer wait for a promise.

## What went wrong

- **Eight promises outlasted a read.** Each bought 10 s, a read gave up after 70, and so it never reached the keepers. The job took 22 minutes. Now 30 s are enough for a turn.
- **A promise of 10 s was too dear.** A third of the grid made the job take 114 s. Short reads now wait 3 s.
- **A new host has no census.** So every host's first reads, which are all of the same index, went to the first row. It now guesses high.
- **The job's crowd led hosts back to the keepers,** who are in it while they copy. A depot also waited there behind those copies: the reads of 500 MB took 17 s. A crowd for each row or depot gave 15, as did one for each chunk below the depots alone. One for each chunk on both hops gave 8.6.

## Volunteers' traffic

Payloads that peers fetched in the measured minutes, by cause, before these changes:

| MB | 1,000 peers, seed 61 | 400 peers, seed 101 |
|---|---|---|
| Code, for loans | 448 | 3,581, of which 3,241 were one jar of 20 MB |
| Code, for specimens that outsiders run | 318 | 15 |
| Code, for checks | 78 | 18 |
| Pages of the index, and other small files | 30 | 3 |

In the first run ranges cost the mean peer about as much as all those. Code comes from lenders and fellow hosts: keepers served 6% of its chunks, mostly as hosts themselves.

| 1,000 peers | Seed 61: capped; the 99th percentile, MiB a day | Seed 62 |
|---|---|---|
| Before | 234; 13,800 | 404 |
| With depots, but checkers still asking hosts | 279; 24,200, and 233 in another build | 426; about 60,000 |
| With no inputs and the least code | 42; 9,600 | |

**Depots made the steady volunteers' traffic worse,** from a median of 9,800 MiB a day to 16,000, and from 13,400 to 27,100. They carry what the dedicated machines did. All of them were on course for their cap before, and a depot stops at 1,000 MB before it.
Laptops also fetched more code in all three later runs. All three ran short of work in their last half minute. Nothing here changes how code is fetched, and that was not traced further.

What stands in the way of 0.5%:

- **Steady volunteers are 4% of the fleet,** and 35 of 37 are capped with no inputs and hardly any code.
- **An idle peer must get work within 2 s,** whatever its code. On seed 101, 158 of 400 peers began to fetch the large jar within 50 s, as the grid ran short of work. One such fetch in five minutes counts as a pace past the cap.
- **Specimens.** Each draws 128 outsiders anew, so one job's code went to 578 of them. One draw for each job would have saved about half of those fetches. Each specimen would still find a shared bug nine times in ten, but a job's later ones would lose the odds that now add up. That weakens a defence, so it was not done.
- **Code that crosses a relay** costs twice. Sending thieves to a holder with an address would save a laptop about a tenth of its traffic, by arithmetic, and load those holders. It was not built.

`input_fetched_over_read` now also counts the ranges that depots pass on.
