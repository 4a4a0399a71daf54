# A value that is lost before its sync hangs its job

**How it showed.** On a grid of one, a disk fault of 4 s left a job at "its keepers have yet to agree" until the peer restarted. 0.4.0 does the same.

**Found by** a model testing the core's fixes, on real processes.

**Cause.** The keeper's root had finished when the only copy of its value was found damaged. `PendingOutcomes` fetches it for ever, and nothing runs the root again.

**Fix.** A finished `KeptRoot` looks every 5 s whether its value is still here. If not, it fetches it, or else lends the root again. The new value may be cut into other payloads, so `PendingOutcomes` tries a keeper's later outcome in turn with the one that it cannot fetch.

**Test.** `LostValueTest`.

**Cost.** The lost work is done again. Damage after the end, to a result's only copy, still loses it.
