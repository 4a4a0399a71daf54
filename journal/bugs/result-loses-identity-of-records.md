# A result has lost the identity of its records

**How it showed.** `cities.get(i) == depot` was never true in the reader. The depot had passed through a task of the first job, which compared no records.

**Found by** a model testing the clients.

**Cause.** A job that cannot tell equal records apart hands them over as plain copies, and cannot know that a later one will ask.

**Fix.** The reader refuses a result that holds two equal records of a class which its own code compares by `==`, or of any class if it makes an `IdentityHashMap`. Keeping all identities would slow every small task, and a result does not say whether they were kept.

**Test.** `EarlierResultTest.aRecordThatMayBeACopyIsRefusedIfTheReaderAsks`.

**Cost.** Records that really were two are refused as well.
