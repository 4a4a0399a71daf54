# An object travels as itself or not at all

This replaces the stand-ins of [identity and order in travel](identity.md). Labels and the watch on shared objects stay as they are there.

## The problem

Up to 0.3.0 the codec took nearly anything, and gave the next task the nearest thing that it could build. A `subList` arrived as an `ArrayList`,
a map's live entry as a loose pair, and a job's own collection as a list of its elements. It then had to prove that no code could tell.
That took five classes in the codec and three analyses in the sandbox. They tied a copy to its original again, searched the heap for an entry's map,
guessed which components a lambda reads, and listed each cast that could show a class. Each aimed batch of programs found another way to tell.

One case had no rule at all. A tree arrived balanced anew, so a comparator with a tolerance found other keys than in plain Java.

## Options

| Option | Verdict |
|---|---|
| Keep the stand-ins, and mend each case | It does not converge: "no code can tell" is program equivalence |
| Refuse every view | Smallest, but `Arrays.asList`, `keySet` and `subList` are everyday Java, and an example returns one |
| **Exact classes; a view goes with its original; the rest fails at the line** | Chosen. Nothing is left to prove, since what arrives is what left |
| Copy any object field by field, as serialisation does | Takes entries and iterators too. But a liar could then build any state of a JDK class, and hash tables by address would travel |

## What was built

**A table of exact classes.** `Kinds` has no `instanceof` for a mutable class, so a subclass fails where it used to lose its methods.
Four classes that had arrived as look-alikes got kinds of their own: `Map.entry`, a linked map's `firstEntry`, `emptyList` and a partition.

**A view is one call and what it shows.** The JDK does not record the call. So the encoder infers it from the class, makes the view again, and
fails unless the second has the same class, original and bounds. A wrong guess is thus a failure, never another object. The original is an
ordinary part of the value, so labels keep it one object and the watch guards it, with no code for views in either.

**A tree keeps its shape,** as one character for each node: its depth and colour. The decoder builds the nodes in order and links them so,
after checking the red-black rules, since the bytes may be a liar's. Refusing such comparators was the alternative, but a tolerance shows only
for keys that are asked about later. In a shared task or a search's node, a tree of numbers or strings in their own order sends no shape, so equal sets remain one task.

**A waiter holds all of a value, and a lambda all that it captures.** Of 13 jobs that were written from the manual, one now fails: a wavefront whose tiles
overwrite their input row. It names the line, and one `clone()` gives the old value.

**A checked value is a fresh copy by definition.** The plan was also to fail a `solve` that returns a constant or an argument in a job that compares objects.
That was dropped: an analysis would then decide a result, and switching it off would change one.

**One analysis can still turn a value into a failure.** In a job with no `==`, a task may put an equal record back into a shared collection. With the analyses off,
2 of 3,836 runs of the corpora fail there. Demanding the very object was tried, and is worse: such a job's records keep no identity in a large
collection, so `free.remove(at); ...; free.add(at)` would fail though it is right. Neither way gives another value.

| | 0.3.0 | Now |
|---|---|---|
| Lines in `codec` | 8,752 | 7,184, and 320 that came from the sandbox |
| Its largest cycle of classes | 38 | 2 |
| Members of `Handover` that it uses | 34 | 6 |
| Marks before an object | 8 | 2 |

## The price

Each task that holds a `subList` of a mutable list carries all of that list. These are single runs of `quarry run`, in seconds, of a sum that halves a list down to 100 numbers.

| What is halved | 100,000: 0.3.0 | Now | 1,000,000: 0.3.0 | Now |
|---|---|---|---|---|
| views of an `ArrayList` | 2.0 | 3.8 | 3.6 | over 100 |
| views of `List.copyOf` | 1.2 | 1.1 | 2.8 | 2.6 |
| copies | 1.1 | 1.0 | 2.4 | 2.3 |

Live entries and ranges of trees now fail, with the copy to make. So do sorts of two halves of one list in place.

## What failed on the way

- **A sublist of a sublist was first rebuilt on the root list.** Adding through the inner one then made the outer one stale, where plain Java
  grows it. Now it keeps up to 32 parents. In a shared task or a search's node it keeps only one that travels too, or `list.subList(1, n).subList(1, m)` and
  `list.subList(2, n)` would be two tasks, and a table of suffixes would be exponential.
- **No public call makes `reversed().subList(..)` from the list that it shows.** The proof by making it again caught that as a failure, as meant. It now uses the constructor.
- **The entries of a read-only singleton map came back as a plain read-only set.** A sweep that prints the class of 281 collections and views, before and after travel, found it.
- **Writing a value read it.** A value holds a plain list of what a job's own collection shows, for readers without the job. A list that counted its reads arrived with a higher count. A copy is now read instead.
- **The test of poisoned constants had gone blind.** It tried the numbers below 40, and the JDK's own constants take more than 50. With 200 it showed
  that a liar could name a static `int[][]` whose rows no store guards.

## What independent batches found

Model-written programs aimed at these rules showed 21 silent differences in the first 105. Most had one cause, which the design had missed: **the codec itself ran the job's code.**

| It ran | Now |
|---|---|
| `hashCode` and `equals`, to rebuild a table, with `@PerTask` fields that the task had not yet set | The task fails if they use such a field, if they throw, or if the table shrinks. Sending the stored hashes was ruled out, since those of arrays are addresses |
| `size` and `subList` of a job's own list, to make a view again | A view of such a class fails |
| its iterator, for the plain list in a value | If that throws, readers without the job get a text that says so, and tasks get the object. A frozen object of a plain class goes the same way |

The rest were state that was left behind: a list's `modCount`, and the shape of a tree of numbers, which a probe of the job's own class can see. One was a write that
the analysis of array stores missed, by `groupingBy` into an array that the job's map offered as an accumulator.

## What is left

[A later entry](pure-marks.md) cures the second of these, and shows why the last stays.

- A task may add a key to a shared tree and remove it again. Plain Java shows later tasks the new shape, and here they get the old one. Only a comparator
  that breaks its contract can tell, and the answer is the same under every cut. The same holds for a tree of numbers or strings in a shared task.
- An inner sublist that travels apart from an outer one, through a shared task or from more than 32 deep, no longer grows it. The outer one then throws `ConcurrentModificationException`.
- A `hashCode` that counts its calls sees the one made on arrival. Java leaves that number open.
- Under `any`, a true task outweighs one that failed at or after a write, and nobody sees the write. To count that failure, every `any` would have to wait for all the tasks to the left of a true one.
