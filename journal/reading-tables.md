# Reading a table

A table does not say which separator it has, how many titles stand above its header, or what its decimal mark is.

## The rule

`HeaderSearch` tries each of the first 21 rows under each separator, and `Decimals` reads the numbers.

1. The header is the one row that names the most components. Another row that names as many is a rival if the rows below fit it: none is wider, half have its separator, and one has numbers where the job needs them. A rival is a refusal that names both.
2. Only a cell like `1.234` or `1,234` has two readings. The numbers that the job reads settle it, if they show one mark. If they show none, it is a fraction only as programs write one by default: with the separator's usual mark, not in a whole number, with no last 0 after a point, and with the other mark in no column.
3. `--header-line`, `--delimiter` and `--decimal` override each part.

The command prints the layout and the first row's task, so the reading is in every log.

Three small cases remain beside the rule. Each keeps a file working, or refuses one, as 0.5.0 did:

| Table | Reading | Why |
|---|---|---|
| `Dose` right above the wider `id,dose` | the first is a title | No row can be lost between them |
| `Dose, mg;Patient` over `2,5;a` | refused | It names a dose only if it is cut in the wrong place. A rarer separator that fits is a rival even if it names nothing |
| `Dose, mg` over `2,5`, for a fraction | refused | A spreadsheet with decimal commas saves one column so. The space that no row has is the only sign kept |

## What the rule gives up

No rule can tell these from an ordinary file, so each has one stated reading:

- `x` over `1.234` and `2.345` is two fractions, since pandas saves them so. Between semicolons the same holds for `1,234`, since R does.
- A row of totals is a row if it has no label and no gap, and only one column of numbers or two rows above it. `1`, `2`, `3` is an ordinary table.
- `dose,oral` over `2,5` is two columns, for any job. It has the very shape of `n,seed` over `10,1`. Refusing it for WebAssembly jobs was planned, and dropped because every table of two whole numbers for a C job would need an option.
- A title in a WebAssembly job's table that is as wide as the header is taken for the header, since no names can find the true one.

A list of words under `word` that has "word" in its first 20 rows, and not as its last, is now refused. 0.5.0 guessed that it was data, and so let a title add rows.

## The output

An output has commas between its columns and decimal points. The question was what becomes of a copied column in a table with decimal commas.

| Option | Why not |
|---|---|
| Copy it, as 0.6.0 did | The output has two marks, and the next sweep read `20.000` as 20 |
| Keep the table's separator and mark throughout | It loses nothing, but `value` would have decimal commas. Every script that reads an output would have to know the table's language |
| Copy it, and guard doubtful cells with an apostrophe or quotes | pandas ignores quotes, and apostrophes spoil an ordinary column of doses |
| **Convert a column that holds only numbers** | Chosen. It is how a spreadsheet would read that file. The cost is that labels such as `10.100` and `3,4` change too, unless one of them is in quotes or is no number. So the command names those columns |

A column whose mark nothing shows is copied as it is, and the next sweep doubts it. For that, a column of an output settles only its own mark.

## Measurements

`GeneratedTablesTest` writes tables in the styles of pandas, R and LibreOffice, reads them, and reads their outputs. Each of its first fresh runs of 2,000 seeds taught something: a row's name under a single title was glued to the text, converting an unsettled `117,540` committed the output to a guess, and R's spaces failed before an empty last column. After those, six runs misread nothing. They refused about 1% of the tables in default styles, all for two readings, 22% of the others, and 3% of the outputs.

The cost of rule 2 is that a table written with `%.3f`, whose numbers all lie from 1 to 999, needs `--decimal .`.

Reading and constructing a million rows of five columns took 21 to 24 s, against 22 to 23 s in 0.6.0. With decimal commas and a converted column it took 23 to 25 s, against 19 to 20 s. Three rows took 0.4 s in both. Those are three alternating runs each of the whole command, up to a bad last row, on four cores of a busy machine.

## What lost

Until 0.5.0 (4aa4c998), `TableReadings`, `DecimalCommas` and `ThousandsPoints` took 590 lines to weigh signs: lists of units and of usual labels, capital letters, remarks of several words, quotes around just the names, and the sizes of bare hundreds. Every list left silent holes, such as `Delay,s`, and every patch of a hole refused right tables, such as `dose,weight` over `10,70`. The way out of a refusal was to edit the file. An option is simpler to explain and to trust.

Also rejected:

- Plain CSV alone, with options for all else. Every table with a title or semicolons would stop working.
- Searching the whole file for rivals. A dictionary under `word` has "word" somewhere. Only a whole repeated header of several titles is refused at any line.
- Letting any column show decimal commas. An unread `1,2` may be a pair, so it only makes `1.234` a refusal. Until 0.6.0 unread points did settle, and a sample named `1.1` made `1,333` into 1333.
- Never taking a later row in place of the first that names a column. It refused 555 of the 3,000 tables of the property test in `SpreadsheetTest`.
