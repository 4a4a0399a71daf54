# A library ran its own code while a job was compiled

**How it showed.** A jar beside the sources that named a javac plugin had it run, unconfined, in the command and under `POST /v1/jobs`. Its manifest's `Class-Path` also let an upload read constants from any class file on the machine.

**Found by** a review of release 0.2.0.

**Cause.** javac was given the jars as a class path. It starts plugins from there even with `-proc:none`, and follows manifests.

**Fix.** javac sees only the class files that the job will ship, from memory (`MemoryFiles`). No jar, service file or manifest reaches it.

**Test.** `JobPackageTest.aLibraryNeitherRunsInTheCompilerNorNamesOtherClasses`.

**Cost.** A library's `Class-Path` supplies nothing at compile time. Such classes were never shipped, so those jobs could use only their constants.
