# `arraycopy` missed an `ArrayStoreException`

**How it showed.** `System.arraycopy` stored a `HashSet` in a `LinkedHashSet[]`, where plain Java throws.

**Found by** a model comparing jobs with plain Java.

**Cause.** A job's `HashSet` is a linked one, and its lambdas are records. The job's own stores were checked, and arrays that the JDK returned, but not those that it was given.

**Fix.** In a job that makes such an array, each call that writes to one, or to a list that shows one, is followed by a check. A check alone would have left the element in place for a `catch` to see, so it also takes back that store and all later ones.

Arrays of two dimensions and those from `Array.newInstance` had no check at all. The oracle passed them, since it lets a job's sets be linked ones.

**Test.** `TheJdkStoresAHashSetAmongLinkedOnes` in `language.java.txt`, and `KnownDifferencesTest`.

**Cost.** Each such call copies the whole array.
