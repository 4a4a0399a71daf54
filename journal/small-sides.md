# Panels on the small side of a split

A review of [the holding of ends](quarantine.md) by a model that wrote none of it.

**Problem.** Four of twenty machines share a bug, are cut off together at the first dissent, and come back after a minute. Of 36 such jobs at f = 1, 18 shunned an honest peer and 3 gave a wrong value.

## Two causes

1. A panel skipped whoever was silent. So the four drew until they found each other, and proved the truth a lie.
2. A peer remembered a passed specimen by its *item*. The four passed their own side's specimen. The other side meanwhile began the job again, with the same item and the true answer.
   Back from the split, the four counted as screened without running anything.

The earlier guess was that the false specimen had displaced the true one. No trace showed that: the pass alone carried over.

## Options

| Option | Why not, or why |
|---|---|
| A larger panel everywhere | It still skips the silent, so a larger side wins |
| Wait for the first members drawn | One sleeping laptop blocks a conviction |
| More replies than silences | Three faulty among the first six of sixteen is still 3.6%, by arithmetic |
| **One more reply for each silence, or else twice the votes** | Chosen. With nobody silent it changes nothing. A bid or a refusal is a reply, so it seldom costs a run |

The silent are soon called dead, and are then not asked at all. So a peer that has lost sight of over half the grid also needs twice the votes, for 15 minutes. Without them the value is still certified, and only the proof is not made.
A peer that has asked everyone needs only more replies than silences.

A pass now names the item *and* the panel's answer, in the roll call too. A peer that fails a specimen, and holds an opposed proof on its item, sends both panels to the keepers, who fail the job as unrepeatable.

| Seeds from 7000 | Jobs | Honest peer shunned | Wrong value | Unrepeatable |
|---|---|---|---|---|
| Before | 36 | 18 | 3 | 0 |
| All of the above, counting every reply | 47 | 4 | 0 | 1 |
| Counting replies from the first dissent | 47 | 0 | 0 | 0 |

My mistake in the second row was to count bids from before the split. The changes were not measured apart.
Eight faulty machines that are cut off together, or four for over 15 minutes, could still convict an honest peer. [A poll](bugs/refusals-make-a-small-side-large.md) has since replaced the count of replies.

## The unsigned list of voters

A lone liar could get itself convicted, list made-up voters, and so have the job done again. The list [is now signed](bugs/unsigned-voters.md). Release 0.4.0 had weighed these:

| Option | Why not, or why |
|---|---|
| A signed vote for each entry | Up to 64 more votes on every fact of every job |
| Drop the entries that came through a convict | A convict with a bug passes on true entries, and they may be the false voters |
| Drop those that the list of members lacks | A liar can name real sleepers, and true voters may be unlisted |
| **An alarm needs one untested voter whose vote a peer that passed has seen** | Chosen. It costs traffic only in a roll call |

The rest is from reading, and was not run.

- If one true voter is away, padding can still turn it into a tenth.
- A convict that serves a made-up large item to one voter, and to no other, still gets an alarm.
- A host can **strip** the list, and so hide the voters below it. That needs a liar beside the two faulty machines. The `screened` mark has always been open to the same lie. `SourcesTest` has the expected failure.
- The root's holder reports the job's CPU time and longest step. By lying it can have a job of any size count as small in its first four hours, or stretch the wait for a dispute to eight times the job's age.
- Forged messages gain little. A pass or a drop speaks only for its sender, and an alarm needs two members' signatures. But disputes were rationed by machine, so one member with many keys could fill a keeper's 64 places. They now go by member.
- [The odds for crews](crews.md) take draws to be even. If a faulty machine is drawn 1.4 times as often, as one that never refuses is, the floor of 0.37% becomes about 0.52% for the whole grid, and 0.4% for a crew of 200. That is arithmetic.

### Two of those, run and mended

Both have a test in `OutbreakTest` that failed before.

- **The large item.** A roll call now names a voter that has passed, and the others fetch the item from it. No alarm comes sooner than two tests after that voter's answer.
- **The stretched wait.** A job of 46 s took 422 s. A dispute that only one member has told of now holds an end for at most the job's age. Both parties tell of a true one, and so does each member of its panel that differs.

The list can still be stripped. To sign it, a checker would need the lists of all its inputs, up to 2.9 KB each, which requests now leave out. The `screened` mark would need the same.

## The changed tests

| Change | Finding |
|---|---|
| Two rows allowed an honest peer to be shunned | Weaker, and it hid the first cause above. Taken out |
| A job that failed as unrepeatable was not judged at all | Too loose. Now only its outcome is excused |
| The three seeds with tasks of 150 s were removed | Sound. That test was expected to fail, and demanded a proof on a seed where a backup overtook the faulty run, so that no two votes ever differed |
| Cases take the first seed that gives a false certificate, and a bug shows until there is a dissent | As strict. Both are settled before the behaviour under test |
| `SourcesTest` no longer finds a convicted pair at any depth | Weaker, [by design](cost-of-a-conviction.md). No promise rests on it, since two plotters are more than f. But `trust.md` used to say that a bug that does not repeat is undone where all its voters are caught, and that is gone |
| `SharedBugTest` reads the voters, and `Fact` has a new field | As strict |

One test was itself wrong, and is replaced. With a split of ten minutes, it gave the job ten minutes to end. On a seed where five of the eight keepers are destroyed or cut off, no end can be decided until the split heals.
Such a seed must now end within a minute of the healing, with the right value, and does not count among the four that must meet the old limit.

The row with tasks of 150 s had lost its precondition again. A trace showed the faulty run's check queued for 281 s and then withdrawn, so that no votes differed. The test now drops that withdrawal, on the same seed and with the same assertions.
Without that, the job has no sign of its earlier false certificate, which is the model's floor.
