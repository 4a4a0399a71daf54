# Handshakes off the peer's thread

**Problem.** In a large grid, most first messages to a stranger need a dial. At 10,000 simulated peers, handshakes were the largest item on the thread of
a steady peer (30 ms a second, and 92 while the grid filled) and of a keeper (130 to 260). The simulator charged 2 ms at each end, which nobody had timed.

**Measure.** `scripts/bench-network`: 250 members dial one peer at once on loopback, while another sends it a message every 10 ms. Each of six rounds has a new peer, to which all
credentials are new. The first round runs in cold code. The machine was shared, so the round trips are rough.

| On the peer's thread | Before: first round; the other five | After |
|---|---|---|
| To accept a link | 1.5 ms; 0.81 to 1.08 | 0.24 ms; 0.10 to 0.14 |
| To dial one | 4.3 ms; 1.39 to 1.79 | 0.51 ms; 0.21 to 0.28 |
| The worst round trip meanwhile | 364 ms; 57 to 118 | 148 ms; 6 to 23 |
| All 250 took | 1.3 s; 0.40 to 0.47 | 0.8 s; 0.32 to 0.39 |

So the old figure of 2 ms was fair, and the thread now pays an eighth of what it did. The simulator charges it a fifth, and keeps the 2 ms for the second thread.
The work is moved and not saved: it still takes a core's time from the steps.

## Options

| Option | Verdict |
|---|---|
| `SSLEngine`'s delegated tasks | Not built. By reading, BoringSSL delegates only the callbacks for certificates. The key exchange, the sockets' system calls and the hello's three signatures would stay |
| All sockets on a second thread | Not built. Every message would then change threads |
| At most 150 handshakes a second | [Tried earlier](thirty-thousand.md#ending-the-congestion), in the simulator. It left the keepers full |
| **A second thread until the hello has come** | Kept. It connects, accepts, runs TLS and verifies the hello's signatures. The socket then moves to the peer's thread, which judges the member |

**The bound** is the one that there was: 256 accepted connections that are no links yet. It now covers those that wait for the peer's thread too, so a stalled peer holds no more.
The simulator had no such bound, and now has.

The two threads share only the cache of verified credentials. Revocations, expiry and protocols are judged on the peer's thread, as before.
