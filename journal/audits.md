# Audits at f = 0

A host that draws its own audits finds a broken machine, but a cheat just never draws one. Someone else has to draw, for
about 2% of the work.

## First design: the lender opens the vote (to eca35be)

A vote names the hash of its item, so a lender could ask its thief to show the item, walk down the thief's certificates at
random, and run one. With one liar among 20 peers and jobs of 8,000 and 80,000 tasks, 20 seeds a cell, the shares of wrong
jobs were:

| The liar's values are wrong | Broken machine | Cheat | Cheat who shows nothing |
|---|---|---|---|
| always | 0, 0 | 0, 0 | 100%, 100% |
| once in 10 | 0, 0 | 25%, 0 | 100%, 100% |
| once in 100 | 40%, 0 | 100%, 75% | 100%, 100% |

Silence proves nothing, so the last kind was never shunned. A lender also saw few results in a long job, an honest thief
had forgotten old items, and facts that came through a hand-over were never drawn at all.

I considered letting a lender announce an unproven doubt after which the suspect's facts need a second vote. That cures the
silence and none of the other three, so I did not build it. Nor did I lend tasks twice, as BOINC does: that costs the
subtree at every level of nested loans.

## Now: a witness

The draw has to happen when a fact is made, and the fact has to carry a receipt for it. That is a checker who signs
everything and runs little. It needed no new ration or panel, since the witness hands what it draws to its own checker, and
it replaced more code than it added. A cheat is now no better off than a broken machine, and one who hides work only has it
rejected. The rates are in [the figures of 0.1.0](release-0.1.0-figures.md#trust).

It is also cheaper, because the host's own audits could go. With no liar, on 20 simulated peers and 8,000 tasks (8 seeds),
work fell from 1.064 to 1.037 times the sequential and goodput rose from 0.904 to 0.918. On 16 real peers `check_cost` fell
from 0.040 to 0.028, one run each. Batches have since grown to 1 s, and so has the one that each new process has checked in
full, which takes that short job back to 1.063. The price is that a job at f = 0 needs a second owner at work.

Four ways round a witness were closed by reading: withdrawing the audit, withholding the code, claiming no fuel, and
passing off two witnesses' votes as a fact that nobody answers for.

## What the first real run showed

A liar that turned values into failures spoilt a job of each of two runs, one of them after 2 s of work. A failure cancels
its siblings and reaches the root at once, so the liar needs one lie and no time. Failures are rare and their proof is one
path, so they are now checked in full.

## What no audit can do

One lie gets past a 1.5% draw 98.5% of the time, in any design. A cheat can also give one guess for a whole subtree and so
tell few lies. Only f of 1 or more stops that.

## Catching a liar is not enough

An audit sees one lie of dozens. The job is saved only because all that rests on the liar's word is then redone. In an early
measurement a cheat who was always wrong was shunned in 16 of 16 jobs, and 9 were still wrong. Snapshots for homes left a
fact's sources out to save space, on the reasoning that homes are read only after a death. But every hand-over reads them
too, so false facts came back looking clean. With the sources kept, none of the 16 was wrong.

The bounds on fuel are no part of a vote's basis. Otherwise a liar signs an item with no fuel, which no panel can contradict.
