# A reader that stalled kept every large result from the others

**How it showed.** A review asked whether a stalled HTTP reply frees its turn. A new test showed that it never did: later requests for large values waited a minute and got 503.

**Found by** an independent tester (a model), by reading.

**Cause.** Large values take turns, a turn lasts until the reply is written, and the JDK's server puts no limit on a write.

**Fix.** `Turns` breaks the connection if one write has lasted 10 s and another request waits. A limit on the whole reply would also cut long polls and slow, steady readers.

**Tests.** `ApiTest.aReaderThatHangsUpOrStallsHoldsUpNoOtherLargeValue`. `aValueThatIsCutOffBreaksTheConnection` now also reads the value after the failure.
