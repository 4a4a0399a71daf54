# Python's `[""]` arrived as `[]`

**How it showed.** A list argument with one empty string reached the job as an empty list.

**Found by** a review of release 0.2.0.

**Cause.** A list travels as its items joined by commas.

**Fix.** An empty item is refused with the reason, as one with a comma is.

**Test.** `test_refusals_name_their_cause`.

**Cost.** Such lists must go in `inputs`.
