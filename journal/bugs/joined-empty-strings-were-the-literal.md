# Two empty strings, joined, were the literal `""`

**Found by** a model tester, against plain Java.

**How it showed.** `(x + y) == ""` was true in a job, and false in plain Java.

**Cause.** The sandbox joins strings with a builder, whose empty text is the literal.

**Fix.** It makes a new string from the builder, which costs a little more fuel.

**Test.** `KnownDifferencesTest.twoEmptyStringsAreJoined`.
