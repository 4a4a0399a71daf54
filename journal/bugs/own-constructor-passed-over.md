# Words that fit the record's own constructor went to another

**How it showed.** `007,010` arrived in `record J(String[] ids)` as 7 and 10, through a second constructor for `int[]`. A whole number left the record's `BigInteger` for a `double`. No release had those two. In 0.4.0 too, Python's `Decimal` was rounded to a `double`.

**Found by** a model testing the clients' fixes.

**Cause.** [Java's order](argument-picks-another-constructor.md) was applied to all constructors, though Java has no literal for a list or a `BigInteger`, and a word has no quotes. Python did not send the types of numbers or of a list's items.

**Fix.** There are three steps: the sender's types, the record's own constructor, and Java's order. The own one yields only to one that differs in its kinds of number alone, and is nearer to how they are written. A `BigDecimal` keeps what a `double` would round.

**Test.** `ArgumentsTest.theRecordsOwnConstructorYieldsOnlyToNearerNumbers`; `test_a_type_comes_before_the_records_own_constructor`.

**Cost.** Python sends nine more bytes for each string.
