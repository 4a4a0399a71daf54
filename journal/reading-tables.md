# Finding a table's layout

A table does not say which separator it has, or how many titles stand above its header. `TableReadings` tries each of the first 21 rows under each separator.

- The candidates are the rows that name the most components.
- A candidate fits if no row below is wider, and at least half have its separator. Two that fit are a refusal.
- A later candidate replaces one that does not fit only if it is wider than all above it, and all rows below are full. Otherwise one bad row could make a row of data the header.
- A rarer separator in the header is a rival even if it names nothing. `Dose, mg;Patient` and `dose;note, long` have the same shape, and only the rarity of semicolons in text tells them apart.

Rejected:

- Refusing every later row that names a component. A list of words under `word` may hold "word". A name in its own column is data, unless its row follows the first at once, or after a gap, and has no number. It is a rival too if it is spelt otherwise and the first row has a number, as titles do. The property test found that case.
- Letting semicolons win for one column of `2,5`. It would read an American `1,000` as 1.
- Using the components' types. They do not help for text, and `2,5` is a number under both readings.
