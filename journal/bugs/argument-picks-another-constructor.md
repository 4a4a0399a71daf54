# An argument ran another constructor, or lost a letter

**How it showed.** `100` ran `Sum(double[])` and not `Sum(long)`. Python's `1e16` ran `Job(long)`. `7d` passed as 7.0. Python's `map` ignored the names of a tuple's fields.

**Found by** two models, testing the clients and Java's values.

**Cause.** Constructors were compared only if they differed in their kinds of number, and the alphabet decided the rest. Python sent only each value's text.

**Fix.** `Overloads` follows Java's phases, but never rounds a whole number that another constructor can take. A tie is refused, unless the record's own constructor is in it. Python keeps a float's point, sends each value's type, and sends fields' names.

The first version also widened the items of a list, so whole numbers went to `double[]` before `List<Long>`. A model that tested the change found that.

**Test.** `ArgumentsTest`, which compares seeded choices with javac's; `test_arguments.py`; `test_an_arguments_type_picks_the_constructor`.

**Cost.** Python needs a peer of its own release for text, lists and large numbers.

**Later finds,** by a model testing these fixes. `5.0 1 2` ran `Job(int, int, int)`, since two whole words outweighed the real one: a word with a point now decides. Matching a named tuple by name dropped a field that was meant for another constructor: such a tuple now goes in order.
The tests are `ArgumentsTest.oneRealAmongWholeNumbersPicksTheConstructorForReals` and `test_no_field_of_a_named_tuple_is_dropped`.
