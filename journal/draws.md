# Drawing checkers, and what a certificate would need against plotters

## Soonest, yet fair

A check should go to an idle core. But if the soonest bidder wins, a peer that always bids zero checks everything.

| Option | Outcome |
|---|---|
| Draw blindly | Fair, but a check waits behind a long step while cores idle |
| Take the best of several bids | Quick, and a liar takes most batches |
| **A deck: each draw is used once** | Bids change which batch a peer gets, not how many. Bids are asked only while thieves wait |

Hosts that finish together get the same bids, so a checker may answer that it has been outbid. Putting its card back then looked harmless. It let one peer see
635 requests where an even share was under 200. The card is now spent.

## Jobs that do not repeat

DESIGN's rule is two answers with f + 1 signers each, and at least two. A job of 200 leaves whose answer differs on half the machines
was at first found out in 18 of 20 seeds on 8 peers, and in 1 of 20 on 16. Each side convicted the other, until one was left.

| Change, each on top of the last | 8 peers | 16 | 16, f = 2 | 24, f = 3 |
|---|---|---|---|---|
| The finder tells the keepers, who fail the root (40 seeds) | 95% | 45% | 38% | 8% |
| Shunned voters count towards the two sides (40) | 100% | 98% | 90% | 90% |
| Panels also draw the shunned (100); taken out again | 95% | 97% | 89% | 93% |
| Shunned dissenters enlarge the panel, and so does f (100) | 100% | 100% | 100% | 100% |

A job with one such task is found out in 17 seeds of 40, and no design could pass 20: half the time its two runs agree.

The rule alone would leave a job that gives every machine another answer running for ever. Five different votes were once a proof of
that, but a bad host could pick three broken peers. Now nine different votes convince only the peer that drew them, and f + 1 such
peers must sign. With five, 6 liars of 16 failed 3 jobs of 100: a shunned liar, refused by all, took its few votes for everyone's.

## Floods of checks

`endless_checks` added up to 2.5 times the bound on delay. I took the ration's burst for the cause, but halving it changed no figure at all.
A check was charged only when a step ended, and the liar withdrew each after 2 s. Withdrawn steps are now charged, an owner's step cannot
displace another of its own, and a long check that confirms nothing forfeits the burst. Forfeiting it for every long check slowed honest jobs.

A liar that does not withdraw is convicted, but each of its checkers may call a panel, which doubled the cost. So a checker remembers its last long
answers, and a dispute ends when the accused is convicted. With half of the flood withdrawn, 69 of 72 runs are within the bound (16 peers, 6 seeds). The
other three (1.1, 1.3 and 2.7 times) have the liar as first keeper, and the worst is the slow replacement of the root's holder.

## Notaries, on paper only

None of this is built, and f + 1 members who share keys can still sign a false value.

A certificate would have to show three things: the host's claim, fixed before the draw; a draw by others, over a named member list; and votes by exactly those drawn.
A vote already signs the task, a *basis* and a masked answer, and signatures are batched under one root. So the draw can be one more signed record
that names a batch's root, with no change to what a vote means. `Certified.verify` is the only way to make a `Certified`, and so the only place to demand it.
`Deck` would move from the host to its notaries. The cost is one round trip for each level of certificates, which makes
[checking levels side by side](work-core.md#rejected-on-paper) the thing to build first.
