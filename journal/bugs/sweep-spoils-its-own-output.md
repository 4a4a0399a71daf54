# A sweep misread and emptied its own output

**How it showed.** The cell `-ve` came back from an output as `'-ve`, and the job got that. A second run emptied a finished output at once. A sweep whose rows all failed exited with 0.

**Found by** a model that recreated other projects' bug reports on real processes.

**Cause.** The apostrophe that guards against formulas was never taken off, and could not be: `'-ve` was written for both texts. The output was opened with truncation.

**Fix.** Text with apostrophes before a sign gets one more, so the guard can be undone. A table with `value` and `error`, and no row that fills both, is an output. In any other table such a cell is refused, with an option for each reading. Numbers that were read are written with a point. New rows go to a file in the sweep's folder until they are whole, and failed rows give status 1.

Reading the code showed one more: rows that were read early stayed in the output even if a proven lie had the job done again. The output is now written from the result at the end. That fetches the early values twice, and no test forces such a redo.

**Test.** `SweepTest.anOutputIsReadAsTheTableThatMadeIt` and `anEarlierOutputStaysUntilTheNewOneIsWhole`.
