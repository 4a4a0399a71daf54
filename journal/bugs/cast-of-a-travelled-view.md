# A travelled view could be cast to `ArrayList`

**How it showed.** `(ArrayList<Integer>) part` succeeded for a `subList` that had travelled, where plain Java throws. And a job that passed a view failed if it called `getClass` on any `Object` anywhere, which 0.2.0 had run. Both were known issues.

**Found by** a developer (a model), with programs aimed at the rules for views.

**Cause.** The encoder judged from the whole job's code whether anything could tell a view from its copy. It had to leave casts out, since the compiler's own look the same.

**Fix.** The copy now carries the numbers of the casts and tests that would show it (`Tag.STAND_IN`), and each of those looks at its operand as it runs (`StandIns`). Only a task that really asks fails, at that line.

**Test.** `TravelTest.aViewThatHasTravelledIsNoArrayList`, and `lending.java.txt` from `CastOfAView` to `CastsBesideAView`.

**Cost.** A lookup at each of the author's casts to a class of collection, once such a copy has arrived. An empty read-only copy is one of the JDK's shared objects and can carry nothing, so the old rule stays for it.
