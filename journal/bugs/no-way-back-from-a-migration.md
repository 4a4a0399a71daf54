# A failed migration left a folder that the old release refused

**How it showed.** With `payloads` blocked, a start said that the database was "left as it is", and its version was raised.

**Found by** a model reviewing the design.

**Cause.** The version was raised first, and rows were deleted batch by batch. The launcher also went back to a release that could not read the new format.

**Fix.** The files are written first, and one transaction changes the rows and the version. A launcher keeps a release that has raised the format, and tries it at each start.

**Test.** `BlobMigrationTest.aMoveThatFailsAtItsLastChunkLeavesTheOldFormatWhole` and `UpdateTest.aReleaseThatHasRaisedTheFormatIsTriedAgainAndNotGivenUp`.

**Cost.** A migration from version 3 needs room for a second copy of the kept code and inputs.
