# A shutdown can lose checked links of a chain that has only one checker (open)

**Who found it.** A model tester, in the simulator.

**How it showed.** Two of ten peers have cores, and run a chain of 120 steps of a second. Both shut down at 70%. Under 10 s should run again. The value was always right.

| Build | Seeds that ran 10 s or more again | The most |
|---|---|---|
| `597da343` | 8 of 48 | 16 s |
| `03330083`, where 21 seeds [stand still](kept-step-has-no-children.md) before the shutdown, which lets the checker catch up | 22 of 48 | 16 s |
| With that mended | 11 of 12 | 18 s |
| And with quiet roots renewed as often as before | 2 of 8 | 16 s |

**Cause.** On a grid of eight or more, a host gets half of a checker's time or less after a first burst, even if the checker is idle. So a lone checker falls behind, and refuses some batches.
Each batch looks for a checker by itself, so later links can be certified before a refused one. A checkpoint ends at the first link that is not certified, and all after it runs again.
The two peers also take the root over from each other, and the cost depends on when they do.

**What was changed.** Keepers renew a quiet root seldom only on a grid of over 64 peers, so small grids are as they were. Why seldom renewals move the hand-overs was not traced, and a large grid still has them.
The test of seldom renewals now has 80 peers in place of 16, with the same bounds.

**What failed.** Giving idle cores beyond the ration, as on a grid of under eight, left 2 seeds of 8 over the bound, with up to 30 s.
Having a chain's oldest link checked first should close the gaps, and was not tried.

**Test.** `LostStatesTest.andDoSoOnEverySeed` is marked as expected to fail. `peersThatShutDownPassTheStateOn` has its bound of 10 s again, on its two seeds.
For a while that bound was "no checked step is lost", which allowed any number of unchecked ones, and hid that the cost had risen.
