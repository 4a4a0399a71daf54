# After a crash, three keepers lent the root at once

**How it showed.** When its holder crashed, a tiled graph took up to 2.98 runs a step, where `GraphsTest` allows 2.3. Eight of twelve seeds missed that limit. No answer was wrong.

**Found by** running that test on other seeds.

**Cause.** Keepers take turns by the clock. In a full grid every turn has come before a core is free, so when several cores came free, several keepers lent the root within 2 ms. With that forced, five to seven of eight did.

**Fix.** A later keeper's turn is counted again from when it finds a free core (`LendingTurn`). A holder that is still reading the homes sends no ledger, and gives way. Of two that ask each other, the lower key stays.

**Test.** `OneHolderTest.oneKeeperLendsARootThatAllHaveOnOfferWhenCoresComeBack` fails on each of eight seeds without the turns. The tiled graph now runs on five seeds.

**Cost.** If the first keeper does not lend a root, the next waits a further quarter of a second, and turns one thief away.

**What failed.** Having the reader ignore a holder's empty ledger made it worse: 2.90 and 3.05 runs, for 2.73 and 2.98.

The rest of that test's excess was probably a ledger that reached its 2 MiB before any shortcut. It had gone before the turns were added: twelve seeds took 2.02 to 2.14 runs.
