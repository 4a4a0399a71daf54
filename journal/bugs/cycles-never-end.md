# Cycles among shared tasks could keep a job from ending

**How it showed.** A ring of 1,500 states that was longer than one step ran 289,000 tasks with no end. 1,100 small mazes had no end, though 900 took 6 s.

**Found by** a review of release 0.2.0.

**Cause.** A cycle was seen only if it fitted in one step's stack, and only rounds could solve it. Rounds gave up at a size that counted finished tasks, and the plain recursion then took exponential time.

**Fix.** One solver, `Fixpoint`, solves a cycle within the step that meets it. A worker remembers which shared tasks it has cut, and leaves them whole for longer each time, so a long cycle comes to fit in one step.

**Test.** `SlowCycle` and `ManyMazes` in `SearchEndsTest`, and the cyclic kinds of `SearchTest`, now with liars. On 8 peer processes the first reproductions end rightly in 13 and 2 s.

**Cost.** A cycle is solved on one core.
