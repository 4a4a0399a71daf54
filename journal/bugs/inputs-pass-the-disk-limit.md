# A new job's input took a folder past `disk_mb`

**How it showed.** With a limit of 100 MB, eight keepers held 46 MB of results and then saved a job with 85 MB of input. It failed, so the input stayed.

**Found by** an independent tester (a model), on real processes.

**Cause.** Values yield to the database, but kept ones cannot, and the database minds only its own size. A keeper offered a seat without knowing the job's size.

**Fix.** The client names the size when it asks for seats. A keeper whose results leave no room for it says busy, before anything is signed.

**Test.** `RoomTest.aJobWhoseInputFitsOnlyWithoutTheResultsIsNotSigned`.

**Cost.** An input that a keeper has already for another job counts again.

**What stays.** Saved work outranks the limit: a hand-over, a worker's copy of an input, or jobs that are offered seats at the same moment can pass it. A lowered limit drops no saved job or result.
A tighter quota on the database would have stopped hand-overs and votes, and a refusal after signing would leave half-saved jobs.
