# Watching the grid, and stopping one job

**Problem.** In a trial of 0.5.0, the operator could not list other researchers' jobs, see idle cores, or collect alarms, which were counters on each laptop.
The manual said "if many say so, stop the release", and nobody could follow that. The only way to end another's job was to revoke its owner.

## The figures

| Option | Why not, or why |
|---|---|
| Peers push alarms to a collector | There is no server, and it costs traffic while nobody looks |
| The census | It has cores by researcher, but no jobs, idle cores or alarms. Adding those would cost every busy peer something each second |
| Fetch each researcher's list | Only its owner may, and the operator would need one request for each member |
| **More fields in the [survey of usage](operator.md#usage)** | Chosen. It costs nothing until someone asks, and it is already bounded and rationed |

Jobs come from their keepers, so the always-on peers are now asked first, as a kind of their own. With up to 256 of them, the list is whole.
A grid with no always-on member and 1,500 listed peers would miss about a fifth of its jobs, by calculation: each has 8 keepers, and a sixth of the peers are asked.

The gateway verifies no signature, since a liar could then keep its thread busy. It groups reports by the whole signed card, so that a forgery displaces nothing, and the client
drops the forgeries. A liar can still name a job that has ended, which is why one keeper's word is marked. It can claim 256 cores, times the number of peers that it stands for.

An alarm travels as its name and age. Its detail may name a volunteer's folders, and any member can ask.

## The stop

| Option | Why not, or why |
|---|---|
| A list of stopped jobs in the charter, and a new kind of motion | The charter would grow with each stop. Release 0.5.0 could not read such a record, and its keepers could not vote |
| A cancellation that the root key signs | The same trouble with records |
| **The owner's own cancellation, signed with the key that the operator derives** | Chosen. Keepers and records do not change at all |

The operator could always act as any member, so this adds no power. What was missing is that the owner is told. The cancellation carries a certificate that is made for it alone, whose
additions name the job and the reason under the root's signature. That certificate has expired from the start, so it opens no link. An earlier release shows a plain cancellation.
