# Members who only waste

[Warrants](warrants.md) have since replaced the lenders' balances. Checks still have theirs.

**Problem.** A liar who signs nothing false is never convicted, and nobody can revoke 600 by hand. One such member [kept a job from ending](bugs/sitter-with-needless-loans.md).

**This is only partly solved.** A liar who drops its needless loans, or whose checks fail, now runs into debt at each peer. One who renews its loans for ever does not.

## What each lie cost

One liar among 16 peers, with three jobs that take 151 s, or about 160 s without its core. One seed, before any of this.

| Lie | Seconds |
|---|---|
| False hints and needless loans together | 336 |
| False hints | 209 |
| Needless loans; long batches of checks | 191; 190 |
| Forged certificates, endless checks, false losses, false trouble | 170 to 178 |
| False accusations, which are convicted | 167 |
| Sitting on loans in five ways, and 16 others | 151 to 164 |

Deadlines already bound what a holder can waste. The costly lies are those that make *others* work.

## Options for needless loans

| Option | Why not, or why |
|---|---|
| A lender shows its own lender's signed word, freshly, up to the keepers | It would stop the lab's liar, but only because that one is lazy. Any member can borrow one real task, and lend anything under it |
| The same, with a budget that is divided down the tree | An honest holder of half a job needs half the grid, and nobody knows which half is the large one |
| The holder runs the steps that led from its lender's task to its own | The only way that needs no trust. But rounds that are folded away leave no such path, and a liar could lend one true task to every peer |
| A costly loan must be adopted by a second member, so honest lenders hand over | Hand-overs in every long job, and a liar still gets most of a minute of the whole crew from each peer that it has not yet cheated |
| Peers spread the names of wasters | 600 liars could then have 300 honest members shut out |
| **Each peer keeps a balance for each member** | Chosen. No message, no signature and no hearsay |

None but the last was built.

## Credit

`kernel/Credit` adds up the time that a member's requests took here: for it if they came to something, and against it if not. Loans and checks have a balance each.

| | For | Against | A debtor |
|---|---|---|---|
| Loans | finished, with sound evidence if a certificate is wanted | released or orphaned unfinished | gets only a core that has been idle for 1 s, and twice as long for each further 8 s of debt |
| Checks | the item gave the host's answer | it gave another, or none | waits 30 s, and likewise longer, up to 380 s |

Honest members waste too, in cancels, splits and games, and when they pass a liar's task on. So one loan counts for at most 12 s, finished work pays for up to 30 s in advance,
and a debt shrinks by 1% of the time that passes. The first two steps of debt keep within the two seconds in which an idle core finds work.
That was not enough for repeated cancels, so loans now have [a balance for each job](bugs/cancels-put-honest-lenders-in-debt.md), and gain less than the figures below. A lender's wait [no longer doubles](bugs/searches-put-honest-lenders-in-debt.md).

## Each change's gain

A checked job of 41 s on eight peers, in seconds, on seeds 1 to 5. "Pressing" and "hints" are the other two fixes of [the lost job](bugs/sitter-with-needless-loans.md).

| Lie | Before | Credit and pressing | ... and hints, and credit only for sound outcomes |
|---|---|---|---|
| Needless loans | 93, 104, 101, 98, 94 | 81, 80, 88 | 81, 80, 88, 92, 85 |
| False hints | 72, 125, 51, 135, 70 | 72, 197, 51 | 72, 72, 121, 72, 68 |
| Both | 200, 208, over 600, 217, 250 | 331, 188, 220 | 160, 112, 145, 136, 115 |

So short a job sees mostly the first loss at each peer, which no balance can prevent.

In `fleet`, with 100 peers, seed 1 and no inputs, code or bell, both liars were given one lie from the start.

| Lie | Load | Goodput before | After | Repeated work before | After |
|---|---|---|---|---|---|
| None | 2 min | 0.477 | 0.470 | 0.06 | 0.06 |
| Long batches | 2 min | 0.404 | 0.424 | 0.27 | 0.22 |
| Long batches; only the checks' balance differs | 6 min | 0.451 | 0.459 | 0.12 | 0.09 |
| Needless loans | 3 min before, 2 after | 0.476 | 0.473 | 0.04 | 0.06 |
| False hints | 2 min | | 0.454 | | 0.08 |

These are single runs, and other changes lie between the two of each row but the third. So differences of 0.01 are noise, and the gain is small: most of the loss is each peer's first.
The lab's needless loans cost a full fleet nothing even before, since that liar lends only when it has no real task to give. No larger fleet was run.

## What failed

- Orphans were first charged when they were given up, 30 s late. The lost job's first 40 s were then the same to the message.
- A loan first counted as finished once it had any outcome. The liar borrowed the parts of its own loans, hinted at them, and earned credit.
- I took the long batches for steps that never end, and made a member's unusually long steps pay for each other (`checks/Overruns`). That has a test of its own, but in `fleet` it gave only 0.404 to 0.413.
  A probe showed steps of about ten seconds, one after another, each within the ration.

## Still open

- **Needless loans that are renewed for ever,** or that are small enough to finish, cost their lender nothing. The job now [takes its cores back](appeals.md). Copies of a job's real root, as in false merges and false losses, are of that kind.
- One endless check at each peer, or checks that are withdrawn before they end, still get their member's ration.
- A balance is one peer's. A liar who moves on to fresh peers pays nothing for the first loss at each, and a grid of 30,000 has many. Only a proof that spreads would bound that.
  The third option above, made before a loan is lent on, is where I would start.
