# A member with no room stopped `quarry leave`

**How it showed.** A model tester had eight keepers of a running job, and a ninth member whose disk was used up. A keeper could not leave until the ninth was switched off.

**Cause.** An invited peer that could not store the job said nothing, so the keeper took it for an heir that was still copying.

**Fix.** It tells the committee. If all possible heirs have said so, the keeper goes as it would with none: only if more than a quorum stay.

**Test.** `BequestTest.membersWithoutRoomAreNoHeirs`.
