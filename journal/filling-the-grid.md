# Filling the grid

The figures are those of `43413bb`. Two of its changes are not in use: counting an uncontested grid seldom, and sending pledges sooner.

**Problem.** A job of 77 s of CPU took 2.0 to 2.4 s on 256 simulated cores, where its runs and checks need 0.6 s. Rounds of wide joins never
had half the cores busy. A parked thief cost an offer, an ask and a loan, and each new peer a dial and the job's code.

**Measure.** `quarry lab sim fill`, seed 1: 64 peers of 4 slots on four campuses, 10 to 80 ms apart, f = 1, medians of five jobs with 70 s of
quiet between them. "Before" is the earlier search under the same work core. Nothing here was timed on real processes.

| Shape | Half the cores busy, before | After | Whole job, before | After | Aim |
|---|---|---|---|---|---|
| binary | 0.18 s | 0.11 s | 2.35 s | **1.94 s** | 1.81 s |
| skewed | 0.18 s | 0.09 s | 2.01 s | 1.65 s | 1.81 s |
| wide | 0.17 s | 0.09 s | 2.04 s | 1.67 s | 1.81 s |
| 6 rounds of 256 | never | 0.16 s | 4.45 s | **3.70 s** | 2.13 s |

Forty rounds of 64 tasks of 20 ms went from 241 to 167 ms a round. With one slot a peer on twelve campuses they went from 310 to 296 ms: there a
round is a push, a step, a check and a result in turn, each to the farthest campus. On 16 and 24 peers of one site, filling takes 15 to 25 ms
where it took 20 to 50, and the jobs take as long as before.

## What each part gave

Means of six jobs, in seconds, with one part taken out. These are from the earlier work core.

| Variant | Binary | Wide | Rounds |
|---|---|---|---|
| all | 2.05 | 1.66 | 3.90 |
| links may close when idle | 2.37 | 2.03 | 4.41 |
| no calls or pledges | 2.16 | 1.80 | 3.85 |
| own campus not asked first | 1.97 | 1.79 | 4.15 |
| offers to the own campus first as well (kept) | 1.89 | 1.63 | 3.90 |

We expected pushing to matter most. Keeping links open did: a dial is three round trips, and saving, checking and deciding all paid it too.
The simulator charges nothing for loading code, so it does not show what the call's early load is worth.

## Why one patron

Pushing to any parked thief needs no new message. But a thief is parked at dozens of victims and tells none when it finds work: 2,905 of 2,969
offers in one job were passed up, and as pushes they would all have travelled back. So idle cores are pledged to one peer, which is kept told.

- **A third of the pushes came back at first.** The first of four loans ended the idle spell, and the thief spent its other three cores on a guess.
  It now makes no guess while pledged.
- **Taking a push on a busy core, and withdrawing late,** changed nothing beyond noise (rounds 3.4 to 3.9 s against 3.5), so neither was kept.
- **Stale parked thieves hid the boards' names.** With 64 of them, a lone task once waited 2.1 s. Late tasks now make both kinds of offer.

## The misses

In rounds of 256 the root's host is the limit. Its busiest second has 4,300 messages: 1,550 results (two for each loan), 830 loans and 700 to 1,100
pledges. Rarer pledges cut the messages to 3,700 and gained no time. Lending a range at a time would, but that is not the search's to do. If pledges
count as requests, that host also gets far more than 100 a second, from peers that it called.

## Messages

The busiest second was traced by kind of message.

| Run | Busiest peer | Of what | Most from the search and gossip |
|---|---|---|---|
| `campus`, 2,000 peers, stopped after 100 s | 4,859 | a liar's asks for checks, and their refusals | 1,137, at a board |
| 100 jobs submitted at once to 16 peers | 4,063 | keepers' stands, and news of the roots | 747, calls, since rationed |
| `burst-scarce`, 10,000 peers | 420 | reports and notices | 420 |

It was not run at 30,000. On a busy grid of 16 with one researcher, reports and notices fell from 11 to 5 a second for each peer, by listing later in
a small grid and counting an uncontested one seldom. With four researchers they fell only from 10 to 9, and calls added about 10.
