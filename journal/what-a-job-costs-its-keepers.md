# What a job alone costs its keepers

## The problem

At 30,000 peers a dozen keepers have 200 open jobs, and each sits on about 180. Apart from all that hosts ask of them, a keeper may spend about 120 ms a second on those jobs, and 300 in a cut.
Scaled from 5,000 peers, it seemed to need 370 and 1,320.

To see that without scaling, I ran `fleet` with 200 researchers on 240 peers, 80 of them steady, without liars, inputs or large code. The dozen and their committees of eleven are then as in the full grid.
The jobs have few hosts, so what grows with a job's width is missing: see [warrants](#what-stays).

## The changes, and each one's gain

A keeper's ms a second for seats, roots, loans, clients and signatures. The loans include its work as an ordinary host. Each row adds one change to the last, on one build and seed 2.

| | The first 45 s | Calm | The first 30 s of a cut | Its whole thread then |
|---|---|---|---|---|
| None | 221 | 153 | 459 | 588 |
| **Bundles.** With 32 seats or more, messages to fellow keepers wait 40 ms and go together | 191 | 147 | 245 | 364 |
| **Quiet roots.** Later keepers renew every 16 s and not 4, and the holder is announced every 40 s and not 10, until a keeper loses it | 188 | 128 | 236 | 358 |
| **Roots to thieves.** A keeper of 20 jobs in a large grid takes two new roots at a time, and old ones only if no thief comes | 179 | 125 | 227 | 347 |

These are single runs, and the last row's gain is within what two runs differ by. With 67 jobs on seed 1, and before roots' messages were bundled, all three took 79 to 64 when calm, 208 to 134 in the cut, and 111 to 66 at the healing.
Goodput did not change. The worst wait for work was 1.4 s without the changes, and 1.6 with them.

The simulator charges each further part of a bundle 90 µs, which is [what a real peer spends on a message in bulk](backlogs.md). A world with other costs gets no saving.
On real peers, a thread that is already full gains little, since its writes are joined anyway.

A liar gains nothing by a bundle. It has at most 32 parts, only of the kinds that keepers send each other, and a false part costs only itself. The simulator's liars lie in each part.
The first two keepers still renew every second. A holder that is cut off from all keepers may now work 12 s longer before it rests.

## Hand-overs in a backlog

Two of ten peers go, with 2,000 jobs waiting. A trace of `BacklogTest` showed that the queue was nearly always empty, so its order counted for little. Seats joined it as they got their ticks.
The empty queue also ended the postponing, and the new committees' greetings then took a third of all messages.

Now a keeper leaves the other hand-overs for later while over 64 of its jobs have lost several keepers. The postponing lasts as long as many seats are short-handed and some are being decided.
On seed 1, the last job that had lost two keepers was safe after 18 s before, and is after 16. On real peers, with bundles too:

| | CPU time in the first 20 s | Seats handed over by then, of 13,150 | All done after |
|---|---|---|---|
| Before | 78 s | 9,036 | 28 s |
| After | 80 s | 11,873 | 24 s |

The audit's `backlog` ran three times, and never on cores of its own.

| Build, seed | The whole machine | The peers got | Result |
|---|---|---|---|
| Before, 7301 | 97% busy | not measured | 3 jobs stranded |
| After, 7302 | 99 to 100% busy | not measured | 90 stranded |
| After, 7302 | 81% busy | 4.0 to 4.6 of their five cores | none stranded; all ended in 60 s; no answer over 1.1 s |

So the line holds with about half a core for each peer, and the margin is still small.

## What failed

- **Bundling only the keepers' own messages** (70ef3766) left out those about roots, which were a quarter of the cut's. By itself its delay also stranded two jobs in `BacklogTest`.
- **Stretching renewals after any news of a root** gained nothing. In a full grid some keeper is always asking about a backup. Only a lost holder counts now.
- **Ticking first the seats that a keeper leads** (a116e7a4) did not fill the queue. Some keepers lead almost none, and start on the others' jobs in any order.
- **Slowed votes** kept one job exposed until the second loss: two keepers had proposed, and its view lasted 6 s. The last exposed jobs now vote at full speed.
- **More hand-overs at first,** 24 for 8, made little difference on two seeds, and stranded more on slow keepers. Not kept.
- **A waiting client that stays with one gateway** (bf1328d8) would save dials only for a client that keeps changing its gateways, as the simulator's does. A liar could hide an end for longer. Taken out unmeasured.
- **A deputy for warrants** (4ea218a2). A steady peer signed for the root's holder in the keeper's place. With 150 hosts for a job, the demands at keepers fell from 3.0 to 1.6 a second in its first 30 s.
  That is at most 25 ms a second for each keeper, for 400 lines inside a defence. Two of its tests still had wrong bounds when it was taken out.

## What stays

- **Warrants.** At a true 10,000 peers they took 126 ms a second in the 15 s in which all jobs began, 37 in the next 15, and then under 20. A root's holder sponsors the loans of all its borrowers, and a keeper still takes two new roots.
  Taking none should remove most of that. But a small job would then wait for a thief, and I had no run to show for how long.
- The first two keepers' renewals are about 30 ms a second, and clients 23.
- Every committee that loses a keeper still hands over. One of eleven could wait, but would have less slack against liars.
- Keepers do not serve committees before strangers.
- A keeper admits 2,048 jobs however slow it is: `BacklogTest.soDoFewerOnAFifthOfThat`. It would have to know what share of a core it will get under load, and a short trial on an idle peer does not show that.
