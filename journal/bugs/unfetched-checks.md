# A failed fetch was called a result that does not repeat

**How it showed.** After lost packets, `status` said that "checkers could not repeat its result", and the step ran again.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** A verdict with no vote gave no reason.

**Fix.** A verdict names the payload that was lacking, or its worker's trouble. If the host has that payload, it asks other checkers and keeps its result, and `status` says that work waits for checkers that can fetch its data.

**Test.** `UnfetchedChecksTest`, and the lie `FALSE_EXCUSES` in `LiesTest`.

**Cost.** Two more fields in a verdict.
