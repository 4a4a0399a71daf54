# One backup policy

## The problem

Patience was three times the longest step at every level, so a liar that gave back a level at a time could hold a deep job for an hour.

## Options

| Option | Outcome |
|---|---|
| Trust reports of progress | A liar fakes them |
| Deadlines from the job's age | Rejected on paper: an old job would wait minutes for a fresh, small loan |
| The lender recalls the task | Rejected on paper: all the work flows back to the busiest peer |
| A backup that only watches the holder | Rejected on paper: it cannot tell slow from false either |
| **Every loan is late at some age, and its backup is a hand-over** | Chosen: 1.9 s plus 0.4 of the task's age, if a core is idle. An honest holder passes its ledger on, so nothing is run twice |

A running step cannot move. Its holder keeps it as a loan of one step, and tells the successor its graph as a hint. That took a chain of 200 steps of 50 ms
from 13.3 s to 11.1 s. With two pairs of hosts killed, a long spine repeats 1% to 1.7% of its work.

## What failed

The policy is simple, but hand-overs now happen in healthy jobs: about 20 in a tree of a minute. Every flaw in them became a cost for everyone.

- Eight keepers each started a reading of the same root. Two holders could wait for each other in a ring. Accomplices could pass a task round for ever.
- Preferring an orphan called off the loans that both shared. 64 tasks of 20 s on 64 peers took 141 s in one seed; they take 61 s.
- A task whose outcome is known has dropped the guesses that led to it, and its successor ran them all again: 29 s against 15. Such a task is no longer
  handed over, and reports that it is checking, or its lender would suspect it. One seed in eight still lost them, in a race that [the night](night.md#found-on-the-way) explains.

## What is still missed

The bound is half the job's time, one step and 3 s. On 16 simulated peers, three lies pass it regularly.

| Lie | Job | Usual | With the liar | Cause |
|---|---|---|---|---|
| endless checks | tree | 8 s | 16 to 25 s | one member may take a burst of 20 s from every peer, as honest long steps need |
| needless loans | spine | 20 s | 57 to 64 s | nothing shows a thief that a job needs a task |
| false hints | rounds | 9 s | 19 to 28 s | later rounds build on a hint until its check comes |

With steps of 2 to 30 s, backups on idle cores repeat more work than the old policy did: see [the night](night.md).

**False hints, traced.** The liar's loans are late after a second, but a backup goes only to a thief that has been idle for 300 ms, and in rounds of 200 ms
none ever is. The first backup came after 9 s, and all later rounds ran again. Offering such a backup as an ordinary task was not tried: in a full grid honest
checks are that late too.

**Needless loans, on paper.** A token from the keepers fails, since a liar gets one by borrowing any task. A signed chain of loans that expires would
work, at a signature for each renewal. Neither was built.
