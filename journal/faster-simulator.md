# Making `fleet` quick enough for 30,000 peers

**Problem.** Ten minutes of `fleet` at 30,000 peers should take half an hour on 32 cores. [The first profile](fleet-baseline.md#what-the-simulator-costs) put it at 28 core-hours,
and the [40 lanes](parallel-simulation.md) could keep at most 20 of 32 threads busy. Below 1,000 peers, where designs are tried, a run had one thread.

**Where it stands.** 32 cores do about a million events a second under load. Half an hour is then 1.8 billion, so the target is met **only by protocols that need at most about 80 events for a peer-second**.
Those of 0.3.0 need 146 at 4,100 peers and 225 at 10,000. No loaded run of 30,000 was made for this entry.

## The roofline

A peer has an event every 7 ms, and thousands of other peers' events come between two of them. So each event starts with a cold cache. It takes 25 to 30 µs, which is the time of about
300 misses. That is an inference, since no misses were counted, but the profile fits it: at 4,100 peers no method has over 3%, and the leaves are first reads of maps.
The simulator's own packages are about 30% of an event and `core` the rest, so a free simulator would gain less than half. Fewer messages gain more than any change here.

## One thread

`fleet --peers 300 --seed 1 --duration 1m --without inputs,drain`, on two cores of a busy Xeon VM. Each row is one run of the same jar, and all gave the same trace.

| JVM flags | CPU | Wall |
|---|---|---|
| as before | 217 s | 124 s |
| only the quick compiler | 217 s | 223 s |
| less inlining: `FreqInlineSize=100`, `MaxInlineLevel=6`, `InlineSmallCode=1000` | 155 s | 116 s |
| **the same, with transparent huge pages** | 131 s | 92 s |
| the same, with 50, 5 and 500 | 128 s | 119 s |

The earlier profile saw only Java frames, and so missed the largest item: **the optimising compiler was a third of all CPU time**, also three minutes into a run. Protocol code is wide
and has no hot loops, so each callback had the same large callees compiled into it. What less inlining costs in a run of half an hour was not measured.

These were not timed alone. Their shares are from profiles before and after.

| Change | Before | After |
|---|---|---|
| A peer keeps a set of its slow links, and no longer walks all for each overdue chunk | 2.5% | under 1% |
| A line's meters are one array, not a map of records | 1.4 to 1.7% | 0.6% |
| A relayed message's kind is looked up once | 1.7% | 1.2% |

Measuring waits is 4 to 5%, not the 12% of the earlier profile. Looking at a peer only every 20 ms would save most of that. But a task that is lent and replaced between two looks would seem to
have waited on, and the worst wait is a target. So it still looks after every event.

## Many threads

- **Lanes follow the grid:** one for 16 machines, from 24 to 256. Mail was a list for each pair of lanes, which would be 65,000 lists to look at in each window. It is now one
  lock-free stack for each lane. The sender ranks each event, so the order in which mail arrives does not matter.
- **Threads take lanes from one counter, and spin between windows.** A window of 300 peers is about a millisecond of work, and a parallel stream woke its threads anew for each.
- **Waits are measured beside the next window.** That, and the next two, are small on a few threads but serial on 32. They were not timed alone.
- Chunks were hashed under one lock, and now under 256.
- Picking eight steady gateways, or three contacts that can be dialled, walked all hosts whenever 32 random tries failed. That was 40% of the set-up at 30,000.

The run above takes 65 s on four cores. That is a poor gain for 211 s of CPU, a third of it spinning. For several small runs at once, `--threads 1` each is better.

### Longer windows lost

The look-ahead is the 1 ms inside a campus. I expected barriers to be the limit: timing each lane on the busy machine predicted a speed-up of only 4 to 11 on 32 threads.
But a sample of the slow lanes showed no heavy event. They were threads that had lost their core.

Windows of 5 ms were then tried, by changing `Lane.WINDOW_US` alone. A message inside a campus may then come up to 4 ms late.
`fleet --peers 10000 --seed 1 --duration 1m --without inputs,drain` with the protocols of 0.3.0, on 32 quiet EPYC cores with 31 GB, three runs each, alternately:

| Window | Set-up and 30 idle seconds | The next 15 s, under load | Events a second then |
|---|---|---|---|
| **1 ms** | 18, 19 and 40 s | 33 and 35 s; the third was cut off | 1.0 million |
| 5 ms | 14, 14 and 14 s | 28, 30 and 31 s | 1.2 million |

A sixth is not worth a model whose delays depend on the size of the grid. The 40 s are a run in which the host withheld the cores for 7 s in all, so a large run does need a quiet machine.
Collections paused the runs for 7 to 10% of the time.

Those runs also differed by one to three events, which showed [a race](bugs/first-to-see-a-credential.md).

## Memory

Nothing was cut, since little of it is the simulator's. Under load a peer had 0.6 MB live at 4,100 peers. Links, queues and the record of verified signatures are under a tenth of that.
An idle grid of 30,000 with 0.3.0's member lists had 6 GB after a few seconds, and spent 70% of its events' time on those lists. With casual peers unlisted,
`fleet --peers 30000 --duration 1m --without jobs` ends in 138 s on five busy cores, with under 3.5 GB live. Its first 15 s take 77 of those, as all peers dial and report to
their boards at once. After that a peer-second has 9 events.

## What the first larger run found

Crews and unlisted peers each worked at a few hundred peers. Together, at 2,000, they filled the thread of every steady peer within 16 s of the first job, with 430,000 events queued.
Peers asked for 40 segments of the ring a second each, mostly over new links. The simulator's cost showed it first: 500 events for a peer-second.
