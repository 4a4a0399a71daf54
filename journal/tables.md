# Matrices that many tasks hold

**Problem.** Four new jobs were written as researchers would write them: a matrix product, k-means, a stencil and word counts. The first three
hold a `double[][]`, and only flat arrays were recognised as data that had been packed before. Every task decoded, encoded and hashed the whole
matrix again. Labels made it worse: they lay between the rows, so each round of k-means made new payloads of the same points.

## What was chosen

- **A table's elements are one bulk.** An array of 17 or more arrays of primitives is written as all its elements, and then a mark and a length
  for each row. Rows stay objects of their own, so labels, watching and back references mean what they did. Fewer rows, or rows of 1 MiB, stay
  apart, since those were never merged and other values may share them.
- **A table is known again by comparing it** with the bulk that it came from, which also spares the copy that a watched row needed.
- **Labelled objects are not hashed unless they must be.** Five identity maps took each row in every task. Objects mostly leave in the order in
  which they came, so `Arrivals` looks at the next one first.

| Single runs, at a load of 60 to 90 on 24 cores | Before | Tables | And arrivals |
|---|---|---|---|
| `quarry run`, CPU: product of 1,500 x 1,500 in 100 bands | 10.8 s | 4.7 s | 4.4 s |
| The same: k-means, 50,000 points of 16, 3 rounds of 32 tasks | 21.1 s | 9.2 s | 6.5 s |
| The same: stencil of 1,024 x 1,024, 20 rounds | 4.6 s | 2.7 s | 2.4 s |
| 8 peers, elapsed: product of 3,000 x 3,000 | 108 s | | 21 s |

About 2 s of each `quarry run` is its start and its compilers. The grid's row also has the [mend to crowding](peer-cost.md).

## Rejected on paper

One label for a whole table would make its cost independent of its rows. But a task that owns a block and shares only its pivot row could then
no longer write to the others, and a row that came back would not be `==` to itself.

## What is left

A task still copies the rows that it is given. With 200,000 rows that was about 0.1 s a task, while a maker was still walked three times a batch,
and as much again in collections. A flat array costs nothing.
