# `replay --with` gave wrong answers for constants and for an own collection's fields

**How it showed.** A mended last join printed a wrong answer if it began to compare with a sentinel, if it wrote to one of two equal static lists, or if it renamed the fields of a collection class.

**Found by** an independent tester (a model), against `run` of the mended job.

**Cause.** What only the root reads from a static field travels as a copy, and the mend made it a constant. Equal constants were told apart only if the job compared them, though a write tells them apart too. An own class's fields went by position.

**Fix.** The first two are refused if the mended job could tell, by a comparison or a write, also of a part. Fields go by name, as a record's do.

**Test.** `MendedRunTest`, from `SentinelThatOnlyTheRootRead` to `ReorderedFieldsOfAnOwnComparator`.

**Cost.** Copies are judged by their class, so some mends are refused that would have been right. So is any renaming of such a field.

**What failed.** A second model tester showed that `==` against a constant array still passed. It now counts (`ArraySentinelThatOnlyTheRootRead` and the next two cases).
