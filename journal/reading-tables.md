# Finding a table's layout

A table does not say which separator it has, or how many titles stand above its header. `TableReadings` tries each of the first 21 rows under each separator.

- The candidates are the rows that name the most components.
- A candidate fits if no row below is wider, and at least half have its separator. Two that fit are a refusal.
- A later candidate replaces the first only if no row lies between them, and every row below has more cells than any above, not counting blank ones at its end. An earlier rule counted those, so in a padded table one remark made a row of data the header.
- Under a title that is taken for the header, the true header is a row, which a column of numbers or enums refuses. So for such a column, a later candidate counts only if it has numbers below it. A column of Y and N is then no rival to `n`.
- A rarer separator in the header is a rival even if it names nothing. `Dose, mg;Patient` and `dose;note, long` have the same shape, and only the rarity of semicolons in text tells them apart.
- A later row that has the only read name in the same column is data. Both readings give the same tasks for the rows below it, so a wrong guess adds rows and changes no value. It is a refusal if the first row has a number or a capitalised name, as titles do, or if the later one follows an empty row, its own twin, or only remarks of several words. A roster stays strict, since a row there is an invitation.
- A later row is data too if it has a number in an unread column where all rows have one, unless that could be a year.
- Quotes around just the names mark the header, if its rival has them without. No program writes that, so it lets a user choose with no change to the data. Quoting the *data* was rejected, since a title that is typed above R's output looks like that.
- `Dose,mg` over `2,5` has the very shape of `rate,seed` over `2,5`, so only signs can tell them apart. If every row could be one fraction, these are a refusal: a space or a unit after the header's comma, a row with no comma, and decimals such as `5` beside `05`. Whole numbers need a capitalised title and a unit, since `n,ms` is a common header. One letter is a unit only after its quantity, as in `Time,s`: taking any refused `Seed,N`. Any list of units left silent holes, such as `Delay,s` and `Dose,daily`. So if the job reads only the first column and takes fractions there, the list is the other way round: the table is refused unless its second title is a usual label, such as `id` or `seed`, or the header has quotes.
- `20.000` is doubtful if its column has a bare `500`, and no point that can only be decimal. For whole numbers in one column or between tabs, it is enough that the table has no such point. For a `double` there, it is enough that no third decimal is used, or that a cell has bare hundreds or a decimal comma. `1.414` over `2.718` is read as Java reads it. Round hundreds are no sign if every thousand would be twenty times as large, as with `100` beside `2.718`.
- A second title that only qualifies the first, such as `daily`, `per day`, or `mg` after `dose`, is a sign of one column for a WebAssembly job too.

What no rule can tell:

- `text,kind` over `hi,text` has the shape of the remark `word,rare` over the header `kind,word`. It is refused, and quotes settle it. Taking a word that comes again for a sign of data was tried, and misread a preamble.
- A title in small letters that is exactly its column's name, with a remark of one word right below it, looks like a list of words that holds "word". It adds those rows and changes no value.

Rejected:

- Refusing all tables of two whole numbers whose first is read as a fraction. That would include `x,id` and `rate,seed`.
- Refusing every column of numbers with three decimals. Measurements are saved so, and the manual says that a cell is read like an argument.
- Refusing every later row that names a component. A list of words under `word` may hold "word". A name in its own column is data, unless its row has several cells and no number. It is a rival too if it is spelt otherwise and the first row has a number, as titles do. The property test found that case.
- Letting semicolons win for one column of `2,5`. It would read an American `1,000` as 1.
- Ignoring the components' types. They do not help for text or for `2,5` as a fraction, but without them plain tables of whole numbers were refused.
- Never replacing the first candidate. It refused 555 of the property test's 3,000 tables.
