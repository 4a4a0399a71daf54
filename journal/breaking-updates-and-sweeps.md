# Breaking plain classes, updates, sweeps and WebAssembly

A model that wrote none of these parts tried them on real processes: grids of three or five peers, on three cores of a busy machine. Each figure is from one run.

## The sandbox

It compared 132 model-written programs with plain Java, under every cut. [What they found](pure-libraries.md#what-an-independent-batch-found) lay mostly in the stand-ins.
None wrote frozen state, no identity hash code depended on the cut, and a program of formats gave one value under four locales. Only one JDK was used.

After the fixes eight still differ. Four catch a limit or a mistake with `attempt`, or lose a failed task's writes. The others are a `hashCode` that counts,
a NaN's bits from a stream, `unlock` of a free lock, and the text of a reflected constructor's complaint.

Several new calls have a flat price for unbounded work. `hasNextLine` on a line of 1 MB took over 50 ms for 1,000 fuel, and `transferTo` filled an array of 600 MiB, past the limit of 512.

## What broke

| Input | What happened | Fix and test |
|---|---|---|
| `20.000` in a table with semicolons, as a German spreadsheet saves 20000 | The row ran with 20 | Refused, since `3.142` may be meant as written. `SweepTest` |
| A module's table with semicolons or tabs, and a comma in one cell | That row became the header, and it and all before it were lost | The first row is the header, and decides the separator. `SweepTest` |
| A module's table with a title, or an empty last cell | The header ran as a row; the shared arguments moved up | Refused; padded. `SweepTest` |
| A release whose peer ends at once with status 0 | It was taken for a stop, at each later start too. `release stop` could not reach the peer | A child that was asked to stop now ends with 77. `UpdateTest` |
| A module of 3 KB that recurses with 480 operands waiting | A real stack overflow ended the shared worker. A small job beside it took 6.6 s in place of 1.3 | The frame's estimate counts operands. `TranslationTest`, whose first draft used constants and did not fail |
| Fourteen jobs of long tasks, each cancelled after 13 s | From the sixth on, up to three of five peers sat idle throughout | [Balances for each job](bugs/cancels-put-honest-lenders-in-debt.md) |

**The last took two fixes.** After the first, one cancel still charged a lender 12 s for each of a thief's cores, for the next 30 s. In one of seven such jobs idle peers waited 7 s; `CancelledLoansTest` has that case, and the second fix was run only in the simulator.
In one job of repeated `any` searches with long losers, a peer was idle for the last 17 s of 100. Debt within the job is the likely cause, but that was not shown.

## What held

- **Payload files.** Two of five peers had about 3,500 files changed, cut or deleted under two jobs with large values and inputs. Both values were right, and nobody was shunned.
  A submission during such damage got no answer, and its reason wrongly said that disks were full.
- **Updates.** An older version was not taken. A peer that was killed while it unpacked started and tried again. One whose folder of releases was full stayed up and said why.
- **Archives** with `..` or a path through a link were given up. GNU tar did write `top//tmp/x` outside the folder. That is left, since whoever signs an archive runs a program anyway.
- **Renewals.** A renewed member got in after the old date. One who was left out did not, nor one who was renewed and then revoked.
- **Modules** with 99,000 functions, 1 GiB of memory, 2¹⁰⁰ shared parts, endless spawns or deep nesting ran, or met a limit. Endless printing and spinning did not delay a small job, and ended at a cancel.
- **Tables** in the forms of R, old Macs and UTF-16, and with `sep=;`, were read. These are refused by name: `inf`, `1` for true, `1,00E+03` for a whole number, and a title that is a component's name.

## Not tried

Forged publications and a flood of renewal handshakes were only read for. No two peers were destroyed during an update or a sweep.
