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

## After a restart of the whole grid

With those fixes, 2 MiB still got "no answer" after 14.0 s, with six of seven receipts (the liar line, seed 28637). It was a retry, sent within 2 s of the start of all twelve honest peers, on full cores.
In those seconds other submissions reached only four to six members. The next retry, 3 s after the answer, was saved in 0.3 s.

Another line then had 2 MiB answered after 12.9 s, through a gateway that served false bytes. The replies were not recorded, but the simulator gave like times for three causes.
The rule is now that the clock stops only for bytes that are lacking and coming.

| What was excused | Now | 2 MiB; 3 MiB before | After |
|---|---|---|---|
| Keepers that had all the bytes and gave no receipt | A keeper says that it has them | 12.6 s; 16.7 s | 8.5 s |
| Keepers that asked for the bytes in vain | A keeper says so after 1 s, and one at least must still be getting them | 12.6 s; 16.7 s | at most 9.1 s |
| A request to a gateway that hung, with the first fix in place | That time is taken back once no bytes are lacking | 10.1 s; 10.3 s | 8.5 s |

**Test.** `LateAnswersTest`.

**What failed.** Taking a hung gateway's time back as soon as another answered ended healthy uploads of 20 MiB between two requests.
Believing only more keepers than may lie ended an upload in which one honest keeper was still copying.

**What stays.** An upload that moves is never cut short, however much time went before it. So two hung gateways, or starved cores, can make 3 MiB take 11 s, which the promise allows and the audit does not.
A keeper that lies that it is copying can still add 4 s for each MiB after the first, if its receipt is needed.
