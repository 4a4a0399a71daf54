# Small differences from plain Java

**How it showed.** A record's `equals` began with its first component and overflowed on a chain, and `A$B` printed as `B`. `IdentityHashMap.clone` threw. A `ConcurrentHashMap` hid a changed key and called a subclass's `put`. A pattern switch initialised an enum. A `HashMap`'s keys were a `SequencedSet`. A string that spelt a replaced class changed. An array took a lambda as a record. A NaN from bytes lost its payload in silence.

**Found by** models that compared jobs with plain Java.

**Cause.** Each rewriting or stand-in kept less of the JDK's behaviour than a job can see.

**Fix.** Each now equals plain Java, but for the NaN, which fails at its line.

**What is left** is open in Java, and listed in [the manual's table](../../docs/sandbox.md).

**Test.** `language.java.txt`. `KnownDifferencesTest`.

**Cost.** A job that makes an array of `Record` or of a linked or sequenced type checks each store of a reference.
