# Objects and results arrived with other contents

**Found by** three model testers.

**How it showed.** A subclass of `float` went through its constructor twice, and one of `ndarray` lost its attribute. An exception lost its cause, and `np.nan` its identity.
A `Counter` came back as a dictionary, a `np.matrix` as an array, and two enums' members as one key. A stage read Java's `0.1f` as 0.1, and failed on an integer of 5,000 digits.
`Inputs.bytes` was big-endian for a `.npy` file under another name. `strftime`, `frexp` and `svd` differed from Linux's.

**Cause.** Pickle calls constructors and drops what they do not set. Results were converted by their base classes. The rest were one missing case each.

**Fix.** `_copies.py` rebuilds an object from its base's contents and its attributes, everywhere. A result's type is matched exactly, or refused. The client marks a `.npy` file by its first bytes, whatever its name. A first fix had `Inputs.bytes` look at them, which fetched a chunk more for each file, as `ProcessWorkersTest` showed.

**Cost.** A result of another subclass of a built-in type fails, and says what to return.

**Tests.** "objects arrive with their contents", "results come back as themselves" and "the library as on Linux" in `scripts.txt`, `test_arguments_and_exceptions_arrive_as_they_are`, and `JobInputsTest.anNpyFileHasItsByteOrderUnderAnyName`.
