# A project as an editor saves it was busy for ever, or a bug in Quarry

**How it showed.** A folder with `module-info.java`, or a root whose `work()` threw an `Error`, was "a bug in Quarry" in the command and "busy" at every try over HTTP. A jar with `Class-Path: .` was refused.

**Found by** an independent tester (a model), on real processes.

**Cause.** Only one kind of exception from javac, and no `Error` from a job, became a refusal. The peer takes any death of its compiler for passing trouble.

**Fix.** `module-info.java` and the jar's own folder are ignored. Whatever else javac or the root's code throws is a refusal, unless it is the machine's fault.

**Test.** `JobPackageTest.whatAnEditorAddsToAProjectDoesNoHarm` and `anErrorFromTheRootsOwnCodeIsARefusal`.

**Cost.** None.
