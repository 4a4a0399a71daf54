# Some objects of a marked initialiser left their task unnoticed

**Found by** a model tester, against plain Java.

**How it showed.** A marked `BigInteger` served as a sentinel, and `==` in a continuation never found it. A `Random` in a marked `new HashMap<>() {{ ... }}` gave every task the same number.

**Cause.** Strings and big numbers counted as the same in each task, though each task makes its own. The walk over a marked field took only the fields of a job's object, and not what it holds as a JDK collection.

**Fix.** Strings and big numbers may leave only in a job that compares no objects. The walk also enters the JDK's part of a job's collection, a wrapper around one, and the functions that the JDK puts together, as freezing does.

**Tests.** `KnownDifferencesTest.aMarkedSentinelIsComparedInAnotherTask`, `anObjectLeavesAMarkedSubclassOfACollection` and `GeneratorsTest`.
