# `map` published the columns that a view left out

**Found by** a model tester, who compared `map` with the built-in one on a real grid, and searched its peers' files for a secret.

**How it showed.** `patients[["age", "dose"]]`, as a global or in `inputs`, put the patients' names on other members' machines.

**Cause.** NumPy makes such a view by treating the other columns as padding, and `numpy.save` writes padding as it is.

**Fix.** The data of an array with columns is written by copying each column into zeros. Record arrays and masked tables go the same way. That also mends record arrays from NumPy 2, which were refused: the client took their class for the user's, since `numpy.rec` had not been imported, and the grid lacks that module.

**Test.** "columns that a view of a table leaves out" in `interpreter/tests/scripts.txt`.
