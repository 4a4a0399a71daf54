# A job ran once, and then failed to load

The mixed grid runs each job with `quarry run` and then submits it. The second command ended with `NoClassDefFoundError: FreezableAbstractMap$SimpleEntry`.
It had nothing to do with platforms: two `quarry run`s of a job with a subclass of `ArrayList` show the same.

Rewritten classes name the freezable subclasses of the JDK's collections, which were generated only as a side effect of rewriting. A command that took its
classes from the cache never made them. The cache's tests missed it since they filled and read it in one JVM. Workers have no such cache.

The job's class loader now generates such a class when asked for it by name. No other generated class is named by rewritten code.
The test is `RewriteCacheTest.keptClassesLoadInAJvmThatHasRewrittenNothing`.
