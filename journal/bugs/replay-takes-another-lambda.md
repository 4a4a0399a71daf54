# `replay --with` ran the wrong lambda

**How it showed.** A mend that also turned an `if` round printed the other branch's value, with status 0. In a jar built without `-g`, `a - b` mended to `-b + a` swapped the two.

**Found by** an independent tester (a model), on real processes.

**Cause.** Lambdas of one method paired off in order, and captures with no names by position.

**Fix.** A lambda is taken only if its place and its code agree, and captures with no names are refused.

**Test.** `MendedRunTest.aLambdaThatChangesPlacesWithALikeOneIsNotTakenForIt` and `capturesWithNoNamesAreNotMatchedByPosition`. The case of an added lambda in `anEditThatTheTaskCannotFollowIsNamed` now mends the failed one too, since an unedited one is found.

**Cost.** A mend of two like lambdas at once, or of one while another is added or moved, is refused with what to do.

**What failed.** The first text of a lambda's code left out its cases and targets, and a second tester got another lambda that differed only in those (`lambdasThatDifferOnlyInTheirCasesAreToldApart`).
Following a lambda by its code alone also went wrong, where one's mended code was another's old code. So did taking the one in its place, where it had moved to a new method; that is refused now.
A third tester put a new stage in the failed lambda's place, renumbered an anonymous class, and changed a method reference's receiver. So an edited lambda must keep its parameters' names,
local classes are matched like lambdas, and a receiver goes by its name (`aMendGivesTheAnswerOrIsRefused`).
That tester also found the last of three nested stages refused, since an edit of it changes those around it. Their parameters' names now tell them apart.
