# A full disk made a valid job "refused", and bad jobs gave 500

**How it showed.** A peer that could not unpack an upload answered 422. Deeply nested code, or a bad escape in a jar's `Class-Path`, gave 500.

**Found by** a review of release 0.2.0.

**Cause.** The compiler's process had one way to say no, and died of whatever it did not expect.

**Fix.** It reports its machine's trouble apart, as "busy". So is a process that was killed, or whose minute passed with under 30 s of CPU. A crash of javac and a bad `Class-Path` are refusals with their cause.

**Test.** `ApiTest.aDiskThatTakesNoUploadMakesThePeerBusyAndRefusesNoJob`, `JobPackageTest.codeThatCrashesTheCompilerOrNamesNoFileIsRefused`.

**Cost.** None.
