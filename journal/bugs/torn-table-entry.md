# With several slots, the search table gave another task's value

**How it showed.** A job of many small shared tasks gave 134 for 0 on a peer with three slots.

**Found by** a review of release 0.2.0.

**Cause.** Threads share the table without locks. Its check word was the key XORed with the value and the notes, and small values and notes cancel out, so a half-written entry could match.

**Fix.** The check word is a mixing hash of the secret key and the contents. A torn entry matches by a chance of one in 2^64.

**Test.** `TableTest` tries every mixture of words from two writes. `TornTableTest` races real steps.

**Cost.** Four multiplications for each entry that is read or written.
