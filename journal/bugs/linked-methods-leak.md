# A subclass of `HashSet` got the linked class's methods

**How it showed.** An interface's default `removeFirst` lost to `LinkedHashSet`'s. A `HashMap` with its own `removeEldestEntry` dropped entries.

**Found by** a model testing the Java language in jobs.

**Cause.** Such a class really extends the linked one, for its order.

**Fix.** The class calls the default itself. It is refused if it uses a method of its own that the linked class would call too, or implements a sequenced interface.

**Test.** `DefaultMethodOfAHashSet` and `HashMapWithAnEldestEntry` in `language.java.txt`.

**Cost.** Those refusals.
