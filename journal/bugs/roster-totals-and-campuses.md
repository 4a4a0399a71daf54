# A roster's total got a vote, and one campus became two

**How it showed.** The row `Total,,300` became a member. `north` and `North` were two campuses, so keepers that should lie apart could share one. `128.0` machines were refused as "must be from 64 to 1024".

**Found by** a model that tried rosters as people save them.

**Cause.** Every row was a person, and a campus was its exact text.

**Fix.** A row with a word for a total is left out and named. A last row with no campus whose machines are the sum of the others is refused, in any language. `Cooperative` signs each campus in the spelling that it first had, whichever command invites.

**Test.** `RosterTest.aRowOfTotalsIsNobody` and `aCampusIsOneHoweverItIsSpelt`.

**Left.** A total under an unknown word, in a roster with no machines, looks like any name.
