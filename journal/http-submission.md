# Submitting over HTTP

**Problem.** A one-task job must go from submit to result in 100 ms, and a submission arrives as source text. Making a
job of it runs javac, the classes' initialisers and the root task's constructor. The peer holds the member's keys, and
exits if its heap runs out.

Figures: `benchmarks/endpoints.py` on 8 peers, on a 32-core machine at a load of 23 to 36 from other programs.

## Where the job is prepared

| Option | Outcome |
|---|---|
| In the peer | Not built: one hole in the bytecode check would give away the keys |
| A new JVM for each job | Not built. The first submission pays for two JVMs' start, and takes 1.0 to 1.2 s |
| One lasting child | Not built: javac needs files, so the child could not be confined, and could read the key file |
| **Two lasting children** | A compiler that never loads job code, and a confined starter that sees only its pipes. 53 to 81 ms at the median of the first 100 jobs, and 32 to 39 ms over the next 900 |

A source that is not in the cache took 175 ms, which misses the target. The children hold 223 and 129 MB resident, so
they start on demand and end after five idle minutes. A jar's `Class-Path` could name any jar on the machine and so ship
it to the grid; the compiler refuses one that was not uploaded.

## The gateway

The command line dials two gateways so that one cannot seat its friends as keepers. Here the gateway is the process that
holds the keys, so a witness adds nothing. The client calls it directly, with no TLS.

## Retries

A job's ID covers its time and its first committee, so the same request does not give the same ID. A table of keys in
memory fails just when it is needed, in a crash. Deriving the nonce from the key would let any peer find the job, but
only through the owner's list, which lags. So the signed job goes to disk under its key before any peer sees it. That
took splitting `Client.sign` from `submit`, and the figures above include the synced write.

The lag was found by a test that asked for a job by name straight after saving it, and got 404. The server now adds the
jobs that it saved in the last minute to the grid's list.

## The server

The JDK's server needs no new library, and its handlers may block. With it an idle peer has about 1 MB more private
memory and 2 or 3 more threads, and its start (0.8 s) moved by less than the noise. Lab peers do not start it.

I expected Nagle's algorithm to cost every reply 40 ms. A 2-byte reply does not suffer (3 ms). A 20 KB one takes 48 ms
without `nodelay`, and 3 ms with it.

## What ten times the usual input found

- Every input over 6 MiB was refused: Jackson applies its limit on strings to base 64 too. Inputs are now decoded as a
  stream. 70 MiB takes 4.7 s, in step with 7 MiB (0.46 s).
- The status of a job with a 15 MB value took 511 ms, to show 300 characters. Without decoding it takes 218 ms.
- A value of tiny records decodes to about a hundred times its size (an estimate), which could end the peer. Large
  values now take turns, are streamed, and have at most 2 million objects. The price is a second fetch: 718 ms for 15 MB,
  up from 466. With the heap cut to 600 MB, a peer served 32 such results at once, and then two 74 MiB uploads.
- A list costs 10 ms at 100 jobs and 42 ms at 1,000, whatever `limit` is, as its holders read all of it. Not fixed.

## Where a large input's time goes

A 70 MiB submission to 16 peers takes 4 s on 8 Zen 5 cores and 5 s on 16 Zen 3 cores. In a profile, 48% of the peers' own
threads was SHA-256. The JDK uses the processor's instructions for it only in the optimising compiler, which peers go without.

`550082c` called the system's OpenSSL for long inputs, where there was one. On the 8 cores, with busy neighbours, medians of three:

| | JDK | OpenSSL |
|---|---|---|
| The peers' own threads, CPU time for each submission | 10.1 s | 5.5 s |
| Collecting garbage; writing to disk | 3.0 s; 2.7 s | 4.3 s; 3.0 s |
| Time to the ID, with the profiler | 4.3 s | 4.3 s |
| Time to the ID, without | 4.0 s, 4.1 s | 3.5 s |

It was taken back. A hash that everything rests on stays one library call, with nothing to detect and no fallback.

**The wrong guess** was that the top of the profile was the wait. Of the 3.5 s, decoding the request took 0.55, starting
the job and hashing 0.35, and the gateway's disk 0.45. The keepers' copies took 1.85: three at a time share the gateway's ration
of 128 MiB a second, which alone makes 1.6 s. That ration is about a gigabit link, so it was left. Sending each chunk once, and
letting the keepers swap them, would be the next thing to try.
