# Pipelines, added rows and segments

Three gaps made researchers wait at their laptops, or pay twice. A trial as a new user found them.

## A job that reads an unfinished job

**The problem.** `--input-result` copied the value's chunks into the new job's inputs. So it refused a job that had not ended, and the laptop had to stay up between stages.

| Option | Why not, or why |
|---|---|
| The researcher's peer submits the second job when the first ends | It needs the key, and so the laptop |
| Keepers add the value to the job's inputs when it comes | The inputs' hash is signed, and task IDs are made from it |
| The first job's record travels with every loan and check of the second | A job would have two forms with one ID, and each loan would grow by the record |
| The job starts at once, and a step that reads the result waits | A waiting step holds a worker, and its lender starts backups and suspects its holder |
| **The inputs name the first job's ID, and keepers hold the root back** | Chosen. A job has one end, so the ID is as good as a hash |

Rightness does not rest on the keepers' waiting. A step that is lent too early gets no bytes, and so has no outcome. That is also what a keeper of 0.5.0 would cause.

I first meant this form to replace the copy. But a copy is kept by the new job's own keepers, so it outlasts the first job's retention. A result that has ended may have an hour of that left, so it is still copied.
The two forms give two trees for one command. A retry with a key, a repeated sweep and `--resume` therefore take the form that the earlier job had. Without that, a retry got 409 once the first job had ended.

**What is left.** Each peer that reads the result asks the first job's holders for it. A stage that outlasts their retention waits until it is cancelled. The page shows no stack trace for a task that has read such a result.

## A sweep with added rows

**The problem.** One row added to eight cost all nine again: 3.7 CPU seconds, after 3.3.

| Option | Why not, or why |
|---|---|
| Read the values from the earlier output | A spreadsheet may have rounded them, and nothing says which code made them |
| Submit only the new rows, and merge on the laptop | The job's value would have only those. `--input-result` and `quarry result` would then silently give a part of the table |
| Give rows task IDs that outlast their job | Small rows run inline, and have no fact of their own. Homes also clear a finished job's ledgers |
| **The new job carries the known values as rows that do not run** | Chosen. Its value, its parts and `replay --row` are as before |

The user's cache keeps a hash of each row's task, code, inputs and runtime. The values come from the earlier job's result, so one that has since been doubted, or had a lower collusion, is not used.
The cost is that the known values are downloaded and uploaded once. In `SweepTest`, 42 known rows that had 10,000 tasks leave fewer than 100.

## Python reads a large sweep

A page had up to 100,000 values, all decoded at once: 672 MB of memory for 80 MB of values. Smaller pages would have the peer decode the result from its start for each.
So the page goes to a temporary file, which also frees the peer's turn, and is decoded one part at a time.

## Progress in segments

Only `Step.done` counted, so a chain of forwards stayed at 0% until its end. A task that forwards now counts the difference between its `work()` and the next task's.
Counting its own `work()` would have suited the trial's first draft, which measured one segment. But a root that forwards would then be at 100% at once, and the documented meaning is all that a task spawns.

## Results in Python

A Python job could not read a result at all. It now finds one as a file of JSON, and `input_result` restores the types as the client does. The worker writes that JSON with its own 60 lines,
since a library's update could change a byte or the fuel. C, C++ and Rust read inputs by ranges, which would make the text again for each, so such a job fails where it reads one.
