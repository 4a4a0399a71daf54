# A memo's key was taken to keep what it had lost

*Superseded: [statics are now frozen](../frozen-statics.md), and the code of this fix is gone.*

**How it showed.** A key's constructor put its two numbers in order, and the value was worked out from them as they were given. Each task got its own value, where plain Java gives all the first one's. An independent tester, a model, found it, with keys from `name()` of an interface, a base class or an enum, from `Integer.toString(n, radix)`, from the text of a `Number`, and of a subclass that inherits `equals`.

**Cause.** `MemoKey` took any store of an argument for keeping it. It took a method that packs its own class's fields to tell the whole object, though a subclass, a superclass or an enum's identity may hold more.

**Fix.** An argument counts only if the constructor always leaves it in one field, which `equals` compares (`KeptArguments`). A method tells its object only if it is not overridden, the class has no subclass and is no enum, and inherited fields count too. A radix must be a constant. The text of a `Number`, or of a type that two enums share, tells nothing. A key that inherits an `equals` with no `getClass` fails if the miss may run its class's own methods, or the job tests for that class. The `name()` of an `Enum<?>` tells nothing in a job with two enums.

**Test.** `keys.java.txt`, up to `DigitsInOneRadix`.

**Cost.** Right programs fail if their names do tell their objects apart, as with an enum whose one field is unique. The object itself, or a record, serves as the key.

**Equal collections of two classes.** The tester also had a miss tell `List.of`, which throws when it is asked about null, from `Arrays.asList`. No task sees the other's key, so `KeyKinds` closes the two ways by which a class shows. Once a task's key has held a collection, its misses may not ask for a collection's class, and it may not catch from them a failed cast or an exception of the kinds that collections throw, unless that arose in the author's own code. This also fails a miss that asks so about a list of its own. The cases are in `keys.java.txt`, from `KeyIsAskedAboutNull` on. A library that asks for a class is trusted to give the same either way.

**Later, found by reading and then shown.** A collection's class showed through any interface that only one of the job's collections implements, and through its iterator's class (`KeyIsAskedFor*`, `KeysIteratorIsAskedForItsClass`). A field that `equals` leaves out was read unseen by a `compareTo` or a static comparator that the JDK called for the miss (`*ReadsWhatEqualsLeavesOut`). Both now fail at the line.

**Later, found by a tester (a model).** An `equals` with `==` on doubles took 0.0 and -0.0 for one key, and `name + "-" + number` took ("OH", -2) and ("OH-", 2) for one, as did null and "null". A task now fails if it stores such a key with -0.0, or makes a text from "null" or from a string that ends in its separating dash (`KeyTakesBothZerosForOne`, `TextEndsInItsSeparatorBeforeASign`, `TextIsThatOfNull`). It fails even if the other key never comes.
