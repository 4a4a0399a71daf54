# A long false item that claimed to be quick was run by the whole grid

**How it showed.** A liar asked one peer to check a step of half an hour, and claimed a microsecond. That peer's panel ended after a minute with no proof. With a proof, the liar could have every peer run the item as a specimen.

**Found by** a model, while reading who else believes a claim after [endless checks](endless-checks.md).

**Cause.** A panel's patience went by the liar's claim, so it called in one member after another until none was left. A specimen's limit of a minute was also only on the claim.

**Fix.** A checker gives its panel the time that a long item took it. A peer gives a specimen up once it has run for two minutes, and rests for that time as for any other.

**Test.** `aLongLieThatClaimsToBeQuickTakesOnePanel` and `aLongSpecimenThatClaimsToBeQuickIsGivenUp` in `EndlessChecksTest`. Both fail without the fix.

**Cost.** A machine that needs over two minutes for a specimen is not caught by it.
The cache of a checker's last eight long answers now has a class of its own, which `ForgettingTest` lists among the caches of fixed size.
