# The page showed a part's map in another order

**How it showed.** A ranking with the keys 30, 2 and 10 was shown as 2, 10 and 30.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** JavaScript sorts an object's keys if they are whole numbers.

**Fix.** Such keys get a prefix while they are in an object.

**Test.** `PageTest.aPartsMapKeepsItsOrder`.

**Cost.** Two more passes over the text.
