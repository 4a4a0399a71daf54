# A linked job folder ran its C, not its Java

**How it showed.** A folder with both was a Java job by its own name, and a C job through a symbolic link.

**Found by** a model testing the clients, by reading.

**Cause.** The search for Java sources did not enter the link.

**Fix.** It starts from the real path.

**Test.** `JobsTest.aLinkedFolderWithJavaAndCIsAJavaJob`.

**Cost.** None.
