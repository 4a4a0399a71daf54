# One liar could hide a shared bug's voters

**How it showed.** A host could strip the list of voters from its fact, so that the roll call missed two faulty machines. It could also pad the list to have a job redone, or mark a false fact as screened.
A peer that passed a specimen on could lower its fuel, so that no run of it reached an answer.

**Found by** models reviewing the defences against shared bugs.

**Cause.** No signature covered any of these.

**Fix.** An item now carries the lists of its facts. Each voter derives the new list, and signs its digest with whether it is screened itself. `Certified.verify` wants f + 1 such votes.
In an outbreak, a peer neither asks nor checks until it has passed, and a host asks again if votes came before the news. A specimen's run is bounded by time alone. A roll call's bound comes from the root's holder, so a voter allows at least twice its own longest item.

The digest is the first sibling on the vote's Merkle path. So no message changes, and keepers, homes and clients of 0.4.0 verify the votes as before.
A new field in the basis would have made them refuse every specimen. A signature by the host alone would let a liar add its own vote to a false fact, and then mark it.

**Still open.** Jobs of a 0.4.0 runtime, and those at f = 0, have unsigned notes. So is `contested`, which adds a second to a wait for notices that both parties send anyway.
[Decoys](hidden-specimens.md) were mended later.

**Test.** `SourcesTest.aHostCannotHideTheVotersBelowIt` and `norMarkAFactAsScreenedAlone`. `OutbreakTest.aLoneLiarWhoPadsItsListsOfVotersGetsNothingDoneAgain` and `aSpecimenWhoseFuelWasLoweredOnItsWayStillShowsTheBug`.

**Cost.** 32 bytes for each vote, and 45 for each voter below an item's input: at most 11.5 KB for an input.
