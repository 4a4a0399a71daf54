# A root's public constructor was ignored if the record had as many components

**How it showed.** `record Job(double[][] m)` with `public Job(int n)` ran on the matrix `[[8.0]]` when given 8. With a component that no word can give, the job was refused with the advice to add the constructor that it had.

**Found by** an independent tester (a model), on real processes.

**Cause.** The first constructor of that length was called, whatever its types. Nested arrays were split at the same commas twice.

**Fix.** The words go to the first constructor that they fit: the record's own, then those with the fewest strings. No word gives a nested array or list.

**Test.** `JobPackageTest.theWordsGoToAConstructorThatTheyFit`.

**Cost.** A root that took a nested array from a word needs a constructor that takes a flat one.

**Later.** `5` went to `Job(double)` though there was a `Job(int)`. Among constructors that differ only in their kinds of number, a word now chooses as its literal would (`Overloads`; `JobPackageTest.aNumberPicksTheConstructorThatItsLiteralWould`). To reach the `double`, write `5.0`.
