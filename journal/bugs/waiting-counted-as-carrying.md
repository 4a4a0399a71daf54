# Waiting for absent keepers counted as carrying the inputs

**How it showed.** A split met a submission with 9 MiB of inputs, which got "no answer" after 13.7 s. Earlier checks had seen many such answers, and not traced them. `chaos-all` seed 7019 answered after 19 s.

**Found by** the default line of `audit.promises`. The simulator then tried a split at 24 moments of an upload, with one gateway and with four.

**Causes.** A client excuses the time in which inputs travel, and it took four other things for that.

| What it excused | Now |
|---|---|
| Waiting at a gateway that heard some keepers, but too few to decide anything | The gateway says that it is cut off unless it hears a quorum. The client then takes back the time that it gave on trust. That replaced a separate deadline for cuts |
| "The keepers are copying", when too few were there to save the job | The gateway says so only if enough are there, or it sees their bytes move |
| A whole new limit after the last segment | Only a segment that has another after it renews the limit |
| The round trips of tiny requests, as the slowness of a link that later carried 1 MB a second. That was seed 7019 | Slowness is summed over all requests, so quick ones cancel slow ones |

| Slowest answer in a lasting split | Before | After |
|---|---|---|
| 3 MiB | 17.1 s | 8.5 s |
| 9 MiB | 12.0 s | 10.0 s |

**Test.** `SplitUploadTest`. The fourth cause has none but its seed.

**What failed.** Taking the time back whenever receipts were lacking gave 8.5 s in nearly every case, but "no answer" where two lost keepers were about to be replaced. Counting copying only when bytes are seen to move broke a rush of uploads on quick links.

**What stays.** While a quorum replaces lost keepers, the answer may take the time of the upload on top of the ten seconds. The promise allows that, and the audit does not for its clients' inputs of up to 9 MiB.
