# A sweep took its own files for inputs

**How it showed.** With the output in an `--input` folder, counts were one too high, and the same command could not go on after Ctrl-C.

**Found by** a model testing the clients, on real processes.

**Cause.** The folder was listed after the `.sweep` folder had been made in it.

**Fix.** The output and its `.sweep` folder are left out. An output that would overwrite another file among the code or inputs is refused.

**Test.** `SweepTest.itsOwnFilesAreNoInputsAndItOverwritesNoInput`.

**Cost.** None.
