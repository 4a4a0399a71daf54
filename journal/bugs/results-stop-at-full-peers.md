# A result was not copied past full peers

**How it showed.** A result was lost, pair after pair, while ten peers had room for it. It was on the list of 0.2.0's known bugs.

**Cause.** Repair and reading both used only the eight closest peers, whether or not those could hold it.

**Fix.** A peer says how much of a job it holds. Those that cannot hold it are passed over, as far as the 64th closest, and a gateway asks that far when the closest do not have it.

**Test.** `ResultCopiesTest.aValueGoesOnToPeersWithRoomWhenTheNextClosestHaveNone`.

**Cost.** Asking for an unknown job takes up to 64 messages.
