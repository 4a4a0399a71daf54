# What each mechanism buys, and why `core` is as large as it is

**The problem.** A review switched eight mechanisms off together. Small simulated grids kept their goodput and sent a fifth fewer messages, so it asked for those with no gain to go, and for a `core` of under 55,000 lines.

**The result.** One rule was replaced, and nothing was deleted for want of a gain. **The aim of 55,000 lines is missed by over 13,000.**
Goodput hardly moves for any one mechanism. But each is for another figure or another workload, and there it does.

## The method

A copy of d606c8d3 had a switch for each mechanism. All runs are simulated, at f = 1, on seeds 7101 to 7103, and every answer was checked.

| Workload | What it is |
|---|---|
| `real` | `lab predict real --peers 16 --tasks compute` |
| `fleet` | `lab sim fleet --peers 80 --duration 2m --without drain`. The scoreboard's 200 peers would have taken hours on the cores that were free |
| graphs | a tree, three stencils and ten rounds, in turn on the 256 cores of `lab sim graphs` |
| full | five researchers keep 20 uneven peers full for 150 s, two peers die, and a job of 4 s comes every 4 s |
| long steps | one researcher fills 16 peers with tasks of 5 to 30 s. A job of 0.2 s comes every 4 s, and one of 40 s every 40 s |
| two peers | one researcher fills two peers with tasks of 25 s, and another submits a job of 30 s |

Any change to the order of events moves goodput by up to 0.02 on one seed, so the first two columns show no gain of that size. "Same" means the same trace.

| Switched off | Goodput in `real` | In `fleet` | Where it tells: with it; without it | Verdict |
|---|---|---|---|---|
| Nothing | .357 .368 .366 | .472 .474 .484 | | |
| Pledges; tiles | not run | not run | [measured before](rounds.md) | stay |
| Appeals | | | [warrants](warrants.md) have replaced them | gone |
| Unhurried loans | .355 .365 .378 | same | messages of a stencil of 50 ms tasks: 10,000; 14,000, on each seed. Times are equal | stay |
| Credit for checks | same | same | what a waster gets of each peer in 900 s: under 90 s; 300 s (`WastersTest`, its one seed) | stays |
| A check pauses for a loan | .369 .365 .371 | .467 .464 .480 | that stencil: 2.51, 2.42, 2.51 s; 2.78, 2.70, 2.77 | stays |
| The latest job goes first | .361 .360 .372 | same | the others' work before a small job ends: under 0.8 s; 1.2 s (`SlowestJobsTest`, its one seed), and [before](small-steps.md#the-slowest-small-jobs) | stays |
| Loans take turns | .359 .368 .366 | .475 .445 .476 | a needless loan may never end | [replaced](bugs/needless-loop-holds-up-a-failure.md) |
| Backups that press | same | same | a hung holder beside needless trees, six seeds: 47 to 48 s; 144 to 147 s, and once no end in 600 s | stay |
| Head starts | .374 .382 .375 | not run | median slowdown in `real`: 4.8, 4.6, 4.3; 7.1, 5.5, 6.1 | stay |
| A small job's first turn | .347 .361 .383 | .478 .452 .479 | long steps, the 90th percentile of small jobs: 4.2, 3.2, 4.8 s; 12.8, 7.8, 11.4 | stays |
| The express lane | .353 .361 .367 | .470 .462 .472 | full, the median small job: 2.55, 2.24, 2.38 s; 3.95, 2.45, 2.45 | stays, on the weakest evidence |
| A rich researcher's steps pause | .363 .374 .369 | .473 .475 .480 | long steps, the job of 40 s: 25, 21, 31 s; 216, 137, 136 | stays |
| A long step pauses for a check | .362 .382 .378 | .475 .455 .476 | two peers: 79, 71, 79 s; 121, 197, 99. Nothing on 4 or 16 peers | stays |
| A second checker for a tiny check | same | not run | a frozen checker costs under 0.7 s; 1.1 s (`SlowestJobsTest`, its one seed) | stays |

**Wrong guesses.** I took backups that press for a leftover, since warrants end a liar's needless loans and no test that I ran failed without them. But an honest job has needless tasks too. `NeedlessLoopsTest` now has that case.
I was also about to delete first turns and the pause for checks, which gained nothing on three and four workloads. Each earned its place on the next one.

## What was merged

| | Before | Now |
|---|---|---|
| `keepers` | 76 files in one package, with a cycle of 56 | five packages that depend one way, with a cycle of 7 |
| The largest cycle in `members` | 24 files | 7 |
| When a step pauses | four methods among the slots' books | one pure rule, `cores/CoreClaim`, beside the one sort key, `cores/RunOrder` |
| Rates | ten classes that each kept a time until which something was paid for | `kernel/RateLimit` |

The last two gave the same traces as before on two seeds of `real`. None of the four saves lines: the split alone added about 350, nearly all imports.
`members/MemberRateLimit` keeps its own form, a byte for each of 256 buckets, since its memory must not depend on who writes to a peer.

## What was refused

- **One tracker for asking peers.** I read six of the review's 15 classes. What they share is a set of the silent and a timer, four to eight lines each. The rest is each one's rule for when it has heard enough, such as f + 1 accounts or all but the liars among a list's holders.
  A tracker would take those rules as callbacks, and be about as long as what it saved.
- **One store of bytes.** There is one: `payloads`, over one `PayloadDisk`. Code, inputs, values and releases are all pinned in it. The classes that the review counted say how long each kind stays and whose room it takes, and those rules differ.
- **New names for the variables** that kept [old classes' names](names.md), such as `account` for a `JobQueue`. This is put off, not refused. It changes about 1,800 lines in 125 files, which were all in use by other work.

## What the lines are

At d606c8d3, `core` had 67,259 lines: 38,126 of code, 9,269 of closing brackets, 8,031 blank, 6,445 of comments and 5,388 of imports.
A search for runs of six repeated lines found two pairs that are the same to the letter, of 23 and 7 lines. A scan of the bytecode found five methods that only tests call, and no field that nobody reads.

| Part | Lines | Why it stays |
|---|---|---|
| `keepers`, `client` | 17,800 | a saved job ends once, with its inputs and value on disks, whoever lies or leaves |
| `checks`, `facts`, `certification` | 9,600 | the answer is right, and shared bugs are undone |
| `work`, `loans`, `homes` | 8,500 | work survives its holders, and a liar's delay is bounded |
| `members`, `transport` | 8,600 | 30,000 peers behind firewalls find each other |
| `graph`, `placement`, `tiles`, `cores` | 9,400 | tasks run, in a fair order and within the memory |
| `stealing` | 5,400 | an idle core finds work within 2 s |
| `transfer`, `payloads`, `blobs` | 4,100 | bytes move by hash |
| The rest | 3,900 | keys, the environment and the operator |

So 55,000 lines means giving up something that the grid does. The review's largest candidate is the defence against bugs that more than f members share, at about 3,800 lines. The brief does not ask for it, but `docs/trust.md` promises it.
