# A result that was read as a file gave its encoding

**How it showed.** `Inputs.lines` of the result `"10\n20"` gave three lines, with a tag and a number in the first.

**Found by** a model testing the clients.

**Cause.** Only `Inputs.result` asked whether an input is a result.

**Fix.** The other calls fail, and say what to use.

**Test.** `EarlierResultTest.aResultIsNotReadAsAFile`.

**Cost.** C, C++ and Rust get an earlier result only as a file that the researcher saved.
