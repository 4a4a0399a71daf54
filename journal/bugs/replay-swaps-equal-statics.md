# `replay --with` swapped equal static objects

**How it showed.** The fix gave a static name to another of four equal nodes, and the replay printed a wrong answer. A static graph with a cycle through lists was refused though unedited.

**Found by** a model testing the clients.

**Cause.** Equal constants were matched by the order in which the fields reach them, which the edit had changed. On a cycle, a constant's decoded contents differ from the constant.

**Fix.** Equal constants match only if every field that leads to them holds them in the same places, beside the same other data (`StaticPlaces`). Contents that match nothing are compared as the old job had them.

**Test.** `MendedRunTest`, cases `AnotherEqualNodeIsNamed` and `GraphWithACycleThroughLists`.

**Cost.** Such an edit is refused.
