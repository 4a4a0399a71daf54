# A static field that counted as never read lost tasks' writes

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** The root did `found = mine`, its tasks did `found.add(…)`, and `mine` came back empty. With `log = new ArrayList<>()` in the root, tasks got a `NullPointerException` that plain Java does not throw. A `merge` function changed or threw on the old value. A tester, which was a model, found these.

**Cause.** A field that is never read is the one kind with no check at run time, and its proof looked only at the results of calls. Old contents also show by which object a write goes to, by what is null, and by what throws. Reading the proof again showed more: a helper that adds one array to another and is called both ways round, an old count used as an index, `map.get(k) + 1` on an entry that the root made, and a lock that the root made.

**Fix.** `NeverRead` lists what is harmless, and all else is a read:

- A variable that tasks assign may be loaded only if it is a number that feeds itself. A box must never be null.
- An element may be written to only if no task replaces elements, or the table makes them itself.
- A function must be arithmetic that cannot throw.
- `StaticSurvey` withdraws the verdict for a sorted collection whose order is the job's code.

Such fields now fall under the other disciplines, which are checked as tasks run.

An independent tester (a model) later found two more ways: a `TreeSet<Object>` throws when a key meets an old one of another class, and a hash table calls the job's `equals` with old keys. The verdict is now also withdrawn for a sorted collection unless its field declares keys that are strings or boxes or big numbers, and for any set or map if an `equals` of the job's may write.

**Test.** `StaticsTest.whatIsNeverReadNeverShows`.

**Cost.** Some statistics that nobody reads now fail at their line: a log that the root replaces, `put(k, get(k) + 1)`, and a `merge` whose function calls other code. So do a sorted collection of enums or inside another object, and a set or map in a job whose own `equals` calls what cannot be proved to only read. Delete them, or return them. In exchange `STATS.calls++` on an object's field now runs.
