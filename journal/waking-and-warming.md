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
fall behind. They were not kept. A small job is now slower in a full grid, and its median is still within twice its time alone plus 1 s.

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

## Wrong guesses

- That hand-overs were many, since 441 messages asked for one. There were 86 backups; eight keepers each repeat the request.
- That stale parked thieves made hosts cut too eagerly. Believing one, two or all of them gave the same steps, within 5%.
