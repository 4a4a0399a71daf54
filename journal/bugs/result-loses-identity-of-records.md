# A result has lost the identity of its records (open)

**How it showed.** `cities.get(i) == depot` was never true in the reader. The depot had passed through a task of the first job, which compared no records.

**Found by** a model testing the clients.

**Cause.** A job that cannot tell equal records apart hands them over as plain copies, and cannot know that a later one will ask.

**Fix.** None yet. Keeping all identities would slow every small task. A refusal needs the result to say whether they were kept, and stored results do not.

**Test.** `EarlierResultTest.aRecordIsStillItselfIfOnlyTheReaderAsks` is expected to fail.

**Cost.** None.
