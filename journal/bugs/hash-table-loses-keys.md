# A `HashMap` lost keys, and addresses decided what a key was asked

**How it showed.** Of 100 comparable clones, a map found 9 once their scores had changed. An earlier job, with an `equals` that counts its calls, had two values.

**Found by** a model testing the Java language in jobs, and by one that compared two JVMs.

**Cause.** The keys collided only in the sandbox. Their bucket became a tree, which the JDK searches by `compareTo`. An array in the same bucket could decide when.

**Fix.** [Such keys stay out of trees](../buckets.md). A clone gets its own hash code.

**Test.** `BucketsTest`, and `ClonesHaveTheirOwnHashCodes` in `language.java.txt`.

**Cost.** Comparable keys that hold arrays or hash by identity, and have one hash code, take quadratic time, as other keys always did: 8 to 11 s for 50,000, where it was under 1 s.
