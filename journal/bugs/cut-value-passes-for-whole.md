# HTTP gave a cut-off value as whole and certified

**How it showed.** If the process that prints a large value was killed, the reply was a clean 200 with valid JSON: 4.9 million of a number's 13 million digits. A moment earlier, the reply was 413, which Python takes as final.

**Found by** an independent tester (a model), on real processes.

**Cause.** The end of the pipe passed for the end of the value. On a failure the JSON writer closed its brackets, and the server ended the body properly.

**Fix.** The process must exit with 0. After any failure the JSON stays open and the connection is broken. A process that is killed before it has begun gives busy.

**Test.** `ApiTest.aValueThatIsCutOffBreaksTheConnection`.

**Cost.** None.
