# Why volunteers fetch code

**Problem.** With [crews](crews.md), the median volunteer of `fleet` still moved about ten times the target of 1,000 MiB a day. Three quarters of it was code.

**In short:** fetches outside crews fell, and real jars are now a sixth to a fiftieth of their size. The scenario's median is still three to twelve times the target, and [real peers do worse](fleet-on-real-processes.md).

## Method

A throwaway patch logged the cause of each fetch. A small fleet has shares of only five peers, so it also divided the researchers and the small jobs by a factor, to give a small grid the shares of a large one.
Those runs are not the scenario: with 16 jobs, the median depends on which few have much code. Each cell is one simulated run.

## The causes

MiB of code fetched in minutes 4 to 6, by 250 peers with the shares of 3,000, on seed 1.

| Cause | Before | Choice by size | And only by a board's word |
|---|---|---|---|
| An idle peer joins a job outside its crews | 573 | 325 | 158 |
| A busy stranger grants a claim for a share | 386 | 32 | 6 |
| A new job reaches its crew and its keepers | 513 | 150 | 376 |
| Checks outside the crew | 167 | 210 | 202 |
| Panels that checkers call, and specimens | 68 | 75 | 56 |
| **Median MiB a day** | 7,100 | 4,060 | 3,240 |
| Goodput while full | 0.465 | 0.458 | 0.466 |

The third row depends on which jobs happened to start. A later build gave 3,580 on that seed. **On seed 2 the median only fell from 6,240 to 5,560:** few of its open jobs had little code.

- **Claims.** While a crew fetched 10 MB, its researcher had no cores, so claims went to strangers, who each began to fetch too. One job with a share of five peers was fetched by over 25.
  Now a lender has a stranger fetch only by a chance that falls with the code's size.
- **Idle peers.** Boards counted code in steps of 3 MB, and ignored it in one deal of four, against liars. They now weigh its logarithm, and deal blindly only after a name was given in vain.
  A thief also did not say what it had loaded once it would take anything, and old watches and pledges let any neighbour beat the boards.

**The cost.** In `fleet`, jobs with over 2 MB of code had a median of 31 cores, and the others 34 to 38. Where a share is 5.6 cores, a job with 20 MB took 120 to 130 s on three seeds, against 100 to 120 before and 53 at its share.
It reached 9 to 11 peers, against 29 to 44. Its test first allowed twice the time at its share, which only seed 1 met.

## Jars

A jar held every class of every library, uncompressed. KB, for a job that makes one use of each:

| Library | Whole | Classes named in constants, at any remove | Classes that the sandbox reaches |
|---|---|---|---|
| Commons Math, `Gamma` | 4,650 | 265 | 230 |
| Commons Math, an LU decomposition | 4,650 | 1,004 | 199 |
| Guava, `ImmutableList` | 7,179 | 2,947 | 133 |
| fastutil, one map | 16,680 | 4,144 | 647 |
| EJML, `SimpleMatrix` | 3,557 | 2,598 | 624 |
| JGraphT, connected sets | 2,801 | 580 | 165 |

The first way needs nothing of the sandbox, but gains far less. So the submitter runs the sandbox's analysis, which runs no job code, and keeps the classes that it read: those of the last column and a few more.
Fetching classes on demand would gain little beyond that, and put a round trip inside a load. **The scenario's sizes were left alone,** so none of its figures has this gain.
Deflating the middle column gave another 1.9 to 4.4 times. It was not built, since builds of zlib differ and a jar must follow from its sources.

## What was tried and left out

| Idea | Result |
|---|---|
| Spare tasks wait up to 600 ms for peers that have their code | On 1,000 peers with the shares of 10,000, the median fell from 11,890 to 7,990. But the worst wait for work rose from 1.7 to 2.3 s, past its promise. It is the commit "Let spare tasks wait briefly for peers that have their code". A shorter wait was not tried |
| Twice the claims to the crew of a job with much code | No more cores: its members are in other crews too |
| Strangers who are in no crew fetch more readily | 122 s against 125 for that job over six seeds, and no clear change in `fleet` |
| Outsiders refuse to fetch for a check | Not built. A liar would call its request a panel, and masked votes cannot show that two differ |

## Crews that follow use

A crew followed its researcher's share. In a grid that is short of work a share is huge, so a job in its tail drew checkers from everyone. That was 1,155 of the 2,585 MiB fetched in one drain.
For a job with over 1 MiB of code, a share now counts for at most 1.5 times the cores in use.

A member who flooded checks had its acquaintances fetch one job after another. Now each outsider fetches one job for a member's checks, and the next only after up to ten minutes.
Refusing by chance would save more, but liars never refuse, and would fill the panels.

Single simulated runs without inputs. Their medians are noisy, as the last row shows, where fewer bytes gave a higher one.

| Change | Run | Median MiB a day | Capped peers | Code fetched in five minutes, MiB | Goodput while full |
|---|---|---|---|---|---|
| The ration alone | 250 peers, 5 min, seed 3, which has two flooders | 14,700 to 10,100 | 166 to 144 | 10,160 to 9,170 | 0.468 to 0.468 |
| Both, with no flooder | 150 peers, 2 min and the drain, seed 4 | 6,100 to 2,000 | 67 to 35 | 4,990 to 2,910 | 0.473 to 0.479 |
| Both | 150 peers, 5 min, seed 2, never short of work | 1,900 to 3,200 | 42 to 52 | 3,330 to 3,050 | 0.484 to 0.483 |

On 96 peers, a job two tasks wide was fetched by 22 in place of 49, and by 13 in place of 41 beside a job that filled the grid. It was no slower. A wide job alone took 21.2 s against 20.9.

Two ideas were dropped. Not pushing tasks with much code to outsiders who had pledged cores changed nothing on two seeds. Preferring idle peers that have the code could have saved at most 2 to 8% in that drain, since there seldom was one.

## What is left

- **The protocols alone cost a busy laptop about 1,600 MiB a day:** 300 for ranges of inputs, 310 for homes, 290 for checks and 220 for loans. Fewer certificates would cut that, and lose more in a crash.
- **Scarce tasks.** In that run of 1,000 peers, jobs ended in tails of 60 to 150 s on few cores, and the scenario shortens jobs near the end of its load. Idle peers must then take any job, which was two thirds of all fetches.
- **A liar who floods checks** still makes each peer that it knows fetch one job. At 150 peers such bursts were up to two fifths of all code.
- `capped_peers` is a pace over five minutes, so one fetch of 10 MB in that time caps a peer.

## The drain

With inputs, 40 and 150 peers drain, the latter 6 minutes after a load of 4. No fix of this entry was needed. [With 1,000 they do not](fleet-on-real-processes.md#uploads-do-not-drain).
