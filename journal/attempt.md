# A failure as a value

**Problem.** One point that threw in a sweep of 200 made the other 199 unreadable. A `try` inside the task catches neither a limit nor the failure of a task below it.

| How the failure becomes a value | Why not, or why |
|---|---|
| A waiting task that also fires on a failure | Each attempt that is cut would leave one more task behind, at milliseconds each, and a large value would be fetched only to be wrapped |
| A mark on the task's body, so that its own step wraps it | A task that spawns has no last step of its own. The mark would have to pass down every forward, and equal shared tasks would get two IDs |
| **A gate with one input** | Chosen. A join puts two bytes around the value without reading it, as it does for a list. `Attempts` makes those bytes for both the join and the inline engine |

These were compared on paper; only the last was built.

## Which failures

A failure that is a task's outcome was already signed by f + 1 members, so it is already the same everywhere. That covers exceptions, fuel, sizes, mistakes and forbidden calls.
Lack of memory, a real stack overflow and a lost host are never outcomes, so there is nothing to catch. `unrepeatable` is decided by the keepers for the whole job.

**The limit on depth passes through.** A shared task has one value wherever it is called, but meets that limit only if it is called deep enough. A cycle through an attempt
would also have a value that depends on the parity of the levels left, and the solver of cycles assumes that more levels only ever turn that one failure into something else.

**Mistakes are caught.** I first meant to pass them on, since plain Java has a value there, and `orElse(0)` would hide the difference. But then one row that reaches a library's clock
would still end a sweep. The error is given with its line, to an author who asked for it by name.

**A failed task's writes are lost.** In plain Java, a `catch` sees what the callee did to a shared array before it threw. Here it sees the array as it was. Failing the job instead would make
attempts useless for backtracking code, which throws between a move and its undoing. The manual's table of differences has this.

## The value

`Attempt(value, error)` is a record, so it prints as `{"value": 15, "error": null}` in every client. A sealed pair of records would suit a `switch`, but in JSON the two would be told apart only by their keys.
The error has no path of tasks: a million failed rows would carry up to 200 names each.
