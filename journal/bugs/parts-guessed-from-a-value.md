# An ended job's parts were guessed from its value's encoding

**How it showed.** `result --partial` gave a second join's values as the parts of a done job. It did so too for a list that came through a `forward`. A done job had no parts if its tasks shared an array.

**Found by** the promise check. Going through each shape of root showed one more fault: the client could not decode a part that was the value of a slot with several readers.

**Cause.** Every join wrote the same tag, and the reader took any such list for the top join's. A join whose tasks share an object has its list encoded anew, without that tag.

| Option | Why not, or why |
|---|---|
| Keep the root's graph beside the outcome | A job of one step has no graph |
| A field in the outcome | A waiting task gets only its input's bytes, so packing and proofreading would each need to be told |
| Mark the lists that are not the top join's | Each new source of lists would be a wrong answer until someone marked it |
| **The top join writes a tag of its own** | Chosen. It passes through packing and proofreading, takes no byte or step, and no task can write it |

The tag also tells a failing continuation whether to carry its input, so the mark on continuations is gone.

Skipping the new encoding at the root looked simpler, but an object that all parts give would then have been several in the job's value. That list gets a header of five bytes instead.
Its elements refer to each other, so a client reads it whole, as the worker that made it did.

**Test.** `EndedPartsTest` has 16 shapes of root on real peers. It takes joins of 3 and of 2,000 to a value and to a failure, and reads two shapes while they run and after a cancellation.
