# The bytes of a fact

**The problem.** Deposits, requests for checks and ledgers that are read back took about 800 MiB a day at a laptop of `fleet`. A certified leaf takes about 900 bytes, and 30 of them are its value.
The plan was to name voters by key, and to sign a batch once.

| In one run's deposits, before any naming | MiB a day |
|---|---|
| Credentials, 236 bytes each | 169 |
| Signatures | 47 |
| Merkle paths, whose first hash is the same in both votes | 37 |
| Graphs | 37 |
| Lists of the voters below | 27 |
| Bases, the same in both votes | 24 |
| All else | 59 |

**Both were half done already.** A batch has one signature, but each of its votes carries a copy. And [a link's glossary](naming-repeats.md) names credentials, but only in frames of up to 16 KB.
It saved a quarter of the deposits and nothing of the ledgers that were read, since whole ledgers are larger.

| Option | Why, or why not |
|---|---|
| Votes name their signer's key, and a reader fetches the credential | A fact would no longer verify by itself. After a crash the voter is the peer that has gone, and stored votes must keep their form |
| A table of voters and signatures in each message | A second schema for five kinds of message, which finds only what it was told of |
| Smaller entries in the glossary | Up to 2,000 entries for each end of each link |
| Deflate each packet | The rest is hashes, so its coding finds little. Builds of zlib differ, and so would the simulator's traces. Not measured |
| **Name the stretches that a packet has had before** | Chosen. It needs no schema and no memory between packets, and serves large frames too |

## What it gains

`lab sim fleet --peers 200 --duration 3m --without drain`, on seeds 11 to 13. MiB a day at the mean laptop, as the mean of the three.

| | Before | After |
|---|---|---|
| Deposits | 386 | 235 |
| Requests for checks | 344 | 235 |
| Ledgers that are read | 181 | 80 |
| Verdicts | 82 | 73 |

The runs differ in [much else](fleet-traffic.md#what-was-changed), so the ratio within a run says more. Of the bytes as encoded, the wire carried 79% of the deposits before and 50% after, 67% and 43% of the requests, and 97% and 55% of the ledgers.
The simulator shortens with the same code as a peer. Its tasks are more alike than a real job's, which flatters the graphs. Its signatures were mostly zeros at first, which shortened too, and these figures count them in full.

Eight real peers ran a tree of 600 tasks with it, and gave the right value. Its cost in CPU time was not measured.

**What is left** is hashes and signatures that differ: about 400 bytes for each fact, sent to three homes. Only fewer facts would save more.
