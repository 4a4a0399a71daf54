# One definition of a scenario, and one command for the figures

**Problem.** Fifteen names meant one experiment in the simulator and another in the lab, and the two had drifted. The lab's `overload`
never drew a busy reply (0 of 132 jobs, against 413 of 1,000), and its `partition` never cut the grid in half. The simulator's had no old disks.

| Option | Result |
|---|---|
| Every scenario is a script that both play | A script is played on one thread with whole peers, so `storm` on 30,000 would be lost. It cannot pick a victim by its role or run a twin, and its jobs are trees, where the sweep of lies needs every shape |
| Rename the simulator's forms | The names would be unique and nothing would be shared. Documented commands would change their meaning |
| Merge what a script can hold, and share the rates of the rest | chosen |

`partition`, `sleepers` and `overload` are now scripts alone, with the harder parts of both forms, so their figures do not compare with
earlier ones. A first merged `overload` of 600 jobs on 16 peers still drew no busy reply: each keeper had only half of them, and the limit is 256.
`campus`, `night`, `liars`, `bloc`, `bloc-too-large`, `agreeing`, `orphans`, `pairs`, `stragglers`, `storm`, `needle` and `burst` keep a
simulated form of their own. `lab predict` plays the lab's form.

## Figures

A table of rows says what to run and which keys of the report to show. The reports are kept whole, so a cell can be reworded without a new
run. A row that failed or was not run says so in the table, so that a rerun of a few rows cannot hide the others. The jobs that carry
data were inputs from outside the repository, and `benchmarks/Carry.java` now stands for them.

## The checks, side by side

With eight cores or more, three modules run at once in several JVMs each, beside the Python and launcher tests. Modules still wait for those that
they depend on. Testing each by itself would be quicker, but needs installed jars. The whole run takes 58 minutes of CPU on many cores. On two
busy cores it took about 27 minutes in two parts, and found a test that an ordered cut's time limit could fail.

To find tests that pass by luck, we added a constant to every world's seed and ran the simulator's tests, three times. Of 505, 3 to 7 failed each
time, most of them bounds on shares, rework and windows. One more, on long steps, fails for 15 of 160 seeds.
