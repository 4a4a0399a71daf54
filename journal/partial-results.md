# Results as they come

**Problem.** A join of 200 points gave nothing until its last point was done, and nothing at all if one threw. The values existed, many with certificates, but only as facts about
task IDs at homes. A client could not tell which part of the join a fact was.

## Where a reader gets them

| Option | Why not, or why |
|---|---|
| The root's holder reports finished parts to the keepers | It has only whole ranges. Every value would also cross eight more links, in jobs that nobody reads |
| Ask the holders, down the loans | It is fresher, but it takes the threads and links that run the job, and gives nothing after a cancellation |
| Certify each part by itself | A million quick rows would need a million facts. Most parts run inline, and have no ID |
| The client runs the root, to learn its tasks' IDs | The peer behind HTTP may run no job code, and a root may take minutes |
| **Read the ledgers at the homes, and follow certified graphs down from the root** | Chosen. It is what a recovery reads |

These were compared on paper; only the last was built.

A graph is a step's frontier, in which the top join looks like any other. So the runtime marks its vertices with the number of parts behind each input. The marks are
in the signed graph, which makes a part's index as sure as its value. The gateway passes facts on unverified, and the client checks those that it uses. So one forged fact at a home hides nothing,
and no peer's thread checks thousands of signatures. At f = 0 one signature is a certificate, which a gateway could make. The client therefore asks for the auditor's too.

**Tiny parts.** The first test on real peers showed 28 of 29 finished parts for two minutes. A tiny result waits to be checked as a part of its parent, and that parent had an endless task.
Such results of a marked join now get certificates once none has joined them for four seconds. That is the one cost to a job, read or not, besides marked graphs of up to 512 KiB in its ledgers.

**Which join.** I first took the one that the job's value now waits for, through forwards and rounds. Then index 7 would mean different things in two reads, and ledgers of two ages could not be merged.
Only the root's own join counts.

## After a failure

Ledgers are not enough here. A job that fails within five seconds has none, and a step that ran 30 parts inline before one threw leaves only the failure.
But a join fails with its *leftmost* failure, so all parts to the left have values, whatever the cuts and the order. The failure now carries that list, up to 16 MiB. It is certified and kept with the job's end.
A bug in the last `then` carries the whole list. Parts to the right are a matter of timing, so they come from the ledgers, which such a failure no longer clears.

Only marked joins do this. Otherwise each failure that a search passes over would copy its siblings' values.

## A sweep

| How rows become tasks | Why not, or why |
|---|---|
| A job for each row | The 257th is refused as busy, and each costs a consensus |
| Generate a Java root that parses the table | It needs a second parser of arguments, inside the sandbox, and finds a bad row only on the grid |
| One root that lists all the tasks | Each level of ranges copies them, and the client holds them all |
| **The client constructs each task and streams its bytes to a hidden input. A new kind of range reads 32 at a time** | Chosen. A peer fetches only the rows that it runs |

Each row is an attempt around the proofreading of its value, so a value that cannot be written out fails one row. The client decodes a list one element at a time, from a window of its payloads.

The command keeps the signed job beside its output, and nothing else. A second run constructs the rows again, and compares hashes. Keeping a count of written rows too would save a second or so,
and would be wrong whenever a spreadsheet had saved the file in between.

## Times

Eight peers and the client shared three cores of a busy machine, at f = 1. A row is `Logistic` with 100 steps. Each figure is one run, in seconds. A command's includes about a second to start.

| | 3 rows | 10,000 | A million |
|---|---|---|---|
| `quarry sweep` | 1.3, 1.6; 9.1 as a grid's first job | 2.7, 3.0, 6.2; 14.4 as a grid's first job | 28, 42, 64, in a heap of 64 MB |
| `client.map` | 0.2, 0.9 | 0.9 | 59 on four peers, in 86 MB |
| `result --partial` of the finished sweep | 1.1 | 1.2 | 5.5 |
| the same over HTTP | 0.16 | 0.13 | 2.0 |
| in Python | 0.005 | 0.10 | 6.0 |
| in Java | 0.14 | 0.10 | 0.8 |

Every fiftieth of a million rows was computed again in Python, and all agreed. The million are about 5 s of work, and the command spends over 20 s of CPU, so it is the bottleneck. I did not profile it.
The run of 64 s was on a nearly fresh grid.

A job of 160 parts took 19.5 and 18.5 s unread, and 19.1 and 18.5 s when read twice a second. Every value that was read equalled the final one.

**Found on the way.** `retry` of a fresh job with 23 MB of inputs took 16 s, where `submit` took 1 to 3 s. The command now submits. A quote that was never closed made the CSV parser take all later rows for one cell,
so a sweep ran one row of two and reported success. Such a table is now refused.

## A failure carried the wrong list

The promise check showed a second join's values as the parts of a failed job. Any last continuation's failure carried the list that it was given, on the guess that this was the top join's.
A mark in the continuation's bytes mended only that case. [A tag on the list itself](bugs/parts-guessed-from-a-value.md) has replaced it.
