# A sweep misread row numbers, thousands and a tuple's fields

**How it showed.** A C job got the untitled index of pandas as its first argument. `20.000` in a single column became 20. `Row(n=100, seed=7)` went in order to a second constructor `(seed, n)`.

**Found by** a model testing the clients, on real processes.

**Cause.** Every column was an argument, only a semicolon was a sign of thousands points, and only the components' names were compared.

**Fix.** Each is refused with its place. [The rules for tables](../reading-tables.md) say when a point is doubtful.

**Test.** `SweepTest.aColumnOfRowNumbersIsNoArgumentOfAModule`, `cellsWithTwoReadingsAreRefused`, and Python's `test_no_field_of_a_named_tuple_is_dropped`.

**Cost.** One more pass over a table. A jar that was compiled without `-parameters` has no names for a second constructor, so its fields still go in order.
