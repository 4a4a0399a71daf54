# A result's static object became its neighbour

**How it showed.** The reader had one more field, `DEPOT = NODES.get(0)`, and each node of the result turned into the next.

**Found by** a model testing the clients.

**Cause.** A constant's name is its field and its count there. The new field took one object, and the other counts shifted.

**Fix.** The name includes how many objects the field has. A static object with no namesake is refused if the reader has one just like it.

**Test.** `EarlierResultTest.aFurtherFieldOfTheReadersTurnsNoConstantIntoAnother`.

**Cost.** A reader that renames or extends such a table is refused.
