# A new job's input took a folder past `disk_mb`

**How it showed.** With a limit of 100 MB, eight keepers held 46 MB of results and then saved a job with 85 MB of input. It failed, so the input stayed.

**Found by** an independent tester (a model), on real processes.

**Cause.** Values yield to the database, but kept ones cannot, and the database minds only its own size. A keeper offered a seat without knowing the job's size.

**Fix.** The client names the size when it asks for seats. A keeper whose results leave no room for it says busy, before anything is signed.

**Test.** `RoomTest.aJobWhoseInputFitsOnlyWithoutTheResultsIsNotSigned`.

**Cost.** An input that a keeper has already for another job counts again.

**Hand-overs and workers' copies** passed the limit in the same way. Each chunk of a file now needs room beside all that the peer holds, so a peer without room declines, and the next is asked (`RoomTest.anHeirWhoseResultsLeaveNoRoomStaysWithinItsLimit`). Jobs that are offered seats at the same moment may be refused after signing.

**What stays.** A lowered limit drops no saved job or result.
