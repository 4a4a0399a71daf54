# Roles follow capacity

**Problem.** Homes and boards were the steady peers, however few. And a steady volunteer stopped being one at nine tenths of its daily cap. In a full fleet these roles cost it about 120 KB/s,
which is twice the default cap. So, by arithmetic, all would drop out within hours, each one sooner for the last, and a dozen always-on machines would be left with the whole grid. No simulated run is long enough to show it.

| Option | Verdict |
|---|---|
| Each peer announces a weight from its present pace | The pace of the first minute, when code spreads, is about eight times the later one. All weights would fall at once, and homes would move when that hurts most |
| Every peer with an address serves all the time | The list is four times as long, a segment has four peers, and a crew needs four times the links |
| Homes among the job's crew, laptops too | The most capacity. Writer and reader would have to agree on who is awake |
| **A fixed share serves, and takes turns by the traffic that each has left** | Chosen. What is left only falls during a day, so nothing swings, and a peer announces a few changes a day |

Only the last was built. A peer is excused only once nine tenths of the places are filled, so no one's load grows by more than a ninth. The [rules](../docs/protocol/members.md#duties) are in the manual.
A deputy gains nothing that a liar does not gain by calling itself steady, and keeps no jobs for it.

## What it does

`DutyRotaTest` has 600 peers. With three steady ones, 25 to 50 are on duty within 40 s, and none is a home of a third of the tasks, where each had been a home of all.
When all 30 steady peers run short together, over two thirds are relieved in four minutes, and at no time do under 20 serve.

Under load, with the thresholds moved so that a peer was spent after 60 MB, a fleet of 600 made about 60 changes of duty in 150 s. Its goodput while full was 0.47, with nothing wrong, lost or late.

**It adds no capacity that is not there.** A fifth of the fleet can be dialled, and at 3,000 MB each that is about what the roles need in a full day, before their own work. `capped_peers` extends a pace of minutes to a day, so it does not show the turns.
A peer at nine tenths of its cap still drops out, relieved or not.

## What went wrong

The first version had a cascade of its own, which the test for it found. The grid's size is estimated from the registrars' mean load and their number. Registrars that were excused together made the grid look smaller,
so fewer seemed needed, and more were excused. Excuses now go by the largest recent estimate.
