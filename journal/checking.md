# Checking each step f + 1 times, and no more

**The problem.** If every loan's result were simply run again, a step under d loans would run d more times. If results
were certified only at the end, a crash would lose everything, and a chain would take twice as long.

## The design

A host signs what it has finished every 0.3 s, and a checker stops at certified facts. Open spawns go in the same
batches, so checks of a chain overlap it.

First simulated results, 16 one-core peers, 8,192 leaves of 50 ms, as a share of the cores' time:

| Job | f = 0 | f = 1 | Checks over first runs, f = 1 |
|---|---|---|---|
| binary | 0.936 | 0.488 | 1.002 |
| 8,192-wide | 0.931 | 0.491 | 1.000 |
| leaves with a `check` | 0.938 | 0.942 | 0.036 |
| chain, against its critical path | 0.995 | 0.983 | 1.000 |

The ceiling for a black box is 0.5. The `check` row was as fast at f = 1 as at f = 0, where audits cost more than checks.

## Decisions

- **The answer is masked.** A checker that saw the answer could sign it without running anything. One that saw nothing
  could never prove the host a liar, and a lying host will not call a panel on itself. So the host signs a hash of its
  key and its answer. The checker can test its own answer against that, and cannot reuse it. For a boolean it can guess.
- **Votes name their basis.** An honest host that builds on a false certificate signs a false value. Without the basis,
  a panel with other certificates would convict it.
- **A plan, not a map of IDs.** We first meant to send certificates keyed by task ID. One task can occur twice with
  different branches proved, and the fuel bound is then wrong. A plan mirrors the proof, and is empty where all runs.
- **Hints are never retracted.** We expected to need a message that withdraws a hint up a chain of lenders. A lender
  keeps the old hint until a certificate differs, and only then resolves its join again.
- **Bids.** Checkers drawn blindly may be asleep or in a 30 s step. A host asks f + 2 how soon they could start. That
  lets a liar that always says "now" get at most three times its share of checks at f = 1, and eight times for checks of
  over 2 s, where more are asked: with three, 15 leaves of 20 s on 16 real peers took 60 s and not 40.

## On real processes

[The archive of 0.1.0](release-0.1.0-figures.md#trust) has the figures. Three losses lay in checking itself, and the simulator had shown none:

- Results with a cheap check were batched by the cost of checking them, so seconds of work waited uncertified. They now go
  each second.
- A checker ran 6 ms of the task that a spawn begins, dropped it, and started it again for the next item, because the
  worker's bound on fuel did not match. `check_cost` was 1.04, and is 1.01.
- [Long chains](critical-path.md) did not end.

What is left is not checking. In `witness`, checks are under 1% of first runs. But a leaf of `Factor` took 45 ms in a worker
against 40 ms as plain Java, and the peers' own threads took 6.5% of the cores, at about 1 ms for each of 3.4 steps a leaf. I
guessed that the 5 ms came from cores that share a divider; eight plain threads at once were only 3% slower than one.
[A later run](waking-the-peer.md#why-factor-is-slow-on-a-full-machine) with sixteen supports the guess after all.

A liar that falsifies snapshots raised a search's `check_cost` from 0.007 to 0.09. I blamed the rule that certifies suspects'
hints, but exempting a "false" from it in such searches gave 0.062 against 0.068 in the simulator. My next guess, untested, is
that a false "true" marks a whole subtree as needing a certificate, and it keeps that mark.

## What failed

With 2 ms leaves, 2,200 core-seconds made 331,000 check items, 1.2 MB a second for each peer. Every continuation and
small sibling of a large step was certified alone, as its parent was too large to fold it in. Pieces under 40 ms now wait
for their parent.

A histogram job with 6.4 MB values never ended. A step's frontier is flat, so its check carried a certified value for
every sibling and every join on its spine: 80 MB, against a message limit of 64. Sending the request in pieces would only
have moved the limit. Instead the host has one inner join certified as a fact of the existing kind, "this task spawns this
smaller graph", and repeats. Hand-overs had the same flaw and silently dropped large results, which now go as loans. The
job takes 33 s on nine peers and moves 3 GB, so values of megabytes work and are slow.
