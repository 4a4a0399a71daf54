# What broke at 1,000 real processes

**Method.** The lab ran on 32 machines in four sites ([figures](release-0.1.0-figures.md#scale)). A run there takes three minutes and
cannot be repeated exactly, so `lab predict` was written first: it plays the same script in the simulator. Both stalls
below then had a seed, and their fixes were tried on one core before the fleet ran again.

Joining 1,000 processes, `storm` and `burst` worked the first time.

## One peer inherited a whole job

`orphans` has work for 40 s. It took 82 s on real processes and 77 s simulated, with waits of 6.0 and 7.7 s. At 16 and 100
peers it had been fine, because only two peers die at once there. Here 64 did: a wide join's host and most of its thieves.

- The successor recovered each dead thief's frontier itself, and ended with 2,089 ready tasks. One victim lent about 250 a
  second, while 500 to 800 peers were idle.
- Each lost leaf was pinned to its lender, to meet any orphans' notes. The last of them ran one after another for 35 s.
  Pinned tasks are not on offer, so `wait_for_work_s` did not see this at all.

| Option | Verdict |
|---|---|
| Let a victim invite more strangers | 2,000 tasks at one victim cannot meet both 2 s and 100 requests a second. Not built |
| Lend several tasks for each request | a loan cannot be lent on before its first step. Not built |
| **Past two readings or 64 ready tasks, lend a lost loan on unread** | 44 s on real processes, and a worst wait of 2.08 s |

The thief reads the homes, as for any resumed loan. The price is that in a full grid such a loan may wait for so long
that its orphans stop. `MassLossTest` took 191 s before.

## The last tenth of a second

We guessed that boards starve the peers who have waited longest, since a name that has been given out goes to the back.
Putting such names first gave worst waits of 2.17 and 2.12 s, against 1.89 s, and was dropped. A trace of the slowest
peers showed that they had just restarted: with a partial list they reported to the wrong boards for over a second.

Copying 256 entries a round instead of 64 gave 1.48 to 1.65 s on three simulated seeds. On real processes it changed
nothing (2.11 s). The likely reason is that a new JVM spends the time on signatures, which the simulator does not charge;
that was not profiled. [Working without the list](working-without-the-list.md) tells what cured it.

## A liar doubled a long job's time

On 256 real cores, `campus` ran out of work at 96 s, and one job was still open when the run ended at 120 s, so the checker
called it lost. Backups came at doubling ages, so a liar that takes over a loan 90 s old may sit on it for 90 s more.
The simulator's twin did not show this until it was given the same kinds of liar.

| Backups, on 256 simulated peers | Seed 1 | Seed 2 | Seed 4 |
|---|---|---|---|
| liars who do not lie | 64 s | 64 s | 64 s |
| at doubling ages | 73 s | 92 s | 100 s |
| from an idle lender, after 8 s or an eighth of the age | 73 s | 74 s | 89 s |
| **from an idle lender, after 3 s or a sixteenth** | 70 s | 69 s | 88 s |

Only idle lenders hurry. In a full grid the hoarders are the only idle peers, and would get every early backup. Seed 4
still has a gap of 14 s whose cause was not found. On 256 real cores every job then ended by 101 s. On 1,000 real processes the fix
did not shorten `campus`: it took 88 s
before and 97 s after, when one job trailed the other 199 by 28 s.

## A lying root aimed the whole grid at its children

In simulated `campus` at 10,000 and 30,000 peers, the busiest honest peer had 2,100 to 2,300 messages a second and over 4,000
links. We had thought false names harmless, since each costs a victim only one offer. But a lying root gave the same few
names to every victim in the grid, and each victim dialled them.

Boards let a name from below rest for 300 ms after giving it out, and now do the same with names from above. Each of a
root's 32 children then passes one name on about three times a second, whatever the size of the grid. At 10,000 peers,
ten seconds of the full grid then had at most 820 messages a second and 630 links, of which the offers are 50 a second.
At 30,000 the busiest honest peer fell to 1,253 and 1,385. The root has twice as many children there, which may be why.
Shunning the board was no option: a stale name and a false one look alike.

## The simulator was too quick

It charged two round trips for a link, where TCP, TLS and the hellos take three. It charged 20 µs for a message, but the
fleet's peer threads used about 0.8 ms for each, all their work included. The model now has three round trips, 2 ms for a
handshake and 200 µs for a message. Those two costs are round guesses between the hot loop and that average. They
moved little: the worst wait in `burst` stayed at 1.2 s, and the median in `campus` went from 0.088 to 0.093 s.
[The causes](predicting-real-runs.md) lay elsewhere.

With the third round trip, a simulated peer that changed its address lost loans. The real network redials all its links
after a move, and the model had not.

## Memory

An idle peer with 30,000 members and its worker took 220 MB (PSS). The JVM had moved its class archive to a random
address, which made 60 MB of it private. At a fixed address both processes share it. That gives up address randomisation
for the archive.
