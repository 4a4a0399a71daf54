# Finding work

**Problem.** An idle peer must get a ready task within 2 s in a grid of 30,000, whether work is plentiful, rare or
single, without flooding a victim. On 16 peers the same code must cost about one round trip a steal.

**Measure.** `quarry lab sim schemes`, `storm`, `needle`, `burst` and `burst-scarce`: the production search over plain
tasks, with campus delays, handshakes and CPU queues. The member list never changes, so gossip gives no help. Seed 1.

## Three schemes at 30,000 peers

Waits in seconds, as median / worst, when the choice was made. The simulator gives up at 10 s.

| | Random, 10 probes/s | Lifelines alone | **Lifelines, then boards** |
|---|---|---|---|
| storm | 0.18 / 2.4 | 4.9 / over 10 | 0.055 / 0.32 |
| burst into an idle grid | 0.56 / 3.1 | 0.12 / over 10 | 0.12 / 0.44 |
| burst with scarce cores | 8.2 / over 10 | over 10 | 0.43 / 1.4 |
| needle | over 10, 4 of 4 | over 10, 4 of 4 | 0.44 / 0.93, 24 trials |
| one job fills 90% of the cores | 2.9 | 1.9 | 0.63 |
| idle peer's bytes/s, median, at 2,000 peers | 49,500 | 0 | 123 |
| goodput on 16 one-core peers, tasks of 1 to 50 ms | 0.70 to 0.86 | 0.95 to 0.96 | 0.95 to 0.96 |

Lifelines alone are enough for a recursive job, which spreads hop by hop. They fail when the tasks are leaves: the
neighbours fill up and have nothing to pass on. The two losers are `Scheme.RANDOM` and `Scheme.LIFELINES` in `sim`.

## Choices

**Names go to the victim; tickets do not go to thieves.** With tickets, three trees and their retries multiply the
requests at a victim, and a lying board can aim a crowd. A name costs the victim one offer, which it paces itself, so
duplicate and false names are harmless and all three trees can run at once. Tickets were not built.

**Three trees, split by owner.** An owner's key fixes the one tree in which it may hold posts, so two bad boards always
leave a whole tree. With two lying boards the worst of 500 needles at 2,000 peers took 1.2 s. With 2% dead peers as well,
one in 500 took 2.03 s. A fourth tree might cover that, for a third more reports; it was not tried.

**Groups by hash, not by campus.** Every group is then a fair sample of the grid, and most matches happen at the lowest
board. The price is that a match ignores distance.

## What went wrong

- **Asking the last lender first** (0b531cc) seemed the obvious use of a lifeline. Each steal takes the shallowest task,
  so going back drains one victim down to crumbs. On 16 peers with 1 ms tasks it made 9,551 loans and goodput 0.836,
  worse than random stealing (0.861). Drawing among the lifelines at random made 2,622 loans and 0.957.
- **False names outlived their liar.** In the first runs with lying boards, 13 of 24 needles took over 2 s. We blamed the
  victim's budget of offers, and separating that did not help. A flaw in the scenario had left false lists standing in
  all three trees. We fixed the scenario, and also made boards give out first the names that they have given least.
- **Stale names used up the budget.** With scarce cores at 30,000 peers, 69 of 10,000 tasks took over 2 s. Refunding
  offers that are passed up, and keeping three more open, helped the 99th percentile but not the worst case. That came
  from claims: a busy peer took a task for fairness and sat on it, while idle cores existed. A victim now makes no claims
  while boards are naming idle peers, and none took over 2 s.
- **Hashed keys for posts** gave one idle peer several posts, 143 links and 7.1 KB/s. Evenly spaced keys gave 73 links
  and 4.2 KB/s.

## The waits over 2 s

`burst-scarce` with newcomers took 2.55 s, and one real run of `orphans` 2.30 s. Traces of the longest waits showed four
causes. They were cured together, so the figures do not say what each cure is worth.

| Cause | Cure |
|---|---|
| A thief held its core for each of 24 lifelines in turn, and passed offers up meanwhile | After 80 ms it sends watches, which hold no core |
| A request over a new link timed out, so two loans came for one core and one of them waited | It asks only over a link that is open |
| Peers with only backups took most of the boards' names | Tasks go first in seven deals of eight. Always would let made-up tasks starve backups |
| Stale or false names used up a victim's one budget of offers | Each tree earns its own |

Asking all lifelines at once would be quicker, but brings more loans than there are cores.

| Worst wait in seconds | Before | After |
|---|---|---|
| `burst-scarce` at 30,000, undisturbed | 1.63 | 1.08 |
| with newcomers | 2.55 | 0.99 |
| with all troubles at once | 2.39 | 1.27 |
| `lab predict orphans` at 1,000, seeds 1 to 3 | 1.32, 1.54, 1.57 | 1.09, 0.96, 0.83 |
| 65 tasks on one of 1,000 peers, one idle core a thief; worst of three seeds | 1.00 | 0.65 |
| 150 tasks | 3.01 | 1.85 |
| 300 tasks | 6.64 | 4.12 |

The price is at the victim, whose busiest second in `burst-scarce` rose from 55 requests to 74, of the 100 allowed. The
median wait hardly moved (0.49 to 0.47 s). That limit of 100 is also why 300 tasks on one peer still miss the target.

## An idle root

With a newcomer's copy of the member list spread over many peers, the busiest idle peer of 30,000 had 6.9 KB/s, and 16
were over the target of 5. A count by kind of message found two groups. The three roots got 48 fresh names for each join
or death, 3.6 KB/s. The boards below them spent 2.4 KB/s on reports that said nothing new.

A quiet board now keeps a full list until a name on it stops being true, and reports every 5 s instead of 3. The most
is then 4.99 KB/s, at lowest boards that also serve gossip and newcomers. Idle peers could report less often too, but a
restarted board would take that much longer to learn of them; that was not tried.

## Not measured

Peers that falsely report tasks or idle cores, in numbers; and grids in which few peers are steady.
