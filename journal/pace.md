# One pace for each job, and one tick for each peer

**The problem.** In `fleet` a laptop's protocols alone took 1,500 to 2,200 MiB a day, and a peer had 74 to 95 events a second. The aims were 500 MiB in all, and 15 to 20 events. **Both are missed by far.**
Three rules slowed an old job down, each by its own clock, and they stopped at 1, 4 and 5 s.

Each figure here is from one simulated run. A throwaway probe counted events by their causes, and messages by their parts. Runs with liars or the jar of 20 MB differ more between seeds than between designs.

## What was built

The 15 s and the single home were [given up later](#what-was-given-up).

- **`JobPace`** is a twentieth of the job's age, up to 15 s. Steps, batches, renewals, deposits and a checker's signs of life follow it.
- **An outcome that took less than the pace goes to one home,** and not to three or six. Graphs still go to all, since everything below is found through them.
- **`Clock.atTick`** gives a peer's polls one timer and one settling. Three polls went or slowed: a board's answer that had come already, offers to thieves that fit no task, and turns of steps that have run for long. The last was taken back: with turns of up to 2 s, a flood of checks passed its bound on one seed of eight, and without them on none. Before the pace it passed it on two.
- **Links stay for ten minutes,** and a busy peer keeps up to 512. Relays are pinged after 10 s of quiet, and not 4.
- **Code is deflated on the wire.** The simulator's jars are random bytes, so none of these figures has that gain.
- **Busy peers report to boards on a phase of their own,** which is the third row of [the herd's table](ticks-in-the-simulator.md). What that costs real peers in wake-ups is still not measured.

## Each by itself

MiB a day are of the mean laptop, without payloads. All runs have six minutes of load and no drain. The columns with a pace had its first form: up to 30 s, with steps of 2 s and batches of 3 s.

| 200 peers | Seed 1: before | With the pace | Seed 3, no liars, small jars: before | With the pace and the tick |
|---|---|---|---|---|
| Protocols, MiB a day | 1,519 | 1,386 | 1,901 | 1,765 |
| Renewals and reports | 161 | 85 | 125 | 79 |
| Deposits, and ledgers read back | 349 | 350 | 534 | 343 |
| Requests for checks | 196 | 184 | 372 | 364 |
| Events a peer-second | 74 | 69 | 75 | 61 |
| Goodput while full | 0.473 | 0.465 | 0.477 | 0.482 |
| Worst wait, s | 1.9 | 1.7 | 1.8 | 1.4 |

The second column had five times the convictions of the first. 
**As it landed,** with the links and the single home too, seed 3 gave 1,505 MiB of protocols, of which 206 were deposits and ledgers, and 12 handshakes against 26. It had 58 events, a goodput of 0.485 and a worst wait of 1.4 s.
Its median volunteer took 1,311 MiB a day against 1,469. That build also has a change to pledges.

With everything, `fleet --peers 1000 --duration 8m --seed 12 --without drain` gave a goodput of 0.475, a worst wait of 1.6 s and 57 events a peer-second, or 7.8 when idle. The median volunteer took 2,879 MiB a day, the median steady one 9,434, and 267 of 853 peers were on course for a cap.
Over half of a laptop's bytes were payloads. That run has no twin from before.

## Wrong guesses

- **Longer steps and batches save next to nothing.** With `MOST_STRETCH = 10` and batches of 3 s, requests for checks fell by 2 to 6%, and two tests of a new job behind an old one missed their times. So steps stop at 0.8 s as before.
  Even then 57% of all items had under 0.3 s of work. My reading is that these are the small siblings that each cut leaves, and their spawns and folds.
- **Rarer deposits save messages, and few bytes.** A fact waits so long for its siblings that nearly every one is deposited at any pace.
- **A pace of 30 s is too slow.** A result can miss its holder's last deposit and its lender's next, so a blackout costs two paces. It redid work that was over 45 s old.
- **The root's holder cannot renew seldom.** A job of four minutes then had a false reason in its status in up to 302 polls, against up to 110 before. With those loans renewed each tick it is 6.
- **A checker must speak once within 2 s,** or a lost request costs a whole pace. It must also look at its batch every 2 s, since it notices there that its host has gone.
- **Credentials were not named by key.** They are half of a deposit, but each task has other homes, and in a large grid a home seldom meets a voter twice. Where peers do meet again, [the link's glossary](naming-repeats.md) names them already.
  Signatures are 15% of a deposit or a request, and only some repeat, so those were left too. Both are reckoned, and were not tried.

## What was given up

**Every figure above is from before this step,** and traffic was not measured again. Expect most of the saving to be gone.

As it landed, the pace eased a promise: a crash could cost 15 s of a peer's work and not 5, and the test of a blackout allowed an old job 45 s and not 15. A tenth of the traffic is not worth that.

- **The pace stops at 5 s,** for renewals and a checker's signs of life as for deposits. Capping deposits alone was not enough: a blackout still redid 5 of 2,543 tasks that were 15 to 20 s old.
- **Every outcome goes to all homes again.** With one home, small outcomes were lost if it went with the holder: 18 to 29 of 2,600 tasks, against 0 or 1.
- **A batch that is not full waits one tick again,** and not a pace, since what waits there is in no ledger.

## What is left

| Cause | Size | What might help |
|---|---|---|
| Each fact is sent about six times, with two votes | about half of a laptop's protocols, and most of a steady peer's | Let `CRUMB_MICROS` grow with the pace, so that small steps get no certificates of their own |
| Homes differ for each task | new links, and credentials in full | Homes that follow the holder |
| Busy peers report to three boards each second | 8 to 10 events a peer-second | A slower census, once shares allow it |
| An event that finds the simulated thread busy is queued again | a fifth of all events | They are cheap, and no peer's |
| `-Dquarry.sim.beat=true` | its failing tests were not traced | |
