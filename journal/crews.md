# Crews: a peer serves few jobs

**Problem.** On [the fleet](fleet-baseline.md), every peer ran or checked nearly every job. It loaded one 1,200 times an hour, and the median volunteer moved over 100,000 MiB a day, where the target is 1,000.

All figures are simulated, at f = 1, without inputs, and with one seed each. Medians over a few minutes are noisy: one jar of 20 MB in five minutes is a pace of 5,500 MiB a day.

## The budget

1,000 MiB a day is 12 KB/s, in and out together. The scenario's mean jar has 4.2 MB, and someone must serve what someone fetches, so a load costs 8.4 MB. Its mean job lasts 975 s at its share.
So **a peer that serves exactly one job at a time already moves 710 MiB a day** for code, on average. Each further job at a time adds as much.

At 1,000 peers a share is four machines, and a crew needs six, so code alone is past the target there. At 30,000 a share is 125 machines, and the design below has about 1.65 jobs on a peer, which is 1,200 MiB by arithmetic.
The protocols add over 1,000. So no crew meets the target with these jobs. It would take jars that share their libraries, or fetching only the classes that are used.

## Who is in a crew

| Option | Jobs on a peer | Why not, or why |
|---|---|---|
| Whoever has the code | 1 | A checker would pick itself |
| The lender names the crew | 1 | A lying lender would pick the checkers of all below it |
| Fixed squads that check each other, and take jobs together | 1, until a member idles | One member's odd task makes the whole squad fetch that job |
| Each member ranks all open researchers by a hash, and serves the first | 1 | The best on paper. Every peer needs the same list of researchers, a lying board can invent some, and no peer can list such a crew without a list of all laptops |
| Numbered seats, each the member nearest to a hash | 1.65 | It too needs that list |
| **Three arcs of the ring, from the researcher's key and the day** | 1.65 | Anyone can check a member from its key, and list an arc with a few queries |

Only the last was built. Arcs fall at random, so with 1.4 times the share a quarter of the members are in no crew and only host, and a sixth are in three or more and mostly check.

**The researcher's key, and not the job's ID.** An author can try IDs until one has the crew that it wants. The operator makes the key. Shares are per researcher anyway, and a second job with the same jar finds it in place.
An author can still wait for a day whose crew it likes. The price is that a researcher's hundred different jobs all reach the same members.

## What each step gave

| Run | Change | Goodput while full | Median MiB a day | A laptop's loads an hour | Repeated |
|---|---|---|---|---|---|
| 300 peers, 6 min | none | 0.431 | 104,000 | 1,220 | 6.7% |
| 200, 5 min | crews of 1.3 shares and at least 4; idle peers prefer their jobs | 0.450 | 6,900 | 144 | 4.0% |
| the same | 2 shares and at least 6 | 0.471 | 8,700 | 168 | 3.8% |
| 150, 15 min, no liars, a small job each 20 s | and calls stay in the crew | 0.483 | 5,900 | 84 | 1.6% |
| the same | 1.4 shares; a checker refuses at 6 s of backlog, not 30 | 0.486 | 5,700 | 66 | 1.3% |
| the same | the cuts below; small code first; a budget for strangers | 0.478 | 4,100 | 54 | 2.3% |
| the same | an idle peer also asks its own thieves, and remembers them for five minutes | 0.481 | 2,800 | 54 | 2.1% |

The last two rows also have other changes of those hours, such as the swarm, and the first of them bundles several. They were not run apart.

Larger runs, with liars and the usual small jobs, do worse. The first is from shortly before the last two changes.

| | Target | 400 peers, 5 min | 1,000 peers, 4 min |
|---|---|---|---|
| Goodput while full | 0.47 | 0.467 | 0.451, and 0.43 in the last minute |
| Median MiB a day | 1,000 | 8,000 | 12,000 |
| Peers whose pace would reach a cap | none | 222 | 625 |
| Repeated work | 3% | 5.5% | 6.7% |
| Worst wait | 2 s | 1.5 s | 3.0 s |
| A small job: median, slowest | | 5 s, 20 s | 10 s, 34 s |
| Late answers to submissions | 0 | 0 | 62 |

Both cancelled their open jobs, and neither had a wrong or lost one. They are measured from the third minute, which still feels the start: the first jobs find an idle grid and spread over all of it.
The late answers and the slow small jobs were not traced. Nothing larger has run to its end.

- **Small crews stall their hosts.** In the second row 5.5% of the cores were held back by late checks: draws fall alike on one slow core and on four quick ones. Refusing sooner mends that more cheaply than a larger crew.
- **A checker gave one host an eighth of its time,** which five checkers cannot make into half of the host's. It now gives four times that for jobs in whose crew it is.
- **I did not expect liars to matter.** One turncoat caused 380 loads among 170 peers, 285 of them because every peer fetched a small job to run its specimen. Panels caused the rest, and must.
- **Sizing a crew by who answers flooded the registrars.** Every checker listed its crews, and took an answer that had yet to come for an empty arc, which it widened eight times at once. At 2,000 peers that filled every steady peer's thread.
  Now a crew is pure arithmetic, and only a host that finds too few widens it, a step each second.

## The protocols' own bytes

MiB a day for the mean laptop, in the fourth row above and in the last.

| Kind | Before | After | Change |
|---|---|---|---|
| `home.found` | 204 | 105 | At a hand-over, four to seven homes each sent every earlier holder's facts: five times the holder's own ledger. Now one does |
| `home.deposit` | 304 | 205 | A quarter of the facts went again for a new span. An old job deposits every five seconds |
| `check.ask`, `check.wait_ms` | 194 | about 30 | A long check asked eight peers for bids, which is a whole crew |
| `loan.renew`, `loan.report` | 317 | 192 | An old job's subtrees are renewed every four seconds while their lender has other work of it |
| `check.request`, `check.verdict` | 380 | 404 | Steps four times as long gave only 7% fewer items, since most are one leaf. Not taken |

The cost is that a crash loses up to five seconds of one peer's work in a job of over 100 s, and is noticed up to three seconds later. That is probably the rise in repeated work above.

## Fair shares

Cores of the researchers at the first and ninth decile, over the third minute, on 150 peers where a share is 10.

| | |
|---|---|
| No crews | 7.1 to 13.2 |
| Claims go to the crew | 4.4 to 15.6 |
| ... and to strangers, within a budget | 4.1 to 13.5 |
| ... and to earlier thieves | 4.6 to 12.8 |
| ... and a peer changes its turn six times as readily | 5.9 to 13.5 |

I took the poor to lack hosts. Counting the answers to claims showed that the most frequent was "that researcher's tasks wait here already". Changing turns was slow so as to spare loads, and in a crew it costs none.
With larger shares that rate made them swing, and `FairSharesTest` failed with 0.78. So it falls with the share. In `flood-search` on 300 peers with 12 researchers, the least share was 0.91 without crews, 0.83 at six times the rate, and 0.88 at twice.

## What crews do to the odds

**A shared bug.** `SharedBugModel`, with 600 of 30,000 faulty, at the worst of nine numbers of faulty tasks and two lengths, with 200,000 jobs a cell. It takes hosts and checkers to be the same members.

| Crew | 5 | 10 | 20 | 50 | 200 | the whole grid |
|---|---|---|---|---|---|---|
| Wrong jobs, a fifth absent | 0.03% | 0.06% | 0.09% | 0.17% | 0.27% | 0.37% |
| Half absent | 0.05% | 0.08% | 0.13% | 0.23% | 0.29% | 0.37% |

A task has two faulty voters as often as before, but most small crews have no two faulty members at all.

**Liars who agree,** by arithmetic. A crew is a fair sample, so a liar who does not know its fellows meets one with the same 2%. But its tries in one job are no longer independent: nine in ten crews of six have no fellow, and in the others one try in five succeeds.
One who knows a fellow can look for a job whose crew has it. Two who know each other could already [sign together](draws.md), so that is no new power.

Busy checkers refused 15 to 17% of the requests, and are then left out for 30 s. A member that never refuses is so drawn about 1.4 times as often as the mean, by estimate, whether it is honest and strong or a liar. It gains nothing outside its own crews.

## What is left

- **A cut campus still runs jobs on both sides.** At 150 peers goodput fell to 0.35 to 0.41 until the cut healed. Stopping the smaller side would only idle the same cores, and a stranded job must still give its value.
  The two sides would have to do different subtrees.
- **Homes and boards take no account of capacity.** With one steady peer in twenty, being a home costs each about 4,000 MiB a day for deposits and 2,000 for lookups, beside what it relays.
- The boards' table of all researchers goes down twice a second, which at 200 researchers costs a steady peer 3,200 MiB a day. Sending it less often was not tried.
- A grid of at most 64 peers has no crews, and neither have the sides of a cut that small. At 100 peers with a cut, the median was 28,000 to 56,000 MiB a day in three runs, all of which drained with nothing wrong or lost.
- Nothing prefers a near checker: a campus's machines are likely to share their bugs.
