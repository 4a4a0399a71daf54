# A profile remembers ends and names

**Problem.** Two faults showed a researcher something that had been otherwise a moment before.

- With under eight members, two drives that go back to images of themselves let the keepers decide a cancelled job again, as done.
  [No rule among keepers prevents that](bugs/two-backups-on-five-keepers.md#what-stays-open) and also outlives a loss and a power cut, since an image is the same, bit for bit, as a drive that was switched off.
- [A name could mean an older job](bugs/list-holders-take-turns.md) for some seconds, when the holders of its list were away in turns.

Both had tests that were expected to fail. In both, one party does know better: the researcher's machine saw the first end, and signed the newer job.

## Options

| Option | Verdict |
|---|---|
| A stricter catch-up among keepers | The safe rule strands every job after one lost laptop and one night |
| Remember a hash of each end, 32 bytes | It can refuse a second end, but can neither show the first nor repair the grid |
| **Remember the signed record, about 6 KB** | Chosen. It proves itself, so any peer can take it back, and damage to it is noticed |
| Remember large values too | Up to 256 MiB for each job that was ever read. A value can be computed again, and an end cannot |
| Let the researcher's end replace the grid's second one | Other readers have seen that one, and would see it change. Both decisions are valid, so the keepers keep theirs and raise `keepers_second_ends` |
| Drop ends after the retention | An image can come back at any time. 10,000 jobs take about 80 MB, and the folder may be deleted |

The rules are in `core`, behind `Memory`, which has a read and a compare-and-set. So the simulator runs them, and a command, the HTTP API and a Java
program that share one profile agree on which end came first.

## What it took

- **A remembered end is still checked against the grid,** for 4 s at most. Answering from the file alone would be quicker, but would never repair the keepers, and would miss later convictions.
- **A cancel must not travel** once the profile has seen an end. Keepers that forgot a value would otherwise decide the cancellation, and the command itself would have made the second end.
- **An end is taken back only with its value's bytes.** The first plan gave the gateway the record as if it came from another keeper. Keepers that had lost a large value would then have stopped the job,
  and its value would have been gone for good, where leaving them alone computes it again.
- **A failed read gives no answer, and a failed write is passed over.** A read that fails says nothing of what was seen. But refusing results on a full or read-only profile would cost more than the rare fault that this guards against.
- **A name is remembered when its job is acknowledged,** and whenever the list gives a newer one. Remembering it at signing would tie the name to a job that may never be saved.

## It blinds the judges

A client that remembers hides exactly what the lab, the audit and the tests look for: a changed end, and a result that the grid has lost. Handing back would even repair the loss before a second reader saw it.
So all of them read with no memory: the simulator with `Memory.NONE`, the lab with `GridClient.only`, and the tests and the audit with `-Dquarry.seen=off`.
The two tests that were expected to fail still do, as they now describe another profile's view. `ProfileMemoryTest` and the audit's `all_restored` check the memory itself, each beside a reader that forgets and is misled.

## What is left

Two profiles can still see different ends after such images, and so can one whose `seen/` went back with the same drive. Keepers get an end back only when its researcher next reads the job.
