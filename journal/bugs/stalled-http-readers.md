# A reader that stalled kept its HTTP connection for ever

**How it showed.** By reading: 512 of them would shut the API.

**Found by** a model that read the code.

**Cause.** Only readers of large values were cut off, and only while others waited.

**Fix.** Any write that makes no progress for two minutes ends its connection.

**Test.** `TrueRepliesTest.aReaderThatStallsIsCutOff`.

**Cost.** A pager that holds a long reply for two minutes loses the rest.
