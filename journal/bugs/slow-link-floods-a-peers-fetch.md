# A peer on a slow link flooded it, and gave up its fetches

**How it showed.** Behind 1 Mbit/s or 600 kbit/s, `GET /result` of 4.8 MB at a peer with no copy gave 504 after a minute.
Inputs and payloads are fetched by the same code.

**Found by** an independent tester (a model), on real processes with shaped links. The same fault in a client's fetch of a job's files was found while reading.

**Cause.** A part was overdue after its size at 1 MB/s. It was then asked of the next source, and the copies shared the link, until every source had
failed too often. Nothing told a download that a part was half way there.

**Fix.** A link notes when a long frame arrives slowly. A part that is arriving is no failure, and its source is never asked for it twice. One slow
source is passed over for a quicker one; two mean that the slow link is this peer's own, and it waits. A client waits likewise.
A peer that receives slowly also says so each second, because the sender's ping waits behind its own data and the link would be closed as silent.

**Test.** `SlowLinksTest`.

**Cost.** Two members that send slowly on purpose can hold a part for 30 s plus its size at 8 KB/s, on each of their tries. The first
parts of a fetch may still cross twice. [Honest slow holders](slow-holders-hold-up-a-fast-peer.md) needed a second fix.
