# The Python client: cancelling, numbers and forks

## Cancelling

`asyncio.wrap_future` calls `cancel()` on its source whenever the wrapper is cancelled, as at a timeout or on Ctrl-C. The handle took
that as an order to end the job on the grid.

| Option | Against it |
|---|---|
| `cancel()` does nothing, and a new method ends the job | Every released program that calls `job.cancel()` would silently leave its job running |
| `cancel()` detaches only the handle | The same, and the handle is useless after a timeout |
| `cancel()` ignores the one caller `asyncio.futures` (chosen) | It looks at its caller's frame. Another library that forwards cancellation still ends the job |

Ignoring all of the standard library would be wrong: `loop.call_later(5, job.cancel)` is a user's own wish. The test holds both.

## Numbers

The peer always wrote a `BigDecimal`'s digits; Python read them as a float. Reading every fraction as a `Decimal` would have changed
each `double`, and choosing by length would make a type depend on its value. Tags such as `{"$decimal": ...}` can collide with a job's
own maps. So with `numbers=typed` the spelling tells the type: Java never writes a double with a small `e`. The plain form is
unchanged, since exports are verified against their text.

`2.0**60` was lost on the way in: it printed as `1.152921504606847e+18`, which is exactly another whole number. The client now sends
all its digits. From other clients that text is ambiguous, so a whole-number parameter refuses it and names both readings.

## Forks

A child has none of the threads that watch jobs. Restarting them at every fork would make each process of a pool poll every job, and run
the parent's callbacks again. So a handle is watched in a child only once the child uses it. `concurrent.futures.wait` bypasses a future's
methods, but takes its lock first, so that is where the handle finds out.
