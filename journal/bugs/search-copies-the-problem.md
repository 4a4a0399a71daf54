# A search gave a wrong optimum when a node held one of the problem's objects

**How it showed.** A travelling salesman with `record City(String name, double[] xy)` and `if (!tour.contains(city))` gave the tour A, A, A at a cost of 0. A game whose positions held the game's players got a wrong score. What a search, a shared task or a checked task gave back was a copy, so `indexOf` gave -1 and a write through it was lost. An independent tester, a model, found these. While fixing them it turned out that a node's static array was copied too, and that a shared task's own subtasks lost the identity of its arrays.

**Cause.** Nodes were copied apart from the problem. These three kinds of task are known by their contents, so their bytes had none of the labels that keep an object one object.

**Fix.**

- A node holds the problem's objects by number (`Problem`). Only objects that cannot change have one, so a forged number cannot carry state from one call to the next.
- The answer's path is made again from the start with no copies between the calls, and is used if it encodes as the searched nodes did.
- The objects that the caller shares are numbered from 0 in the task and its value (`Loan`), so equal tasks still meet. A task before it and a continuation after it translate (`Lending`). Tasks whose declared types cannot give an object back skip both (`Returns`).
- A check cannot vouch for identity, so there is no plain value to give. A part of the value that is like a lent object is tied to it, as a view is, and the task fails if the job may compare such objects, or may compare a part with a constant that it is like (`CheckedValue`).

**Test.** The cases of `SharedObjectsTest` in `lending.java.txt`, each inline, cut and decoded.

**Cost.** A search, and a shared or checked task that may give an object back, is unpacked and packed once more and takes two levels of depth. The calls on the answer's path run once more, unless nodes hold only numbers. A search that does nothing but clone an array as long as its problem's rows took 19 s of CPU for 15, in single runs on a busy machine. A call that writes to the problem's array through its node now fails, where it changed a copy. A checked task that gives back a copy of its input is taken for one that may give back the input.

**What failed.** Labels in every node would have taken the usual node off its quick path, and made equal positions differ. A call that leaves its node changed still changes a copy, as the manual says, and the answer's nodes then share only the problem's objects.
