# A set that was never read showed its old keys by an `equals` that threw

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A tester (a model) added an `Integer` to a static set in one task, and in later ones a key whose `equals` casts without a test. Plain Java threw, and the job did not. The same tester found write-only counters that 0.2.0 ran and that now failed: beside an unrelated `equals` that calls a getter, with enum keys in a `TreeMap`, and with a `TreeSet` for each key.

**Cause.** The sandbox asked whether any `equals` in the job might write. It asked neither whether one might throw, nor which keys the table gets.

**Fix.** `TableKeys` collects the types of the keys. Strings, numbers, enums and records of those run no code of the job's. With any other key, each of the author's `equals` methods must only compare fields, and cast only after a test. A sorted table needs keys of one such plain class.

**Test.** `StaticsTest.whatIsNeverReadNeverShows`.

**Cost.** A write-only set or map with other keys fails if some `equals` calls a method on a field, as in `name.equals(other.name)`, which throws at a null.
