# A job's own jar hid its newer library

**How it showed.** A job was built into its own folder, and a library there was replaced. Every later build and submission ran the old library.

**Found by** a model testing the clients.

**Cause.** Each jar in the folder is a library, the first by name wins, and a built jar holds all library classes.

**Fix.** A jar that Quarry built, or whose main class has a source in the folder, comes last. It is not left out, since it may be a fat jar that alone has some library.

**Test.** `JobPackageTest.anEarlierBuildInTheFolderHidesNoNewerLibrary`.

**Cost.** None.
