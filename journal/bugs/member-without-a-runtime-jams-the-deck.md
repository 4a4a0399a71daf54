# One member without a job's runtime jammed the deck of checkers

**How it showed.** Among eight simulated peers, one announced no runtime. After 100 draws a benched peer was drawn 73 times in the next 500, as often as any other. No release had this.

**Found by** an independent model tester's reading of [the change for several runtimes](../several-runtimes.md).

**Cause.** All runtimes shared one deck. A draw passed over a card without the runtime and left it there, and each round added another. Once those were as many as the pool, the deck was never dealt again.
Every draw then fell back to the whole grid, which knows neither the bench nor the pool that keeps links open and code warm. A liar could do this, and so could any honest peer in an upgrade. Results stayed right.

**Fix.** `Decks` keeps a deck for each runtime, whose pool is drawn from the members that have it. The first idea was to discard a card that is passed over. But the cards put back after a draw for a
rare runtime would then lead the deck for all others, and liars may claim every runtime.

**Test.** `DeckTest.aMemberWithoutTheRuntimeDoesNotJamTheDeck`.

**Cost.** A peer that runs jobs of two runtimes has two pools, and so up to twice the links to checkers. A peer that is benched for one runtime can still be drawn for the other.
