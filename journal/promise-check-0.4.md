# Checking the promises of 0.4.0

**The problem.** This release replaced the sandbox, and changed the handling of disk errors, keepers that cannot write, stranded jobs, shared bugs, a profile's memory and the signed formats, all at once.
Its authors also changed fault tests and judges, which can hide a fault as well as a bad fix can.

**Method.** A model that wrote none of the product ran [`audit.promises`](../audit/README.md#every-promise-on-one-machine) with seeds drawn at random (but for two diagnoses), and read the changes to the fault tests.
It changed no rule of the check, and added one scenario: `stranded` stops the clients first, so `stranded_at_work` kills a quorum while they go on.
The table has every run that it began, in order. Fixes were still landing, so each run had a clone pinned to its commit.
One loaded line and one light line usually shared nine cores. Builds and other tests shared them too, and the machine's load was 35 to 200 on 32 cores.
Workers have the lowest priority, so a slow job is weak evidence. A wrong value or a second end is not affected by that.

## The runs

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 79f0c3b9 | `--seed 90062425` | 771 | 19,752 | None. Overloaded: short jobs took up to 323 s, and one wait for work could not be measured |
| 79f0c3b9 | `--seed 250098041 --no-load unwritable_at_work hung_gateway failed_reads` | 18 | 1,162 | None. Overloaded: a short job took 205 s |
| 79f0c3b9 | `--seed 513343102 --peers 5 --no-load emptied_cancel restored_cancel all_restored` | 9 | 162 | None |
| 79f0c3b9 | `--seed 78120922 --peers 9 --no-load emptied_cancel restored_cancel last_five` | 13 | 229 | None |
| f4c85ad0 | `--seed 1012858204 --peers 8 --no-load no_room cramped rot full_disks queued_retry amnesia` | 15 | 233 | None |
| f4c85ad0 | `--seed 877802369 --peers 5 --slots 3 --heap 512 --no-load snoop overflow glutton rivals heavy comb` | 31 | 571 | None |
| 0d7bf450 | `--seed 4712 unwritable_at_work` | 162 | 2,182 | None. The slowest answer took 4.1 s, and the two long jobs ended within a minute |
| 0d7bf450 | `--seed 511343169 --no-load unwritable` | 17 | 231 | None |
| 0d7bf450 | `--seed 923199089 --peers 13 --liars 1 --laptops stranded` | 18 | 614 | None |
| 0d7bf450 | `--seed 20188716 unwritable_at_work` | 135 | 2,048 | None |
| 0d7bf450 | `--seed 970397152 --peers 8 --no-load true_bounds long_shared graphs bulk` | 27 | 300 | None |
| 0d7bf450 | `--seed 470159562 --no-load revoke_busy revoke_researcher renewal locked` | 19 | 231 | None |
| 0d7bf450 | `--seed 170543284 --peers 13 --liars 1 stranded_at_work` | 59 | 1,268 | None |
| 0d7bf450 | `--seed 631860163 --peers 7 --slots 2 --mix tricky --cancels 0.3 strike split old_disks damage blackout` | 230 | 3,246 | None |
| 0d7bf450 | `--seed 738970660 --no-load slow_leave leave_and_crash` | 17 | 201 | None |
| fdbe50d1 | `--seed 117660700 --laptops --mix data stranded_at_work strike blackout` | 234 | 4,040 | None |
| fdbe50d1 | `--seed 79491438 --peers 8 --no-load evictions cached_inputs overfill` | 32 | 683 | None |
| fdbe50d1 | `--seed 308777028 --peers 13 --liars 1 --mix searches --cancels 0.3 strike old_disks split damage blackout` | 325 | 9,072 | **One answer took 16.2 s.** The workers starved, and I raised their priority at the end, so this run says nothing on lost jobs. See below |
| 25e5e390 | `--seed 64841788` | 1075 | 26,254 | **Ten answers took 11 to 28 s, and two jobs missed their 90 s in `farewell`.** Every job ended right. See below |
| 25e5e390 | `--seed 547669711 --peers 5 --no-load emptied_cancel restored_cancel all_restored` | 9 | 169 | None |
| 25e5e390 | `--seed 667062887 --peers 5 --mix tricky calm strike` | 58 | 1,850 | None |
| b49dc366 | `--seed 208101449 --peers 10 --liars 1 --stretch 2 --no-load strike` | 20 | 360 | None |
| b49dc366 | `--seed 64841788 split farewell` | 154 | 2,249 | None. A diagnosis of the default line's failure, alone on its cores |

### A resumption could answer late

In the run with seed 308777028, `submit --resume` began just after every peer was killed, and said after 16.2 s that nothing was saved. That reply was right, and late.
Starting was slow then: a reading by the command that succeeded took 6.7 s. But the promise allows only 3 s after a slow start, and the code shows a cause that needs no load.
`GridClient.resumption` looks up the old job with a time limit of its own, and fetches its files with no overall limit. Only then does the command deduct what the user has waited, and the save still gets 3 s.
`--retry` has one deadline for all of that, and `--resume` needs the same. Release 0.3.0 has the same order. It was found after the code was frozen, so it is not fixed and has no test. I did not reproduce it on quiet cores. [It has since got one deadline](stalled-gateways.md).

The same run looked like a stall: no job ended for three minutes across two blackouts. I had started a second loaded line on its cores, which was my mistake.
The kernel showed that the busiest step threads had run for under 1.2 s and waited 4 to 31 s for a core. I gave that run's workers the normal priority, and 21 jobs ended in the next 48 s, and then all the rest.
So it was starvation. Left alone, the run would probably have reported lost jobs.

### The default line failed its time limits on 25e5e390

To finish in time I ran other lines and a build on the same nine cores, which were 98 to 100% busy in every scenario that had a violation. All 1,075 jobs ended, each with one right end.

- Eight late answers were the command's, one of them to a resumption. Plain readings by the command took 8 to 10 s within 15 s of each, so a slow start is likely, and the promise allows for that. The record does not time the start.
- Two late answers, of 19 and 20 s, were HTTP busy replies from peers that had just been restarted. A cold compiler on full cores may explain them. That is not shown.
- In `farewell`, two of three long jobs had not ended 90 s after four peers stopped. They ended after 190 s, when those peers were back. Short jobs took up to 148 s then, so starvation is likely, but this run cannot rule out that they waited for the peers.

The four peers also logged that they could not hand everything over in time.
Alone on the cores, with the same seed, `split` and `farewell` had no violation: the slowest answer took 6.3 s, and the three jobs took 16, 64 and 79 s of their 90. That supports starvation, and does not cancel the failure.

In its last two scenarios, once the other lines had ended, the slowest of 287 answers took 8.6 s. The whole default line has not passed on the final commit.

Afterwards `--seed 640915 farewell` ran alone at b49dc366, on twelve cores that were 81% busy. Its 70 jobs had no violation, and the slowest answer took 3.9 s. That fits starvation, but it is another seed, and one run.

### The simulator's sweep

`chaos-all` passed 48 fresh seeds at b49dc366 (from 7330000, with 235 jobs). Of 96 at 25e5e390, seed 7320000 overflowed the stack in the simulator's own oracle, which was not traced. The other 95 passed.

### The failed run with bad disks under load

[Its author's run](unwritable-keepers.md) of `--seed 4712 unwritable_at_work` saved 43 jobs and had five violations: two long jobs did not end, and three answers took 12 to 19 s.
Its four cores were 100% busy throughout. The record points to starvation:

- Each late job had got about 17 s of CPU, one in 337 s and one in 243 s. Both had all eight keepers and running tasks.
- The answer of 12 s came before any disk had failed, just after every peer had been restarted. The four other submissions of those seconds took 8.5 to 10.2 s.
- The two slower answers were the command's, whose time includes starting a JVM and compiling. Both were correct busy replies. The record cannot say how much of the time that start took.

The same seed on nine cores, 77% busy, drew the same faults on the same peers and had no violation. That run was to test the explanation, and does not cancel the first.
The commit differed as well, so it does not prove that load was the only cause.

### A misleading alarm

After `damage`, two peers logged `disk_writes_failed` 213 times, for payloads that they had rightly deleted as damaged: the file to sync was gone.
Neither gave up its seats, and no promise broke. But an operator who reads that alarm will look for a full or failing drive. It is open.

## The examples and real jobs, with kills and a liar

At 0d7bf450, 30 jobs ran at f = 1 on 12 real peers, three at a time, through the command. They were all 14 examples, and 16 runs of 12 model-written jobs that are not in this repository:
games, branch and bound, cubature, big numbers, wavefronts, sorting, and large captures and heaps. A thirteenth, whose steps never end, was left out.
Two peers were killed about every 15 s, 26 in all, and 14 of them lost their disks. Such a kill fell within 22 of the jobs.
The twelfth peer was the lab's liar, pardoned every 14 s so that it could go on. It told 541 lies, and only it was shunned.

All 30 gave what `quarry run` gives, to two readers. Six of the jobs have a plain Java program. Five agree exactly, and the cubature, whose program splits in another order, agrees within its tolerance.
A wavefront that changes an array which another task holds failed at that line, on the grid as under `run`. With a `clone()` there it gave the plain value.

## Are the fault tests as strict as before?

I read each test, scenario and judge that lost a line since 546e2d86.

| Change | Verdict |
|---|---|
| `chaos-all` strands a job after the storm, in a third of its seeds | **Weaker, and mended.** The verdict came after it, so a job that had missed its limit got up to an hour more, and restarted keepers. The stranding is now played only if every job has ended. Seeds that ended in time draw as before |
| `-Dquarry.seen=off` | **One gap, mended.** The audit's commands and peers, the simulator and the tests' own clients forget. The lab's command remembered, so in the drill of lying gateways its second reading could come from its memory. It now forgets. Peers of `grid up` in tests, and the Python package's tests, still remember; they test clients, and `audit.promises` covers the same clients without memory |
| `LastFiveTest` | Six expected failures became passing tests, with the same faults and seeds. They ask for less, a value that is not final, but through every peer, and they fail if an end appears. No passing test changed. Only one of the six keeps the demand for a final end, as an expected failure |
| `SharedBugTest` | Stricter: it waits 40 s, where it waited 300 |
| `OutbreakTest`, new in this release and then changed | **Weaker than its first form.** It now forces a sound checker, which the promise's condition allows, and its row with tasks of 150 s is an expected failure. The rows that remain use one seed, and [other seeds convict nobody in time](bugs/dropped-dissent.md). So they show that the mechanism works, and no rate |
| The simulator's rule for a late answer | As strict up to 1 MiB, which covers every earlier scenario. Beyond that it allows 4 s for each megabyte, as the guarantee allows time for carrying. That is lax on a fast link: 17 MiB get 77 s |
| The simulator's rule for a wrong result | Stricter: an outcome that is not final must be right too, and is no end |
| `rare-bug` | Its job now has 17 MiB of input, and its limit of 10 hours grew by 10 to 40 minutes. It is a measurement, and no test runs it |
| `chaos-all`'s strains | Three more kinds, so each earlier kind is drawn in one case of seven, not four. A disk that fails for good counts as one of the two losses |
| `Shape.DRAWN` in three tests | The same shapes as before |
| The audit's `stranded` | Stricter. It excuses a job of which no peer reports a keeper, which trusts the product, but at least one must remain, and all must end when the keepers return |
| The audit's judge and Python client, and `--final` in the lab | Stricter or the same: each still waits for the end |
| `Strain`'s `@PerTask` | It is the upgrade step, and the expected value is unchanged |
| `ChainTest`, `DeckTest`, `DaemonTest`, `UpgradeTest`, `PageTest` | The same or stricter |

## Not checked

No run had `long_idle` and the rest of its line (waits for work, clocks, setbacks), two liars, `stubborn`, `flood`, `widest`, `deepest`, `slow_links`, `crowded`, `new_contacts`, `second_leave`, or the grids of 18 and 70 peers.
P54 (a shared bug in a large job), P55 and P56 were not checked from outside, and neither were members with different runtimes. No run had a liar in a job at f = 0, so the wait for audits was exercised only by honest peers.
The last product commit, b49dc366, changes two lines of 25e5e390, and had only the two runs that name it.

## The second check: large inputs, crews and tiles

**The problem.** After those runs the release gained one byte store, a swarm, inputs that are divided among keepers, crews, unlisted peers, ends that wait for disputes, and graphs in tiles.
The inputs that the check's clients drew were at most 1.3 MB. That is one segment, which every keeper has, so no fault could have lost it.

**What the check gained.** Again a model that had written none of the product listed the new promises, P58 to P67. No old rule or scenario changed.

- The clients draw six more kinds of job: ranges, rounds over an input, short reads, a folder, a failure after reading, and a graph in which each task feeds two. Those have up to 9 MiB, and get no extra time.
- Six scenarios use inputs of 40 and 104 MiB, and four of them joined the default line. Their submissions get one more second for each 4 MiB. Without faults such a submission mostly takes 1 to 4 s.
- The root pauses before the first read, since a reader's cache would otherwise hide a lost segment.

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 79fcaede | `--seed 1`, the old default line | 887 | 16,427 | **One answer took 11.1 s.** Every job ended right. Other tests and a build shared the cores |
| eab96300 | `--seed 936687347 --peers 13 --liars 1 input_strike broken_uploads failing_holders full_shares lying_holders input_heirs` | 682 | | **One crash of the Python client, four answers of 19 to 40 s, and a command with none in 100 s.** No value was wrong. I updated its checkout during the last scenario, by mistake, and stopped it. So that scenario's job and the closing checks have no verdict |
| da8f9f79 | `--seed 400407911 --no-load input_heirs` | 14 | 165 | None. 104 MiB outlived all eight first keepers and a blackout |
| e73bfab2 | `--seed 497654258`, the new default line, with both fixes below | 1,021 | 15,376 | None |
| e0dfb67b | `--seed 1013339726`, the same line after the last fix | 1,002 | 15,551 | None. The slowest answer, to a broken upload, took 34 s |

### A retry with a key dropped the inputs (fixed)

A peer was killed in mid-upload, and the Python client died on a progress of `NaN`. My first guess was a harmless division by zero.
But the total was zero because the HTTP API made the retry's ticket again with no inputs. So no broken upload by HTTP or Python could go on: each retry said that the data was neither on the machine nor on the grid.
The simulator's tests of retries do not pass through that code. `ApiTest` now has the case, and it failed before the fix.

### One peer that passes nothing on held uploads up (half fixed)

The gateway gives a segment to one keeper, and names only that keeper to the others. If it then lied or died, they waited for their fetch's 35 s before they were told of the gateway.
Now a keeper that has gained no chunk in 2 s asks the gateway too, and does so at once when that source is named again.
Naming the gateway from the start would be simpler, but its link would then carry each byte several times with no fault at all. A very slow honest keeper now causes some of that, which I did not measure.

| Delay to a simulated upload of 100 MiB, which takes 25 to 29 s | Before | After |
|---|---|---|
| One keeper withholds (three seeds) | 42, 61 and 64 s | 4, 3 and 2 s |
| The gateway withholds (one seed) | 119 s | 77 s |

The second was [mended later](stalled-gateways.md). The client gives a gateway 45 s, as it may have a slow link, and then sends everything again. I had guessed that the fix would bring it under a minute, and a test of that failed.
I kept only the stricter test, of 10 s, which is marked as expected to fail. Two of the late answers, of 19 and 32 s, went through the liar with 3 and 9 MiB. The second came during a cut, and was not traced.

The tester wrote both fixes, so nobody independent has read them. The line with a liar was not run again on real peers, and would still fail whenever the liar is the gateway of a large upload and serves no true bytes.

### HTTP does not count compiling (open)

The answer of 11.1 s was to an HTTP submission sent 0.4 s after a blackout, with a cold compiler. The command deducts its start from the grid's ten seconds, and the HTTP API deducts nothing.
A refusal, which needs only the compiler, took 5.0 s after the blackout before. This would also explain the answers of 19 and 20 s above. It is read from the code, and has no test.

### Not checked the second time

The default line has no liar, and the only run with one came before the last changes to convictions. No run had laptops, over 13 peers or over 104 MiB of input.
So crews, unlisted peers and the new relays (P65, P66) were never exercised, nor was a result as an input. I did not confirm that any graph was large enough to be lent in tiles. No other line of the audit's list was run.

## The third check: sweeps, parts and plain classes

**The problem.** The release gained attempts, finished parts, sweeps, WebAssembly, plain classes, updates and renewals. No fault test on real peers read a part. And there were two outside checks, of which CI ran neither.

**What the check gained.** A model that had written none of the product added P71 to P78. No earlier entry has lost a word. The list's table of where the documents promise less has four more rows.

- Ten kinds of job have parts. Two readers poll them by HTTP and by the command, also through a liar. The judge compares each part that is shown, and asks for those that an ended job owes.
- One slow job or sweep always runs beside the load, since parts first show after five seconds. The sweep's command is killed or cancelled, and run again.
- The older check's clients and judge are gone. Runs on loopback and on several machines use those of `audit.promises`. Its limit for an answer is 11 s where theirs was 10, and only `manners`, which they do not play, tries a stranger's cancel. [A second reader found more](#is-the-replaced-check-as-strict-as-before).

Other work shared the nine cores, including my own builds and the short runs.

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 3833a84a | `--seed 8370`, before the new load | 1,062 | 15,924 | **One answer took 22.2 s.** Twenty wrong values were the check's: it sent C jobs an empty input, and each gave that input's value |
| f9cece55 | `--seed 30407 --peers 8 --no-load remote_renewal` | 10 | 106 | **One, my mistake:** with a member expired, seven cannot take a job |
| f9cece55 | `audit local`, in a longer first form | 189 | 2,864 | **A done `ring` had no parts, twice. A sweep's answer took 12.9 s** on cores that were 99% busy |
| 54e12c7d | `--seed 2180 --peers 13 --liars 1 --cancels 0.3 strike old_disks split flapping damage blackout shutdown attrition` | 556 | 14,565 | **`ring` nine times, and an answer of 11.3 s** through the liar, on full cores. Two more were the check's: it expected a resumed sweep to take a new name. All 4,403 parts were right |
| c46c1a40 | `--seed 22993 --peers 10 --no-load remote_renewal` | 13 | 235 | None |
| c46c1a40 | `audit local`, in 130 s | 69 | 1,173 | None |
| c46c1a40 | two sites on loopback with `--mix parts`, one killed and started again | 55 | 1,162 | **Six answers of 12 to 16 s,** on four cores that another line also used. One planted violation went unnoticed, as it was planted in a cancelled job. That is mended |
| c46c1a40 | `--seed 19713 --laptops --mix data calm strike roam one_way blackout farewell stranded night` | 444 | 7,140 | None |
| a89277b0 | `audit local --no-load`, on two cores in 88 s | 3 | 42 | None |

In the run with the liar, short jobs took up to 309 s across two blackouts and a rolling shutdown. Tests with a higher priority than the workers had the same cores then, so starvation is likely. That is not shown.
The late answers on full cores were not traced further. `quarry sweep` does not seem to deduct its start from the ten seconds, as `submit` does.

### An attempt changed a value (fixed)

A sweep's row with a cycle printed oddly, in a trial beside the runs. An attempt only puts its tag before the encoded value, and a plain object's fields follow the whole value.
So the attempt counted as one more object, and each reference from such a field reached the next one. A job got the array `{2}` for `{1}`, with no fault, under `run` too.
No check between peers could have seen it. It was mended in e4375945, and the kind `fits` now has that shape.

### The parts of an ended job (fixed)

An ended job's parts were guessed from the encoding of its outcome. Both faults were [mended later](bugs/parts-guessed-from-a-value.md).

- A root with two joins in a row, whose last `then` throws, shows the second join's values as its parts. That breaks P68. If the second join's list is the job's value, it shows those too.
- A done job has no parts if its tasks all hold one array or plain object. Its value is right. This is `ring`.

### A cut link in mid-upload (as documented)

The command's link was cut 1.7 s into a submission of 40 MiB, and it answered 20.5 s after that. A stall gets 12 s on top of the usual limit, so load is not the cause.
The guarantees say "about 20 s", and the judge allows that size 21 s from the start. I changed neither, so `broken_uploads` can fail again with this draw.

## The last check

A model that had written none of the product or the check ran the default line once, with a seed drawn at random. Its nine cores were 91% busy, and other tests ran on the rest of the machine.

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| e7582c26 | `--seed 922945978` | 1,344 | 23,520 | **A done `ring` had no parts, in 89 readings of 26 jobs.** That is [the fault above](#the-parts-of-an-ended-job-fixed), and there was no other |

Every job ended right, every part that was shown was right, and the judge noticed all 24 planted violations. The slowest answer, in `broken_uploads`, took 19.2 s. The earlier one of 22.2 s can still recur.
Short jobs took up to 155 s in `farewell` and 134 s in `blackout`, which was not traced. This line has no liar and no laptops.

### Is the replaced check as strict as before?

The same model read the changes to `audit/` since f38066eb. No promise lost a word, though the table of where the documents promise less has four more rows.
No limit or scenario of `audit.promises` was eased, and it gained two rules. One rule is slightly laxer: a cancel that was begun, and not only one that returned, now allows the end `cancelled`.

**But it is weaker than the older check that it replaced.** It was [restored afterwards](#restoring-the-check).

| The older check | The merged one |
|---|---|
| An answer within 10 s | Within 11 s |
| Every rule could fail `audit local` | Only five can. A doubled job, a denial, a refused job that ran, an unsettled retry, and a late or undocumented answer leave the status 0 |
| `cancelled` needed an earlier request by the owner | A later one will do. A planted record with that order passed |
| The command's status had to match the job's state | 0 and 1 are alike to the judge |
| Every end was compared with the right value | Only those of acknowledged jobs |
| `strike` kept its victims away until the job had ended | They are replaced after 40 s anyway, and no rule reads whether it had ended. In this run all five had, within 19 s |
| Strangers' cancels raced under faults | Only in `manners`, with no fault |

## Restoring the check

A model that had written neither check restored each row above, and compared the two again. It found these further losses, which are restored too.

| The older check | The merged one |
|---|---|
| The ID in a "no answer" counted, so a retry that gave another was a doubled job | Only acknowledged and listed IDs counted |
| Unacknowledged jobs were read and cancelled, and had to end once they were seen | The clients' load never read them |
| The first retry after the faults had to save the job | It could take two minutes of retries. One that reached nobody, or was told "busy", passed |
| "Busy" had no ID, came only to a first submission, and gave a reason as every error did | Not judged |
| `strike` also hit at about the moment of the decision | It did not. On loopback it hit only at the acknowledgement |
| Ten peers on loopback, with steps of 4 s beside the load | Eight, so with two lost no keeper was replaced and no job was taken |
| The command read by `status`, by name and with `--wait` under faults | Only by `result` |
| Each machine was a campus | No campuses |
| The judge had a test of records that must pass | None |

The judge is now tested with 51 planted violations, of which the merged one misses 25. A cancel allows `cancelled` only if the owner sent it before that reading ended, and it was not turned away.
One without a reply counts only if the record shows that its client was cut off.

Two things remain laxer. On under eight cores CI passes `--untimed`, so a late answer does not fail it: I added that after the first run below. And Python, which the older check did not use, still gets 10 s more for its own retries.

All runs were of 4625eecf, on two cores where the lines want nine.

| Options | Saved | Calls | Violations |
|---|---|---|---|
| `audit local --no-load` | 8 | 123 | **The first answer took 13.0 s,** by HTTP, with a cold compiler just after ten peers had started |
| `audit local`, stopped after ten minutes | | | **A struck job had no end in 240 s, and 27 answers were late** in the first five minutes. Steps had run for 148 s and waited 2,990 s for a core, so the workers starved. No value was wrong by then |
| `--seed 20089 --peers 5 --mix joins --cancels 0.3 split` | 35 | 1,358 | **Answers of 10.3 s by HTTP, 10.9 s by `submit` and 19.9 s by `sweep`,** on full cores. A first try overlapped the run above by my mistake, and I stopped it before it had a grid |
| `--seed 11503 --peers 5 --no-load emptied_cancel restored_cancel all_restored` | 9 | 184 | None |
| `audit local --no-load --untimed` | 8 | 133 | **Five answers of 10.3 to 31 s,** which do not count there, on full cores. They were not traced. One of the seven strikes was left out, as its job was not saved at once |

The limit of 11 s would have hidden four of those answers. Only `submit` deducts its start and its compiling from the grid's 8.5 s, and `sweep` and HTTP do not. That is read from the code.
With peers that only stay silent, both commands answered in under 7 s.

## The restored judge under load

A model that had written none of the product or the check ran one line at a time on nine cores, with seeds drawn at random. It changed no rule and no scenario.
The cores were set aside for it, but the rest of the machine was busy, and the record does not say which process used a core.
The line with a liar is `--peers 13 --liars 1 --cancels 0.3 strike old_disks split flapping damage blackout shutdown attrition`.

| Commit | Options | Saved | Calls | Violations |
|---|---|---|---|---|
| 5a264f57 | `--seed 484988584` | 1,411 | 24,482 | None. The judge noticed all 51 planted violations |
| ba461dcb | `--seed 770338852`, the line with a liar | 600 | 17,360 | **Four long jobs did not end, and four answers took 10.5 to 11.7 s.** No value or part was wrong, and only the liar was shunned |
| 31fb395f | `--seed 831056131 --peers 13 --liars 1 --mix parts --cancels 0.3 strike split workers blackout` | | | No verdict: I stopped it in `workers`, after 344 s, to free the cores. No value, part or answer had been wrong or late, and 33 jobs were still running |
| 31fb395f | `--seed 189190349` | 1,251 | 14,471 | **Two answers took 14.5 s and just over 10 s.** I stopped it after 19 of its 21 scenarios, as the code had changed, so it had no closing checks. No value was wrong, and every job older than 8 s had ended |
| 433f4b31 | `--seed 414530029` | 1,029 | 10,729 | **Late answers: 12.8 s.** I stopped it after 17 of its 21 scenarios for lack of time, so it had no closing checks. No other rule had broken. 3 jobs were still running, the oldest for 18 s |

433f4b31 is the release's code. No line has run to its end on it, and the line with a liar has never passed under this judge.
No run had laptops, two liars, `no_room`, `cramped` or `rot`. Searches, flows and C ran only as part of the default mix.

### Late acknowledgements of 9 MiB (open)

At 31fb395f both jobs were saved and ended right, and the cores were 98% busy. Both had 9 MiB of input, for which the judge allows no extra time, though the product does.
The 14.5 s were the command's, and two peers lost their databases 4 s into that call. The other was by HTTP, in `input_strike`. Neither was traced further.
The answer of 12.8 s at 433f4b31 also saved 9 MiB, by the command, on cores that were 99% busy.

### The grid slowed down after a rolling shutdown (open)

The four jobs were the chains and rounds of `shutdown` and `attrition`. They were still running 7 to 11 minutes after they were saved, and 140 s after the last crash had been healed. The liar went on lying.
They were slow and not stuck: each had eight keepers, and had made progress within the last seven seconds. The two chains had about half of their work done.

The whole grid was slow from the end of the rolling shutdown on, and a restart of every honest peer did not cure it.

| | The first eight minutes | The next seven |
|---|---|---|
| Jobs that ended in a minute | 34 to 92 | 0 to 14 |
| Median time of a reading by the command | 1.3 to 1.6 s | 5.1 to 7.7 s |

The cores stayed over 90% busy after the clients had stopped submitting. Workers have the lowest priority, so the steps probably starved. I did not find what used the CPU. It may have been the peers, the liar or another process on the machine.
One short job was also done again after a conviction, once every honest peer had lost its disk. The logs name none of the four jobs.

All four late answers were "no answer", and fell in that time. One was the command's, when its readings took 9 to 11 s. Three were by HTTP, at peers that had restarted within a minute.
The grid gets 3 s however long compiling took, and the record does not time the compiler.

## A lost upload was a refusal

CI's short run on 433f4b31 broke `refused_valid`: a peer's disk was replaced between Python's upload and its submission. Python now sends the inputs once more. A plain HTTP client must still do that itself.
