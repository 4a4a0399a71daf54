# A listing repeated or skipped files, and lacked `.` and `..`

**Found by** two model testers.

**Seen.** A program that wrote a file for each that it listed counted 428 of 300. One that removed them missed half. A loop over `scandir` from index 2 lost two files.

**Cause.** An entry's position in the sorted names was its cookie, so each change shifted the later ones.

**Fix.** A descriptor keeps the names that it had when its listing began, with the two dots. See [one file system](../one-file-system.md).

**Test.** `descriptors.c` in `GeneratedCallsTest`.
