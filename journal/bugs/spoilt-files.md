# A failed export emptied the file that was there

**How it showed.** `result --export` and `-o` opened their file first, so a value that could not be written destroyed the old one. An unsettled submission's ticket was written in the same way.

**Cause.** The files were written in place.

**Fix.** `WholeFiles` writes a draft beside the file, syncs it and renames it. Permissions and links are kept. Pipes and devices are written directly.

**What failed.** An independent tester (a model) found that the first fix replaced a script's log that was named as `/dev/stdout`, and a link to a file that did not exist yet. Both are now written in place (`WholeFilesTest`).

**Test.** `OutputTest.aFileIsReplacedWholeOrNotAtAll`.

**Cost.** The file's folder must be writable, and must have room for both versions.
