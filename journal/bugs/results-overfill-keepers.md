# One researcher's results filled the keepers

**How it showed.** Fifteen jobs were saved before any ended. Their results took all the room, and everyone else was told "busy" for the retention. It was on the list of 0.2.0's known bugs.

**Cause.** The share was checked only at submission.

**Fix.** It is checked for each value, with those on their way in. A job beyond its researcher's share moves to peers with room, or waits and says why.
That alone left the waiting values in every peer's cache, held by their roots, so that other tasks found no room. A keeper now lets such a root go, and runs it again when there is room.

**Test.** `RoomTest.jobsThatWereSavedTogetherFillOnlyTheirResearchersShare`.

**Cost.** Such a job waits even if the other half of the room is free, and may have to make its value again.
