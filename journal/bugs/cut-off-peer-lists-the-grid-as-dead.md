# A peer that was cut off listed most of the grid as dead for good

**How it showed.** One of 100 peers was cut off until it had buried all the others, and 40 joined meanwhile. Half an hour after its
return it listed only itself and the 40.

**Found by** a review of release 0.2.0.

**Cause.** Its verdicts had one signature. Peers in a grid of over 128 ignore such a verdict on themselves, so that one liar cannot make
them all announce again. The holder was meant to drop it once its own list was large, but the verdicts themselves kept that list small.

**Fix.** When another list shows a peer alive under a verdict of fewer than three members, the holder pings it, and drops the verdict if it
answers. That rests on no list's size and on nobody's word. The count is against three and not against the holder's quorum, which is 1
while it lists only two members: so a grid that grows from 128 to 129 is covered too.

**Test.** `GrownWhileAwayTest`.

**Cost.** In a small grid, a few more pings while a verdict of one or two members spreads.
