# An array and its view in one row became two arrays

**Found by** a model tester, who compared `map` with the built-in one on a real grid, and searched its peers' files for a secret.

**How it showed.** A state with `self.x = self.all[:2]` gave 0 for 2 after `self.x += 1`.

**Cause.** Each array was saved by itself.

**Fix.** An array that lies within a contiguous array of the same row is sent as a view of it. Such a row is pickled twice.

**Still open.** Views that overlap without their whole, and the arguments of a task, are still parted. Sending the whole would publish what the row leaves out. Both have tests that are expected to fail.

**Test.** "an array and its parts in one row" in `interpreter/tests/scripts.txt`.
