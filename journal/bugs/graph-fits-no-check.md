# A job waited for ever if one of its graphs fitted no check

**How it showed.** On three real peers, 3,000 tasks that each waited for their own list of 1,000 numbers all ended, and the job did not. Nor did an `allOf` of 20,000 rows of 3.8 KB.

**Found by** a model filling peers' heaps.

**Cause.** A derivation made every list that it could, and gave up past 144 MiB. A graph whose waiting values passed 56 MiB fitted no message. Neither was tried again.

**Fix.** A derivation leaves lists past 112 MiB to the next one, and a graph that lacks memory tries a shortcut every ten seconds. The holder makes no more lists than that either, and tasks that have their inputs start even when others wait. The first job now ends with its value.
We took the second for one that cannot fit, and twice widened the rule that fails it. But its rows are packed in groups. Once tiled, all rows stood left of all packers, and shortcuts go from the left. A large graph now first folds the tasks that use its values up.
A derivation gives a failure if its graph can start no task at all, or if what is left passes 56 MiB and either half of that lies left of the first unfinished task or one list has over 47 MiB. Checkers find the same.


**Test.** In `ManyWaitersTest`: `valuesThatAreUsedUpInGroupsNeverFillACheck`, `aGraphWithMoreListsThanOneCheckMakesEndsInSeveral`, `aListThatNoTaskCanBeGivenFailsItsGraph` and `soDoMoreWaitingValuesThanACheckHolds`.

**Cost.** `quarry run` gives such a job a value, and so does a grid if one step happens to finish it. Jobs of 0.4.0's runtimes keep the old rule.
