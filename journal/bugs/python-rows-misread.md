# Python ran a dictionary's titles, and refused a named tuple

**How it showed.** `map(job, {"text": ["a", "b"]})` ran the one row "text". `Pair(first, second)` was refused for `J(x, y)`, which no release did.

**Found by** a model testing the clients' fixes.

**Cause.** Iterating over a dictionary gives its keys. A tuple's fields were sent as columns, which must name the components.

**Fix.** A dictionary in place of the rows is refused. Fields that name too few components, and none out of its place, go in order.

**Test.** `test_titles_are_not_taken_for_rows`; `test_a_tuples_fields_need_not_be_the_components_but_may_not_belie_them`.

**Cost.** A sweep over a dictionary's keys needs `list(...)`.
