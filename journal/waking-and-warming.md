# What a full grid spends beside its steps

## The problem

After the core was rebuilt, `real` stood at 0.40 on 16 cores and `campus-baseline` had fallen to 0.384. In `real-calm` on 8 real peers
(100 s), steps had 590 s of CPU, the peers' threads 98 s, their compilers 21 s and the workers' compilers 71 s. In the first 25 s
steps had under half the cores.

Two counts explained it.

- **113,000 messages, of which 6,000 lent a task, returned one or checked one.** A message costs 0.65 to 1 ms over its two ends. The profile is
  flat: no method has 4%, and a three-field `equals` has 0.6%. A peer wakes with caches that its worker has just emptied, so the price
  is for each waking more than for each message.
- **361 pairs of a job and a worker, out of 408 possible.** Each costs about 0.25 s of loading and compiling. On 64 simulated peers a job reached 31 workers, and gave each 0.5 s of work.

## Messages

| Kind | Before | After | Change |
|---|---|---|---|
| A follower's questions to keepers, and answers | 19,300 | 4,900 | Two keepers watch for the end. A piped `submit` fetches only the lines that it prints |
| Who holds the root | 7,900 | 2,200 | Ask the first keeper, not all; repeat every 10 s, not 4 |
| Renewals and reports | 13,100 | 7,900 | All but two keepers renew every 4 s |
| Deposits | 4,700 | 2,600 | Only for half a second of news, or every 5 s |
| Keepers' greetings and inventories (simulated, 16 peers) | 19,500 | 13,800 | A greeting needs no answer; later seats save their offers up |

The "after" run was on a faster machine and a third shorter, so the first four rows overstate the gain by about that much.

**One beat.** Real clocks now put all periodic work on multiples of its period in Unix time, so a peer wakes once for many messages. Two
pairs of runs on one machine each gave the peers' threads 65 and 66 s with it, and 84 and 74 s without, beside steps of 436, 504, 488 and 486 s.

## Workers that a job reaches

Every peer with a larger job made room for a small one, so a job of 0.6 s ran on eight workers. Simulated `real-calm`, 16 peers, 50 jobs:

| Who makes room | Pairs as host | All pairs | Simulated goodput | A small job in a full grid |
|---|---|---|---|---|
| any peer that is called | 456 to 486 | 630 | 0.473 to 0.487 | 0.9 s |
| the job's circle, 2.5 peers times the root of its seconds | 266 to 309 | 487 to 521 | 0.463 to 0.487 | 1.6 s |
| **3 times the root, and peers that run its researcher's later jobs** | 333 to 349 | 531 to 573 | 0.470 to 0.487 | |
| the second row, with each host preferring the same checkers among its cards | 231 to 308 | 406 to 482 | 0.464 to 0.474 | |
| the same with twice the cards, for jobs of up to 40 s | 225 to 294 | 403 to 467 | 0.441 to 0.451 | |

The simulator charges nothing for a pair. The last two rows save about 1% at 0.25 s a pair and lose more than that, since the favoured checkers
fall behind. They were not kept. A small job is now slower in a full grid.

## Checks that ran twice

Sorting the runs of a real `real-calm` showed 13 s of checks run a second time and 13 s dropped halfway, beside 281 s of first runs. A host gave a checker twice the
batch's time and a second; in a full grid a check queues for longer than that. A host with no idle core now waits up to eight times as long, while the checker says that it is alive.

## Grain

A listed join split in 32, so a thief took a thirty-second of its victim's work and was soon back. `Bootstrap 250000 600 20` alone on 8 peers:

| Parts | 32 | **8** | 4 | 2 |
|---|---|---|---|---|
| Steps | 595 | 231 | 350 | 217 |
| Messages | 6,264 | 2,644 | 4,584 | 3,845 |

The machines differed twofold in speed, and slower ones send more periodic messages. Splitting in two made rounds of 16 tasks send 10,800 messages
instead of 6,100.

## Together

16 peers on two 8-core machines whose speed drifts by a tenth, single runs. The runtime changed along the way too.

| | Release 0.1.0 | Fewer messages | And circles and the beat | And patience with checkers | And with long steps |
|---|---|---|---|---|---|
| `campus-baseline`: goodput; seconds | 0.399; 97.5 | | 0.379; 99.1 | 0.388; 98.3 | 0.399; 94.4 |
| `real` | | 0.356; 118 | | | 0.371; 110 |

Faults still cost `campus-baseline` 2.9% in repeated work, where they cost the release 0.8%. The repeats are spread over killed peers, the liar and hand-overs, and no one cause stood out.

Timed alternately on a machine that ran nothing else, 16 cores, the release against 57af7a4. The third pair waited for its processors 3% of the time.

| | Release 0.1.0 | Now |
|---|---|---|
| `real`: goodput | 0.265, 0.265, 0.264 | 0.426, 0.445, 0.408 |
| `real`: seconds; `slowdown` p99 | 168 to 183; 38 to 61 | 105 to 119; 12 to 16 |
| `campus-baseline`: goodput | 0.399, 0.411, 0.373 | 0.406, 0.406, 0.392 |
| `campus-baseline`: `slowdown` p99 | 18 to 33 | 11 to 12 |

On 224 cores in four sites, `real` rose from 0.361 to 0.404, and 0.427 before the tail. Those are single runs, with different liars.

## What a small job pays

`small-behind` on 64 simulated peers had been 1.6 to 2.7 s at worst, against a target of 3.2. After these changes it was 7 to 12 s.
Each cell is the range over seeds of the median, and then of the worst, of eight small jobs. The last column is simulated `real-calm` on 16 peers, four seeds.

| Change | Seeds | Behind its own researcher's | Behind another's | Goodput |
|---|---|---|---|---|
| none | 4 | 2.9 to 4.0; 6.8 to 11.9 | 2.2 to 3.5; 3.9 to 6.6 | 0.475 |
| a circle twice or four times as large | 2 each | 4.5 to 6.5; 9.2 to 12.8 | 2.6 to 3.1; 3.9 to 6.0 | |
| four more peers in every circle | 2 | 3.3 to 3.4; 10.0 to 10.3 | 2.3 to 3.1; 3.1 to 4.1 | |
| any peer makes room, at once or after 0.5 s | 2 each | 3.7 to 6.6; 9.9 to 14.3 | 2.3 to 3.1; 4.4 to 6.2 | |
| calls that thin out slowly | 2 | 2.9 to 5.7; 10.4 to 11.6 | 2.1 to 2.3; 3.2 to 5.5 | |
| long patience only when nothing waits for the check | 4 | 3.1 to 4.7; 7.6 to 10.8 | 2.6 to 2.9; 3.2 to 6.1 | 0.485 |
| only for jobs with no head start | 4 | 2.7 to 3.0; 8.8 to 10.1 | 2.2 to 2.9; 3.0 to 3.7 | 0.483 |
| 16 times the batch's own time | 4 | 3.3 to 3.7; 6.1 to 10.1 | 2.2 to 3.0; 3.7 to 5.1 | 0.484 |
| only for batches of 0.25 s or more | 4 | 2.5 to 3.5; 5.7 to 13.2 | 2.3 to 2.8; 2.9 to 6.5 | 0.486 |
| only for batches of 1 s or more | 4 | 2.8 to 3.3; 3.5 to 4.7 | 2.4 to 2.7; 3.2 to 4.1 | 0.478 |
| no long patience | 4 | 2.4 to 3.2; 4.1 to 4.4 | 2.4 to 2.9; 3.4 to 4.1 | 0.480 |

Only the last two rows cure the slowest, and neither meets the target. The first of them (7fee384) then ran against the present design on real processes: `real-calm`
on 8 peers, once each on 14 machines, half in each order. Its goodput was 0.404 against 0.411, with a standard error of 0.010. It took 78.7 s against 76.6, and it
abandoned 1.6% of first runs' time against 0.6%, which is the one clear difference. The median `slowdown` p99 was 29 against 21.

**The long patience stays, and `small-behind` is missed.** It saves about 1% on every full grid, and the other design was no better for the slowest real jobs.
Why a small job's check waits so long at a checker that is alive was not traced. A checker that gave the batch back when it falls behind its bid might serve both.
At 7fee384 `LiesTest.aBlocOfOneMoreWins` fails for one of its cases; that was not examined.

## Wrong guesses

- That the circle made small jobs slow in a large grid. Widening it did nothing for the slowest; the patience with checkers is most of the cause.
- That hand-overs were many, since 441 messages asked for one. There were 86 backups; eight keepers each repeat the request.
- That stale parked thieves made hosts cut too eagerly. Believing one, two or all of them gave the same steps, within 5%.
