# A value that is lost before its sync hangs its job (open)

**How it showed.** On a grid of one, a disk fault of 4 s left a job at "its keepers have yet to agree" until the peer restarted. 0.4.0 does the same.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** The keeper's root had finished when the only copy of its value was found damaged. `PendingOutcomes` fetches it for ever, and nothing runs the root again.

**Fix.** Not applied: a finished `KeptRoot` looks every 5 s whether its value is still here, and else lends the root again. That ended both simulated jobs that hung. In a third the job ended without its value, with or without the change. The damage may have come after the sync there, which is untraced.

**Test.** None yet.
