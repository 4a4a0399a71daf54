# Reading a table

A table does not say which separator it has, how many titles stand above its header, or what its decimal mark is.

## The rule

`HeaderSearch` tries each of the first 21 rows under each separator, and `Decimals` reads the numbers.

1. The header is the one row that names the most components. Another row that names as many is a rival if the rows below fit it: none is wider, half have its separator, and one has numbers where the job needs them. A rival is a refusal that names both.
2. A point is a decimal point, unless a column of numbers has a decimal comma.
3. `--header-line`, `--delimiter` and `--decimal` override each part.

The command prints the layout and the first row's task, so the reading is in every log.

Five small cases remain beside the rule. Each keeps a file working, or refuses one, as 0.5.0 did:

| Table | Reading | Why |
|---|---|---|
| `Dose` right above the wider `id,dose` | the first is a title | No row can be lost between them |
| `Dose, mg;Patient` over `2,5;a` | refused | It names a dose only if it is cut in the wrong place. A rarer separator that fits is a rival even if it names nothing |
| `Dose, mg` over `2,5`, for a fraction | refused | A spreadsheet with decimal commas saves one column so. The space that no row has is the only sign kept |
| `1,200` with no semicolons, or `1.234` among both marks | refused | The table shows no one mark |
| `20.000` for a whole number between semicolons | refused | It would be a silent 20 |

## What the rule gives up

No rule can tell these from an ordinary file, so each has one stated reading:

- `x` over `1.234` and `2.345` is two fractions. Measurements are saved so.
- `dose,oral` over `2,5` is two columns, for any job. It has the very shape of `n,seed` over `10,1`. Refusing it for WebAssembly jobs was planned, and dropped because every table of two whole numbers for a C job would need an option.
- A title in a WebAssembly job's table that is as wide as the header is taken for the header, since no names can find the true one.

A list of words under `word` that has "word" in its first 20 rows, and not as its last, is now refused. 0.5.0 guessed that it was data, and so let a title add rows.

## What lost

Until 0.5.0 (4aa4c998), `TableReadings`, `DecimalCommas` and `ThousandsPoints` took 590 lines to weigh signs: lists of units and of usual labels, capital letters, remarks of several words, quotes around just the names, and the sizes of bare hundreds. Every list left silent holes, such as `Delay,s`, and every patch of a hole refused right tables, such as `dose,weight` over `10,70`. The way out of a refusal was to edit the file. An option is simpler to explain and to trust.

Also rejected:

- Plain CSV alone, with options for all else. Every table with a title or semicolons would stop working.
- Searching the whole file for rivals. A dictionary under `word` has "word" somewhere. Only a whole repeated header of several titles is refused at any line.
- Letting any column show decimal commas. An unread `1,2` may be a pair, so it only makes `1.234` a refusal.
- Never taking a later row in place of the first that names a column. It refused 555 of the 3,000 tables of the property test in `SpreadsheetTest`.
