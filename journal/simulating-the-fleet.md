# Giving the simulator the real fleet

**Problem.** Every simulated job had 4 KB of code, and every peer was steady and could be dialled at 50 Mbit/s. A throwaway patch with real sizes showed
that the design fails on the machines that it is for. That patch had no caps, redrew relays for free and sent every credential whole, so its
figures could not steer a redesign. This entry is about the model. [What it shows](fleet-baseline.md) has an entry of its own.

## The transport

| Option | Why not, or why |
|---|---|
| Add a second hop to the old network model | Cheapest. But a relay is then found for free, nobody pings, and a slow transfer looks like a dead source, since the hints of slow links are missing |
| Run the real `quarry.peer.net` over simulated sockets | One copy of the logic. It is written against Netty's channels and encodes every frame, which would mean rebuilding the real transport first, and parsing every message in the simulator |
| **A second implementation, class by class, that passes frames by reference** | Chosen. It shares the constants, and the three classes that need no socket: `Repeats`, `Announcements` and `RateLimit` |

The price is that the rules of routes and relays are written twice. Whoever redesigns relays should first move `Routes` and `Relaying` into `core`, behind
an interface for links. The two copies are alike enough now to show what that interface is.

The old model stays for the other scenarios. Three seeds each of `chaos` and `chaos-all` gave the same trace as release 0.3.0.

A line sends small frames first and bulk in order, where real connections would share it. The throughput is the same. The receiver learns that bulk is
coming when its first bytes would come, so a transfer that waits in the queue is seen as slow, as a real one is.

## Files

Tokens that stand for chunks, as for payloads, do not work for blobs: `core` checks a chunk's length. So each chunk is a window on one array of 5 MB, at an offset of
its own, and the world hashes each once. A gateway still hashes what it is sent, which is a few percent of a run.

A step fails if a chunk of the inputs that it reads is not on the disk. That cannot happen today, since a peer fetches all of a job first. It is there for a design that fetches less.

## Costs

Measured on release 0.3.0, on three cores of a busy virtual machine.

| What | Measured | The model |
|---|---|---|
| One end of a message | One of 8 real peers used 0.87 s of its thread for 1,784 messages during `Tree binary 600 40`: 490 µs each, with timers and signatures. Idle, 210 µs | 450 µs. A ping or a relayed frame takes a third, which is the transport's share in [the profile](peer-cost.md) |
| Signing, verifying | 115 and 220 µs, in a loop with the peer's JVM flags | the same; a signature that the peer has lately verified is free |
| Loading a job | 30 ms for a jar of one file, and 110 ms once 3.1 MB of classes that it never uses were added. With compiling, [0.25 s](waking-and-warming.md) | 250 ms and 26 ms a megabyte. Inputs take 1 ms a megabyte, which is a guess |

A job that really uses a large library has more to rewrite and compile, so loading is understated.

## The scenario

- **Job lengths do not depend on the run's.** How often a peer needs new code is what matters most, and it follows from how long jobs last. So the largest takes an hour at its
  fair share, and the run begins with jobs that are partly done. To keep the drain short, a job that would outlast the load is shortened.
- **Laptops start on an ordinary day.** Their sleeps are drawn from six hours before, or too few would be waking.
- **All open jobs are submitted in the first ten seconds.** A real grid would have had their files already. This overstates the first minutes.
- **Small jobs have 50 KB of code.** They must be frequent for a 99th percentile to mean anything. With the usual jars they would be most of a small fleet's traffic.
- **Goodput counts first runs and checks alike.** First runs alone reward a backlog of checks.
- **A conviction's rework needs a word from the peer.** The simulator counts every run but cannot see why one ran. A twin run would double the cost, and its
  difference is mostly noise. So `Monitor.discredited` names the voided task, and a surplus run counts if it lies below one and had run before.
  Rework that only follows from a liar's dropped loans counts as repeated work, and not here.

## What went wrong

- The history's judge called a submission of 23 MB late after 10 s. The promise adds the time to carry the files, and no job had had any. It now allows 2 Mbit/s, the client's own usual least.
- The first test of the conviction measure had one liar and measured nothing. In a small job a fact is voided only if its host and its checker are both convicted.
- When goodput never came back after the bell, the report gave the time that was left. In one run that was 60 s, which read as the target met. It now says `never`.
- A liar's busy cores were added to the offered time from its own lane, which was a race in parallel worlds.
- I expected 30 to 50 events for a peer-second, as in the throwaway patch. It is 90 to 150, with pings, relays and many jobs on each peer.
