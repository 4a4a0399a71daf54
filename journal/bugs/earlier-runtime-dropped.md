# A patch of the JDK, or an upgrade by hand, stranded running jobs

**How it showed.** After `bin/java` got a new date, or after `service install` from a new archive, no peer had the earlier runtime. Its jobs waited for ever.

**Found by** a model testing upgrades, on real processes.

**Cause.** A kept worker needed the same size and date of both Java and its jar, and `service install` replaced that jar.

**Fix.** A worker whose Java has changed runs on the peer's, if that is the same feature release. The jar is also known by its hash, and `service install` and `remove` first copy it into `releases/`.

**Test.** `UpdateTest.anEarlierWorkerOutlastsAPatchOfItsJdkANewServiceAndARestoreWithNoDates`.

**Cost.** Up to two more jars on disk. Moving or deleting the folder with the earlier jar still drops its runtime, as does the earlier release's own `service remove`.
