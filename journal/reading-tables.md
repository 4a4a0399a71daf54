# Finding a table's layout

A table does not say which separator it has, or how many titles stand above its header. `TableReadings` tries each of the first 21 rows under each separator.

- The candidates are the rows that name the most components.
- A candidate fits if no row below is wider, and at least half have its separator. Two that fit are a refusal.
- A later candidate replaces the first only if no row lies between them, and every row below has more cells than any above, not counting blank ones at its end. An earlier rule counted those, so in a padded table one remark made a row of data the header.
- Under a title that is taken for the header, the true header is a row, which a column of numbers or enums refuses. So for such a column, a later candidate counts only if it has numbers below it. A column of Y and N is then no rival to `n`.
- A rarer separator in the header is a rival even if it names nothing. `Dose, mg;Patient` and `dose;note, long` have the same shape, and only the rarity of semicolons in text tells them apart.
- A later row that has the only read name in the same column is data. Both readings give the same tasks for the rows below it, so a wrong guess adds rows and changes no value. A number in the first row, or an empty row above the later one, still makes it a refusal. A roster stays strict, since a row there is an invitation.
- A later row is data too if it has a number in an unread column where all rows have one, unless that could be a year.
- `Dose,mg` over `2,5` has the very shape of `rate,seed` over `2,5`, so only signs can tell them apart. If every row could be one fraction, these are a refusal: a space or a unit after the header's comma, a row with no comma, and decimals such as `5` beside `05`. Whole numbers need a capitalised title and a unit, since `n,ms` is a common header. One letter is a unit only after its quantity, as in `Time,s`: taking any refused `Seed,N`. `Dose,daily` over `2,5` has no sign, and is two columns.
- `20.000` is doubtful if its column has a bare `500`, and no point that can only be decimal. For whole numbers in one column or between tabs, it is enough that the table has no such point. `1.000` over `2.000` for a `double` has no sign.

Rejected:

- Refusing all tables of two whole numbers whose first is read as a fraction. That is any sweep over `1,7` and `2,7` with a label.
- Refusing every later row that names a component. A list of words under `word` may hold "word". A name in its own column is data, unless its row has several cells and no number. It is a rival too if it is spelt otherwise and the first row has a number, as titles do. The property test found that case.
- Letting semicolons win for one column of `2,5`. It would read an American `1,000` as 1.
- Ignoring the components' types. They do not help for text or for `2,5` as a fraction, but without them plain tables of whole numbers were refused.
- Never replacing the first candidate. It refused 555 of the property test's 3,000 tables.
