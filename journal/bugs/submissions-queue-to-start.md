# Submissions queued for the one process that starts jobs

**How it showed.** One researcher submitted 2.7 jobs a second from Python to a busy grid. Each waited 9 s, and nearly half got "busy: this peer is starting other jobs".

**Found by** a model measuring 256 real cores.

**Cause.** A peer constructs root tasks in one confined process, one job at a time. That process has no files, and so no cache: it checked and rewrote the same code for every submission.
With a library that took 264 ms of CPU, so 2.7 jobs a second used 71% of the process, and any competition for its core made the queue grow to its limit of 10 s.

**Fix.** The process keeps 64 MiB of rewritten classes in memory, by the hash of their jar.

| CPU of that process for each of 40 submissions, at 2.7 a second | Before | After |
|---|---|---|
| `Queens.java` | 39 ms | 9 ms |
| a job with Commons Math | 264 ms | 55 ms |
| `queens.c`, whose translation is not kept | 39 ms | 31 ms |

These are single runs on three local peers of a busy machine. The library job's median answer fell from 1.04 s to 0.56 s. The refusals themselves did not show there, and the job of the first report is unknown.

**Test.** `RecentRewritingsTest`.

**What stays.** A root's constructor that takes a second still allows one submission a second. The compiling process takes about 100 ms for each job with that library, since it unpacks the upload again.
