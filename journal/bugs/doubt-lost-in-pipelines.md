# A doubt about a result was lost in pipelines, and stopped stages for a week

**Found by** reading, which showed the lost doubt. A model reviewer and a model tester each found the stage that stood still.

**How it showed.** A stage that read a result, or a sweep that used rows again, gave its value with no warning after the earlier job's voters were convicted.
And a stage that was half done never went on after its keepers restarted, if such a conviction had come since its start.

**Cause.** The doubt was looked at once, when a job was submitted or started. A job did not record which ended jobs had gone into it. Each keeper judged the inputs anew at each restart, by convictions that change.

**Fix.** A submission lists its sources. A client that reads a result asks about those too, and about theirs, and withholds it if one is in doubt.
So keepers need not judge: a stage starts when its inputs have ended, on which all agree for ever.

**Options.** None of the others was built.

| Option | Why not |
|---|---|
| Store that a stage has started, and pass that to heirs | One lying keeper could still start it, and a conviction after the start would still be lost |
| Copy the source's signers into the submission | It outlasts the source's retention. But it adds up to 12 KB to each loan, and cannot serve a stage that is signed before its input ends |
| Have the gateway ask | The client could not check its answer without the sources' records |

**Cost.** Reading such a result takes one more round trip for each level of its pipeline. A stage on a doubted input now runs, and its result is withheld.
A source that has expired or does not answer casts no doubt, since silence must not keep a right result from its owner.

**Tests.** `ConvictedResultTest.theDoubtPassesToStagesAndToRowsThatAreUsedAgain` and `StagesTest.aRestartedKeeperKnowsThatTheInputHasEnded`.
The second replaces a test that such a stage does not start.
