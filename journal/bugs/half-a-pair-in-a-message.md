# Half a surrogate pair in an exception's message became `?`

**How it showed.** It showed in `Attempt.error()` and in a job's error.

**Found by** a model testing the clients, on real processes.

**Cause.** A message is a protobuf string, which cannot hold it.

**Fix.** It is escaped, as in all output.

**Test.** `AttemptTest`.

**Cost.** The text is five characters longer than plain Java's.
