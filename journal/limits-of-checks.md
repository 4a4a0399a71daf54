# What no rule for checks can do

Each of these has a test that is expected to fail. In each, two histories look the same to those who must decide, and a promise needs a decision in one of them.

## Keepers that are cut off from a conviction

The keepers have a certified outcome, all its voters answer, and some other peers are silent. Those may have closed their lids, or may just have convicted a machine with the voters' bug. No message tells which.
A conviction takes five members, and at 5% churn an hour five of 30,000 go silent every 12 s. So a rule that waits for them ends no job.

Waiting only while over half the grid is out of sight would pass `SmallSidesTest.keepersThatAreCutOffFromAConvictionDecideNoFalseValue`, whose far side has 14 of 24. It would fail with a far side of five, and would stop every job after a large outage. It was not built.
Keepers that have heard of the dispute do wait, and a result warns once f + 1 of its voters are shunned.

## A long split

Four machines that see nobody else for long may be cut off, or may be all that is left. If they never convict, a grid that has shrunk has no defence against a shared bug, and its disputed tasks no verdict.
So there must be a time after which they do. It is 15 minutes, and jobs with a dispute wait that long after a large outage. The harm beyond it is a failed job and a shunning that `quarry lift` ends.

## f = 0

The promise allows for f liars, and here that is none. If any item is accepted with no second run, a cheat who lies in just that one wins. [More audits](bugs/job-ends-before-its-audit.md) were tried, and auditing all is f = 1.

A lying keeper is such a cheat. Honest keepers want a second member's signature on the outcome, but an auditor gives that unseen most of the time. A full check of the root would only move the lie to the root's input.

## Members who share keys

Two members who share keys at f = 1 are more than f who collude. To refuse their certificate, a verifier must know that the second was not drawn. [Notaries](draws.md) showed that, and a plot of 2% still spoilt 6 of 80 jobs. So they lower the odds and mend nothing.

## Endless checks

A check that never ends looks like an honest long one until that would have ended, and tasks may be of any length. So its cost [can be rationed](bugs/endless-checks.md), but nobody can be convicted.
A shorter term for [its memory](bugs/checks-keep-their-memory.md) would move the loss to honest long checks.
