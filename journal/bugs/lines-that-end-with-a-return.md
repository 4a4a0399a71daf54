# Ranges of a file with bare carriage returns had the wrong lines

**How it showed.** The first range had all lines, and the others none.

**Found by** a model testing the clients.

**Cause.** The search for a range's ends knew only line feeds, while the text was split at carriage returns too.

**Fix.** Both know all three line ends.

**Test.** `JobInputsTest.aLineMayEndWithABareCarriageReturn`.

**Cost.** None.
