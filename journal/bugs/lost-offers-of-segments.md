# One lost message made a save of 9 MiB take 15 s

**How it showed.** [The promise check](../promise-check-0.5.md) saw answers after 15 to 19 s. The two whose records were read had 9 MiB of inputs: one met a split, and the other two liars who garbled their messages.

**Found by** a model running the promise check. The simulator then gave 11 to 27 s for a second's loss of offers or answers, a keeper that ignores its offer, or a split of 3 s.

**Cause.** A gateway offered each segment to one keeper, and tried again only after 15 s. The client counted that wait as the time to carry the inputs.

**Fix.** The gateway asks the keepers twice a second how far they are. After a second with no new chunk it repeats its offers, and tries another keeper. It reports a segment as half placed once one keeper has it, so the client can leave a stalled gateway after 3 s, not 5.

If two keepers were cut off, the client left a gateway that had six receipts just before their heirs were seated, and could end with "no answer". It now goes on asking that gateway too. Such a save takes up to 11 s, of which finding the keepers lost takes six.

**Test.** `PromptUploadTest`. `InputSharesTest.itDoesOnOtherSeedsToo` now passes too.

**Cost.** Ten small questions a second for each segment under way. A gateway may send a segment b + 1 times.

**What stays.** A split that lasts can still make the answer late, or "no answer". It [cannot be "busy"](../busy-after-signing.md).

The liar line of the promise check has not passed since. Three runs shared 32 cores with other tests, at loads of 35 to 190. Seed 32404 had one late answer, of 12.2 s, and in a second run two, of 10.8 and 16.0 s.
Seed 19932 had about 16, of up to 45 s. The last two runs were stopped before their verdicts, and none of these answers was traced.
