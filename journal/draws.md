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

A job fails as unrepeatable if two answers each have f + 1 signers and at least two, or if five or more votes all differ. Liars who disagree look like the second case, so a host
asks nine first. A job with exactly two answers is found out in 18 of 20 seeds on 8 peers, 1 of 20 on 16 and 6 of 20 on 100. Otherwise one side outvotes
the other, and the job ends with one of its two values.

## Notaries, on paper only

None of this is built, and f + 1 members who share keys can still sign a false value.

A certificate would have to show three things: the host's claim, fixed before the draw; a draw by others, over a named member list; and votes by exactly those drawn.
A vote already signs the task, a *basis* and a masked answer, and signatures are batched under one root. So the draw can be one more signed record
that names a batch's root, with no change to what a vote means. `Certified.verify` is the only way to make a `Certified`, and so the only place to demand it.
`Deck` would move from the host to its notaries. The cost is one round trip for each level of certificates, which makes
[checking levels side by side](work-core.md#rejected-on-paper) the thing to build first.
