# What the releases before 0.6.0 brought

[The manual](../docs/earlier-releases.md) has the steps for upgrading from each, and the results that may need computing again.

## 0.5.0

### Java jobs

- `--input-result` gives the earlier job's own strings and static objects. A value with a lambda, an anonymous class or a static view is refused, as are a static object that may or may not be the reader's, and reading a result as a file. The reader need only declare the value's classes.
- An `any` fails if a task to the left of the true one changes shared or static data, whoever reads it. Cost: one whose tasks may do so waits for them, as `first` does, and such a search of tiny tasks can take three times as long. Changes to copies do not count. If shared tasks then need themselves, the job starts again without that order.
- A write before a limit or a broken rule counts like one before an exception, in `attempt` too.
- `bestMove` gives the first best move in a game with cycles. A part of a branch and bound keeps its bound, however many searches run. A task that is shared and checked is shared.
- A join of up to 32 tasks from a function counts once against the limit on depth. `Inputs.lines` knows lines that end with a bare carriage return.
- A `HashMap` finds comparable keys whose order has changed, and addresses no longer decide what a key is asked. Cost: comparable keys with one hash code take quadratic time (8 to 11 s for 50,000) if they [may hash by identity](buckets.md), as those with arrays do.
- Clones, records and lambdas get better identity hash codes.
- Method references unbox, widen and cast as in the JVM: `mapToDouble(Map.Entry::getValue)` works on integers.
- JDK calls pay for what they touch, so `removeAll`, `setLength`, big numbers and others no longer fail short tasks. A stream over a tree's range starts at once. Cost: calls on such ranges pay a flat price.
- `transferTo` and `replaceAll` pay as they go, and stop at 512 MiB.
- A multi-release jar runs its newest classes, unless they add a call that jobs may not make.
- A subclass of `HashSet` or `HashMap` keeps its interfaces' default methods. One that uses its own `removeEldestEntry` is refused.
- Long generated methods load. One that still does not fit is named.
- Records' `equals` and names, `IdentityHashMap`, `ConcurrentHashMap`, pattern switches on enums, splitting of long ranges and stores into arrays follow plain Java.
- `scripts/compare-jobs` also runs each job in a second JVM.
- A task fails if it gets the `Attempt` of a task that changed shared data and then threw. The change was lost in silence.
- A task fails if it hands on a hash table whose key has changed, or whose keys' `hashCode` changes them. Cost: keys that can change are hashed once more as they leave.
- Identity hash codes that break ties or serve as IDs differ within a task, as in plain Java. A task fails if it hands on such a code, or two objects that tied. Cost: a loop of such tie-breaks is about six times slower than in 0.4.0.
- A `@PerTask` tally may be returned. A task fails when it compares two tasks' copies of a marked constant, also inside the JDK.
- Unlocking a free lock throws. Cost: locking and unlocking a static lock takes about 60 ns.
- Shared tasks with equal hash sets or maps are shared, unless the job's code can see their order.
- A stream pays only for its own source.
- Comparing or hashing nested collections pays fuel. Collections that hold each other, and a regular expression that repeats a group over 250,000 times, fail their task at the line, and end no worker. Cost: lookups by list keys take up to a quarter longer.
- Shared tasks that pass an object down reach the full depth of 100,000.
- Different tasks give their objects different identity hash codes, unless the job has shared tasks. The root may hand on those of its plain objects.
- A job fails if a `@PerTask` array that it never writes is returned and may be compared, by `==` or inside the JDK.
- A result with two equal records is refused if the reader compares records of that class by identity. A `ConcurrentHashMap` in a result can be read as any `Map`.
- A hash set in the root's constructor keeps its keys under `submit`, `sweep` and the clients. Cost: there, a lookup among n of a job's keys with one hash code takes n steps.
- Composed functions and a scanner's failed matches pay fuel.
- A `work()` that throws no longer fails a task that has its value.

### C, C++ and Rust

- The check of pointers covers unions, `uintptr_t`, open arrays, templates, and global data that the task has changed. Cost: it refuses [some sound programs](../docs/c-and-rust.md#memory).
- A task gets the right base class, the whole of an array, and values that constructors made. `quarry_any` takes 1 as true.
- Text that is not UTF-8, and two fields of one name, fail the task.
- Unsigned numbers and bytes print as such, and Rust converts numbers exactly or fails. Cost: bytes take twice the room if one is over 127.
- Rust source that uses files, sockets or standard input is refused.
- A job fails if one task sets a global that another only reads, or if a state has an address behind a cast. Cost: one or two more runs of clang for each build.
- A task's own state is passed on whole. A state with an open array, formats and constants that need a `long` of 64 bits, `long double` functions that compute in `double`, and Rust's `env::args` are refused.
- `%Lf` and the division of `__int128` work.
- A job fails if `quarry_main` sets a global or calls `srand`, and tasks go on from that. `&all[0]` passes a whole array of fixed size. Cost: `&numbers[0]` of a vector fails.

### Clients

- An input that changes while it is read is refused, and so is a repeated `--input-result` name. Cost: a log that still grows cannot be an input.
- A table that can be read in two ways is refused, with both readings. A last cell of spaces and the row `""` are kept where the job takes text. `2,5` for a list, with semicolons, is refused.
- Arguments that do not fit the record's own constructor pick another as in Java, and a tie is refused. `7d`, `72F`, and `5L` for an `int` or `double`, are no numbers. Python's types and fields' names count.
- A sweep leaves its own files out of its inputs, takes a new `--name`, `--priority` or `--memory`, and fails if its output was replaced. A row's `$ref`s are those of `run`.
- A result that may rest on convicted members is refused as an input, and keeps its warning in an export and when the grid is silent.
- A retry of a job that this profile saw acknowledged succeeds with keepers lost. Cost: one small synced file for each job.
- A keyed HTTP retry reads the results that its first try did, needs no upload once saved, and waits at most 6 s for its key. Cost: one more synced file for each key.
- A lost upload gives 410, and an ended membership 403. A `--http-for` peer takes up renewals. A reader that stalls for two minutes is cut off.
- Python waits for a slow value, and threads with one key all get the job. A progress callback of the Java client runs on the caller's thread.
- A part that is too deep to print no longer hides the others. `--partial --output` obeys `.not-final`. Unpaired surrogates are escaped in sweeps and in errors.
- `verify` rejects a missing key or a zero's changed sign.
- A name means its newest job after list holders slept briefly, or the clock was put back.
- The page recovers from a failed click, and remembers lost campuses. More cores than the machine has are refused.
- Python sends the type of every argument, so a `Decimal` picks `BigDecimal`, and a list of strings a list of strings. Cost: nine bytes for each string. A JSON number over HTTP prefers a constructor for numbers.
- `map()` refuses a dictionary in place of its rows.
- A header under several titles, decimal commas beside thousands or spaces, and a row of bare spaces in a single column of text are refused, not misread. Cost: a table is refused if one of its first 20 rows spells the name of its only read column, which takes text, in another column or in a row of several cells without numbers.
- A repeated sweep that has taken its `--input-result`'s name still reads that input.
- A row nested 399 or 400 deep no longer makes its sweep unreadable.
- Sweeps refuse `Dose,mg` over `2,5`, a doubtful `20.000`, an untitled column for a WebAssembly job, and a tuple's fields that are out of a second constructor's order. Cost: one more pass over the table.
- A repeated sweep saves its new job before it cancels the old.
- The start of an ID needs six digits.
- `--input-result`s after the 62nd large one are fetched and sent by the client, up to 32 MiB.
- Python reads a 900,000-digit integer without holding up other threads (28 s before).
- An earlier build in a job's folder no longer hides a newer library, and a linked folder with Java and C is a Java job.
- `replay --with` no longer swaps equal static objects, and takes static graphs with cycles.
- A grid of one member shows finished parts.
- Sweeps refuse `dose,daily` over `2,5` for a fraction, `1.000` over `2.500`, a title that names the one column, and `""` in a single column of numbers. Quotes around the titles mark the header.
- A WebAssembly sweep refuses `dose,daily` and `dose,mg` over `2,5`, which gave it two arguments.
- A job with several inputs can be resumed through another client than the one that saved it.
- Ctrl-C no longer cuts a sweep's last row.
- HTTP and Python take inputs with control characters in their names. `/value` names convicted members in `Quarry-Convicted`.
- The page keeps the order of a part's map.

### Liars and shared bugs

- After a proven lie, a job of any size is done again unless all but f of its voters pass the test. Cost: one conviction and one absent voter double a job.
- Always-on members have every keeper's seat again, so two liars sit in 1% of committees and not 47%. Cost: those machines keep every job, and five of a dozen that fail at once strand 42% of jobs.
- Keepers store disputes and pass them to their heirs, so a blackout no longer releases a false value. Cost: a write for each dispute.
- Keepers hold a doubted value for as long as their alarms are lost.
- Finished parts are hidden during a dispute, and after a proven lie until their voters pass the specimen. Cost: a round trip for each ledger read.
- A finished run that a backup overtakes is still checked. Cost: one check.
- A fact's voters and its `screened` mark are signed, and a specimen's unsigned fuel is ignored. Cost: 32 bytes for each vote, and up to 11.5 KB for each input of a check.
- A job in which over half of the members are convicted fails as `unrepeatable`.
- At f = 2 or more, a holder's last checks get f times as long before a backup.
- A proven shared bug no longer comes back after a week or `quarry lift`, in a running or resumed job. Cost: up to 32 MiB of disk; a lift no longer spares a job its second run.
- A job's end waits for a dispute while an honest peer pursues it. Cost: up to an hour; a minute if too few members give cores for a panel.
- It also waits for a check that is late or overtaken. Cost: any member can hold a job for eight steps.
- A later lie, another job or an earlier outbreak no longer hides a shared bug. Cost: voters run a specimen for each convict; a job with 16 convicts is done again; two plotters can triple a job's work.
- Faulty machines that are cut off together for under 15 minutes get no honest member shunned. Cost: after over half of a grid goes silent, jobs with a dispute wait that long.
- A root's holder that understates its steps no longer has faulty hosts count as tested.
- A bug on up to a third of a small grid no longer fails a job as `unrepeatable` (it did in 15 of 408 simulated jobs). Cost: panels of six from 18 peers on.
- Holders take in no fact that needs a revoked key's vote. Cost: such work may be done again.
- A checker that claims to be free gets about an even share. A join of tiny tasks no longer waits for a backup to be checked.
- A dispute on a large item outlives a blackout. Cost: its two parties store the item for up to an hour.

### Peers

- A queued deletion no longer removes a copy that a keeper has confirmed, and inputs stay until the end that frees them is written.
- A wrong date no longer deletes results, and a holder that drops one tells the others. A peer that was off for over three days may keep results that much longer.
- A peer notices that its database or payloads are deleted while it runs, and gets its copies back.
- A backup that is unpacked over a crashed peer's folder opens. One that is copied back in place is noticed, for four more syncs with each receipt.
- A moment at the limit of processes no longer breaks a peer, for up to 14 more idle threads. Periodic tasks outlive an exception, and a peer restarts by itself after an event that was left half done, at most once in ten minutes.
- Inputs and code that a researcher's failed or cancelled jobs have in common no longer fill their share.
- A failed migration leaves the old format, and needs room for a second copy of the kept inputs meanwhile. A peer never goes back from a release that has raised the format.
- A failed job's inputs of over 257 MiB are repaired, with up to eight copies in place of five. If no other peer has room for them, their last keepers leave only with `--force`.
- Hand-overs and inputs stay within `disk_mb`: a peer without room declines them.
- A database with an unreadable sector is set aside, and the peer starts. A disk that keeps relapsing causes few hand-overs.
- Many tasks that wait for the same small values no longer exhaust peers' heaps.
- Thousands of equal tasks in one step no longer kill or freeze peers. Each task takes about 100 bytes more.
- At f = 0, a wide `allOf` no longer runs its children again and again.
- A frozen worker is replaced after 30 s. A busy worker sends one small message a second.
- A worker that met the limit of processes at its start is started again.
- A peer whose disk hangs for 30 s gives up the checks and loans that wait for it.
- A job gets eleven keepers, which withstand two liars, if 22 members are online and eleven always-on ones offer seats. That costs three more copies, and its end needs seven keepers, not five.
- `list` verifies each end, for up to 5 s, and marks the rest with `?`. `status` asks a second peer before it says `running`.
- A finished part is shown only if two gateways show it, so one liar cannot show a disputed part. Reading parts takes twice the traffic.
- A name means its latest job although machines' clocks differ. A named job gets "busy" while its researcher's list cannot be read.
- One lost message or silent keeper no longer holds an upload up for 15 s, and a gateway that passes nothing on costs under 10 s.
- A rush of submissions gets "busy" in place of "no answer".
- A saved job can be retried from any profile after two keepers are lost.
- The value of a stranded job outlives its last keepers.
- Three lying keepers no longer erase a job that has run for a whole retention.
- Newcomers copy a result that ended while its holders' dates were behind.
- Failed jobs' inputs no longer keep their researcher's jobs of up to 1 MiB out.
- A revoked machine's key can no longer cancel its owner's jobs through another member's peer.
- A cancelled job's profile has at least the work that `status` showed.
- Each researcher's jobs get a worker process of their own. A first step on a peer waits for a JVM, each worker takes about 100 MB beside its heap, about nine researchers work on one peer at once, and those whose jobs fill a heap undeclared take turns.
- A peer measures its heap before it takes large graphs, messages or checks, and one researcher leaves room for others. A full peer spends up to a tenth of its time collecting.
- A task that exhausts 2 GiB (or its `--memory`) or the stack on f + 1 machines fails its job with `heap/stack limit`, after 6 to 11 minutes.
- A graph with very many lists now ends. One that waits for over 47 MiB of values under 4 KB fails with `heap/stack limit`.
- Jobs that fill peers' heaps between them go one at a time. The others repeat some work.
- A frozen worker of 0.4.0 is replaced too.
- A wide `allOf` of small values no longer hangs once it is tiled.
- Mute connections no longer keep out members at other addresses.
- A dedicated peer's workers run at nice 3, not 19, and so do not starve on a busy machine.
- A lowered `cores` holds within about 3 s. Other steps in that worker may start again.
- Idle cores get the later tasks of an `any` within 2 s, and so run more needless ones.
- A sender leaves a relay that drops a few small messages. A peer behind a full link accuses nobody for a minute.
- A wide job takes its cores back from a liar's needless loans (2,499 s to 563 s, simulated). A loan has four more bytes for each loan above it.
- Keepers no longer lend a root several times at once, and a stale message no longer makes a second holder. A later keeper waits a further quarter of a second for each before it.
- A hand-over during a recovery keeps the work below the lost task. It takes up to 0.8 s more.
- A hand-over keeps the oldest run of a long step, and steps of ten minutes mostly take only their time and their check's. A third run of a step of over a minute waits ten minutes.
- A recovery finds finished work behind another member's later cut. It takes up to 0.8 s more.
- Counts of tasks and work stay right after crashes and hand-overs. A fact in a ledger takes about 20 bytes more.
- A member who was revoked costs a resumed job only the facts that they signed.
- A lender can no longer have a peer dial others without limit.
- Loops of `Step.forward` no longer starve checks and other researchers. Cost: on busy cores a loop waits between its steps.
- At f = 0, a short cut no longer voids a job's finished work. Cost: a peer that is left alone waits 15 minutes for a witness.
- Branch and bound keeps its solutions through restarts, and tells one that it finds in a loan's last step. Each hint of a search takes one more message, and a ledger up to 32 leads.
- A liar whose items claim no fuel is convicted, and no longer holds the end of every long job for minutes.
- A task that a liar sits on while its needless loans keep all peers busy is taken back after about 40 s, not over two minutes.
- A narrow job of short tasks takes about half as long under needless loans. It sends up to five rounds of appeals a second.
- A restart just after a hand-over keeps a loop's certified links. A note in a ledger takes about ten bytes more.
- Two researchers' large tasks no longer start a worker for each step. Each keeps the large heap for up to ten seconds.
- A small job no longer waits beside idle cores under a low `memory_mb`. Each core may have a worker, of about 100 MB beside its heap.
- Idle cores get the far tasks of a `first` within 2 s. It may use up to twice the CPU time.
- The check of a very long step goes to an idle core, and with few volunteers a check finds one within 5 s.
- A task that overflows the stack fails its job on small machines too.
- Commands dial again when a flooded peer closes their connection.
- Long shared tasks stay in rounds, and so no longer run on every peer.
- A disk that reads pages of zeros no longer spoils `peer.db` or has synced payloads deleted. Lasting zeros delay a start by 30 s, and checkpoints read more.
- A read of `peer.db` that hangs for 15 s restarts its peer. Each read costs two changes of thread.
- A job whose value finds no room for 50 minutes fails as "no room", and can be resumed. If absent keepers could make up the quorum, it waits a retention.
- Keepers may leave a stranded job that its owner has cancelled, or a half-saved one whose other keepers left. The first kind expires, and idle stranded jobs count an eighth against the limits.
- A keeper that cannot write keeps its seat until it has an heir.
- After 15 s, keepers with room copy all of a large input. That takes 60% more room and traffic.
- A lying keeper can no longer use a revoked key's vote. An undecided outcome that needs one is computed again.
- `cancel --drop-files` frees the room of a failed job's code and inputs.
- A job can have any number of large input results.
- A gateway that is cut off in an upload costs at most 15 s, and one that claims false progress is left after 18 s more than the sending took.

### Operators and volunteers

- The operator's commands take turns and learn the grid's state before they decide. A restored folder or an overlap no longer brings back a replaced release key or a revoked member, or withdraws a renewal.
- `rotate` keeps waiting renewals, and refuses while a member whom the folder does not know is online. `renew` and `rotate` need three peers, or half of the known ones, or the new `--force`.
- Charters, renewals and releases are confirmed only once a peer has them on disk.
- `revoke` takes `--force` for a key that the grid does not know, and for a member whose listed machine is off while over two members' are (so usually in a large grid).
- `members` shows a right that a renewal has taken away until it really ends. `shares` refuses a revoked member.
- `release retire` no longer takes the newest runtime without `--force`.
- A `cooperative.key` over 64 MB opens again. No file or charter is written that could not be read.
- `join` needs a new or empty folder and closes it to other users; it refuses on a revoked machine. `leave` keeps a user's files, and gives up a `damaged.db` only with `--force`.
- A peer whose worker the system cannot confine takes no work, unless its owner sets `unconfined=yes`.
- Retirements and lifts, like revocations, outlast a lost charter with a higher serial.
- Peers refuse a publication that is dated over a minute ahead; one used to block `release stop` and `renew` until its date.
- An earlier runtime outlasts a patch of the JDK, a restore without dates and an upgrade by `service install`.
- A failed release no longer holds back the mended one. A restart during a trial starts the update afresh, so a withdrawn release does not run.
- `usage` counts cancelled steps.
- A release that hangs no longer outlives its launcher, and launchd waits for the hand-over.
- An older published certificate no longer undoes a shorter invitation. A short invitation neither withdraws a renewal nor keeps the next from a machine.
- A later `renew` changes nobody else's turn. Cost: about 15 bytes in a renewed certificate; every peer fetches its 25 KB shard after a `renew`.
- A renewal that all answering peers missed outlasts a `renew` from an old folder.
- `release publish` and `renew` refuse from a clock that is over ten minutes behind the peers.
- `revoke` refuses (75) if a job or result is short of holders already and would not outlast two crashes. Cost: with no spare member, a second revocation under a running job takes `--force`. Machines that ran `leave` no longer count as away.
- A researcher who is revoked and invited again lists earlier jobs (marked; JSON `revoked_key`) and finds them by short ID.
- A moved profile keeps its earlier runtime. A peer that goes back to 0.4.0 runs no jobs of 0.5.0.
- `members` shows the time that a shorter invitation leaves. An expired peer gets its renewal from any peer that it knows.
- After steady churn, a small side of a split no longer takes itself for the grid. Machines that ran `leave` do not count as cut off.
- A restored peer takes a release from before its restore only once most others run it. Cost: a grid restored during a change-over needs `release publish` again.
- A release that is stopped or declined during its trial goes back, also under 0.4.0's launcher.
- `rotate` refuses if the folder did not make the release key and is not shown it, since it may be a thief's. `--force` drops that key.
- A peer announces a new release's runtimes only once it has come up, so `release stop` strands no job. Cost: it gets their work about 20 s later.
- A short invitation expires, and its machine does not take the certificate that it replaced.
- `renew --all` includes members whose earlier invitation still holds, and a short renewal of a further right arrives.
- Peers read new renewals over 0.1 s for each peer, at least 30 s. Cost: among 30,000, a turn can come up to 50 minutes later, within `--over`.
- `invite NAME --member-key KEY` renews a member whom a restored and rotated folder forgot. `join` names the key.
- A researcher who is invited again can `--resume` a revoked key's job. Its work is done again.
- A peer copies an earlier release's jar into its profile, so the old archive can go after the upgrade. Cost: 43 MB for each of up to two.
- `renew --all` names the revoked members whom it leaves out.
- `revoke` needs `--force` for a voter of an outcome that is not final. Cost: it dials up to 1,000 peers, and a liar can make it need `--force`. Holders that are off, or on 0.4.0, cannot object.
- A value that a disk loses before its sync is computed again.
- Cost of the safer seats: if all always-on machines are destroyed at once, their jobs are lost. A large grid of 0.4.0 outlived that.

## 0.4.0

- **Jobs may be in [C, C++ or Rust](../docs/c-and-rust.md),** as WebAssembly.
- **[Archives](../docs/platforms.md) can be built for Windows, macOS and Linux,** on x86-64 and ARM, or for any JDK 25. Windows and macOS get confinement and a hand-over before sleep, which have not run on the real systems.
  Workers test their confinement, so `confinement` in `quarry volunteer --json` now begins with what was denied.
- **Inputs may take 8 GiB in 100,000 files,** through every client. `--input` takes a folder, and `--input-result NAME=ID` a finished job's value. Uploads show progress, resume, and skip what the grid has. One whose link is cut is answered within 15 s.
- **Large values move less.** Joins run where their inputs are, checkers make values rather than fetch them, and workers read them straight from the disk. An iterative job's tasks go back to the peers that have their inputs.
- **A peer fetches only the inputs that its tasks read.** `Inputs` gains `size`, `bytes(name, offset, length)`, `lines`, `names(prefix)` and `result`. Code, inputs and large values spread like a swarm.
- **More [libraries](../docs/libraries.md) run.** Jobs may use streams in memory, `Scanner`, gzip and zip, `java.time` and fixed system properties. `--still-clock` gives them a clock that never moves.
- **Plain classes [travel](../docs/writing-jobs.md#what-can-travel),** with their identity and their cycles, and may be tasks.
- **A failure can be a value:** [`Step.attempt(task)`](../docs/writing-jobs.md#go-on-after-a-failure).
- **A sweep is one command:** [`quarry sweep JOB --table IN.csv --output OUT.csv`](../docs/sweeps.md), or `client.map` in Python. Each row gets its value or its error.
- **Results as they come.** `quarry result --partial` and every other client give [the certified parts](../docs/sweeps.md#read-a-jobs-finished-parts) of a job that runs, has failed or was cancelled.
- **Dependent graphs are faster.** Graphs of slots and wide `allOf`s go to other peers in groups of tasks, and a peer goes from task to task without asking. Long searches no longer starve a true task of an `any`, and endless tasks no longer delay a failure to their left.
  A researcher's latest job gets a head start on their others, and tiny jobs no longer wait out a frozen checker.
- **Games take fewer probes,** most of all if the score is -1, 0 or 1. If several failing positions bear on a score, the one that is reported may differ from 0.3.0's. An `any` wastes less in a full grid.
- **A volunteer serves few jobs.** In a grid of over 64 peers, each researcher's jobs are checked, and mostly run, by one [group of members](crews.md). A crash loses up to five seconds of a peer's work on a long job.
- **Only a few peers hear that a laptop sleeps or wakes,** in a grid of over about 190 peers. The count of peers is then an estimate. Peers behind NAT dial back or use their campus's network before a relay.
- **A full grid of 30,000 simulated peers fills without collapsing.** Where steady peers are few or short of traffic, casual ones [stand in](../docs/protocol/members.md#duties) as homes, boards and relays. Senders leave a relay that drops their messages.
- As a grid grows, steady volunteers take up to five of a job's eight seats from the always-on machines.
- Commands start sooner, and `quarry run` keeps a job's rewritten classes.
- `Math.pow` takes a third less time for exponents of up to 16, and its last bit may rarely differ from 0.3.0's. Loops that draw bounded numbers from a `SplittableRandom` are faster on a grid.
- **Static fields are read-only** once their class is initialised, with all that they reach, and a write fails at the line. `@PerTask` on a field or a class runs its initialiser again in each task, and
  `--per-task CLASS` (`per_task` over HTTP and in Python) does that for a library's class. The sandbox no longer guesses what is a memo, which gave silent wrong answers.
- **An object keeps its class when it travels,** or its task fails with the line's number. A view arrives as a real view, and a tree keeps its shape.
- **A stranded job gives its value.** Its work goes on without a quorum of keepers, and every client gives the certified value or failure after 30 s, [marked as not final](../docs/commands.md#when-a-result-is-not-final).
- **A failed read discards nothing.** Only proven damage sets data aside, and what was set aside is never overwritten.
- **A keeper that cannot write,** for any cause, finds that out by itself, raises `disk_writes_failed` and is replaced. No reply or command waits for a hung disk without a limit.
- **A bug that many machines share** is undone in jobs of any size. A job's end waits for its open disputes, and after a conviction until its voters are tested.
- At f ≥ 1, a conviction no longer makes a job redo its finished rounds, unless two members gave the same wrong answer.
  So work that two plotters signed together is no longer done again when each is later caught in another lie.
- A member whose loans are dropped unfinished gets only idle cores, and one whose checks fail gets ever less of each peer's time. A liar's false hints and needless loans together could keep a job from ending.
- At f = 0, a job's end also waits for an audit that a backup has overtaken. Such jobs take 1 to 2% longer.
- A lying keeper can no longer backdate an end, which made a result expire early. No keeper votes for an outcome that it knows to rest on convicted members alone.
- **A profile remembers** the ends that it has seen and the names that it has given, never shows a different end, and hands an end back to keepers that lack it.
- `nextGaussian` and `nextExponential` no longer depend on the processor. Arguments arrive whole on Windows. Jobs with Guava 33.8.0 load.
- Runtimes have names, and peers announce their protocol and runtimes, which `quarry peers` shows. Work and checks go only to peers with the job's runtime, and a submission is busy unless half the members online have it.
  Signed formats have room for a later release's fields.
- **A volunteer [needs no terminal](../docs/volunteering.md).** A double click opens a page that takes the invitation, and a shortcut leads back to it. The page shows this machine first, with every limit.
- The page ignores the second half of a double tap, shows a failure's line and cause, and lists a campus. `quarry page` prints no link after a crash.
- `status` says why it cannot estimate the time left, and a resumed job's estimate is no longer too short. Paused steps do not count as running, nor hand-overs as recoveries, and hand-overs lose less of a profile's work.
- **Peers update themselves** to [the releases that the operator publishes](../docs/operating.md#upgrading), and running jobs keep their runtime. `quarry limits updates=no` declines.
- **`quarry renew` renews memberships through the grid.** The operator also gains `shares`, `usage`, `invite --machines`, `members --offline`, and `--campus` on `members` and `peers`.
- `quarry invite --from roster.csv` invites or renews [a whole table](../docs/operating.md#a-roster).
- A job's jar leaves out the classes of its libraries that it cannot reach. Idle peers go to jobs with little code first, and a job that uses few cores is fetched by few peers.
- Keepers take a few uploads of over 1 MiB at a time. Other researchers are told "busy", where they got no answer.
- `quarry lab sim fleet` simulates real sizes, links, NAT and caps, on all cores. `lab run fleet` and `lab share fleet` play it on real processes. `graphs` and `keeper-fault` are new scenarios.
- Sweeps and HTTP submissions count compiling within their ten seconds. The compiler's process holds less memory, and `quarry peers` heads its second column MEMBER.
- `./check` runs the quick tests, and `./check --all` every one.

## 0.3.0

- **Wrong answers.** One member could change a certified result, and one job another's. Two peers that served HTTP for one profile could give a job another's code. Many more jobs now give their plain Java value or fail at the line.
- **Lost jobs and results.** A job could get two ends after lost or restored databases. A peer now notices a restore, through its new folder `stamps/`. Jobs or results could be lost on busy grids, beside full peers, after renewals,
  with damaged files, or when their keepers left or were revoked together. `revoke` now waits for the last revocation's hand-overs, and refuses to take a result's last copy or a seat that a quorum needs. Campus firewalls could keep keepers apart.
- **Security.** A library could run its own code while a job was compiled, one message could end a peer, and a revocation could silently fail or be undone.
- **Jobs that never ended:** large graphs, more data than a cache holds, `--memory`, endless checks, cyclic searches, very deep recursions, inputs and results on slow links, and those that one liar held up. A revoked member's jobs now fail as "revoked".
- **False words.** "Busy", "refused", reasons in `status` and figures in `profile` mean what the manual says. Values are printed exactly, and lost output gives status 69.
- Keepers with a thousand or more unfinished jobs no longer swamp each other after a restart or a loss.
- A keeper whose disk hangs is replaced.
- With 4, 6 or 7 members a job has one more keeper, so lost disks and a power cut together no longer strand it. A committee that is down to its quorum outlives later restarts.
- At f = 0, quick items are audited more often, a long run of items is never left out, and a job's end waits for the audits under way.
- A member that leaves or is revoked with no heir loses its seat. `status` counts keepers that answer but cannot vote yet, and says why.
- Jobs on slow links are no longer called stranded, and slow holders no longer hold up a fast peer. Clients learn and remember other peers, and pass over silent ones. Python notices a frozen peer.
- `replay --with` keeps identities, runs a failure inside a search, and refuses a mend that it cannot follow. `join` replaces a damaged charter.
- A name means its newest job despite a wrong clock or a lying gateway. A search's cost keeps the sign of its zero.
- A job whose input does not fit beside the kept results under `disk_mb` gets "busy". `leave` works on two members that are not dedicated.
- One thread's mistake no longer fails a shared Java client's other calls, and Python forgets dropped handles. The release archive has the Python package.
- Every way of reading a result names the convicted members that it may rest on. Python gives a `RuntimeWarning`.
- More ordinary programs run: backtracking on a static board, static graphs that each task resets, nested memo tables, and Commons Math's tests, distributions, polynomials and field matrices.
- A grid stays one when its first contacts are replaced.
- Lists of many thousands of jobs work, a full one drops its oldest job, and `submit` takes any root task that `run` takes.
- `lab sim chaos-all` draws every lie and strain. Runs fail on a swallowed exception, a shunned honest member or an unreadable result. `wait_for_work_s` counts
  speculative tasks and no second runs, so it cannot be compared with earlier figures.

## 0.2.0

- **Data travels by hash.** Only a peer that needs a large value fetches it, a matrix is hashed once, and a value may take 256 MiB.
- **Finished work survives a blackout** of the whole grid, and `submit --resume` starts a new job from it.
- **Steps are cut by the clock and by demand,** and a new job gathers idle peers before it needs them.
- **A researcher's jobs take turns across the grid,** by priority and then by least service, so a small job does not wait for large ones.
- **Jobs mean what they mean in plain Java,** or fail at the line. That now covers static fields, `==` and collections. Guava, fastutil and
  Kotlin collections work.
- A small job in a full grid stays on few peers, a flood of jobs wins few more cores, and peers send fewer messages and repeat fewer checks.
- A task that needs much memory runs apart from other jobs, with as many neighbours as fit.
- Metering is cheaper, and `Math.pow`, `exp`, `log`, `sin` and `cos` are quicker and more exact.
- Tasks share the elements of a large collection, and a new worker spends half as long compiling.
- A job that gives different results on different machines fails as `unrepeatable`.
- Votes count people and not keys, since a member who was invited again could certify a false result alone. A liar is shunned everywhere only
  once two researchers' jobs have caught it.
- A bug that several machines share is undone however seldom it shows: all peers run the task that caught one of them, and a job remembers whose
  word it rests on. `quarry result` warns if a result may rest only on members who were convicted later.
- Long steps are seldom run again: one whose host sleeps during its check is kept. A cancel stops the work of peers whose lenders sleep.
- Always-on machines keep the jobs, and keepers hand them over before a shutdown or a suspend.
- [Searches](../docs/search.md): `Step.minimum` and `maximum` do branch and bound, `Step.score` and `bestMove` solve games, and equal
  `SharedTask`s run once on a machine or, if they are long, in the whole grid. `quarry status`, the API and the page show a search's best so far.
- There are `quarry profile`, `replay --with`, `submit --priority` and `submit --memory`. `status` gives the time left, and the cause whenever a job stands still.
- Messages and options say "member" for "owner", and the old options still work. `partition`, `sleepers` and `overload` are the same
  in the lab and the simulator. `benchmarks/figures.py` makes all published figures.
- The page searches and cancels jobs, downloads values, and draws profiles.
- Python gets exact numbers, and handles that survive a fork.
- A peer recovers from a damaged database, stops working on a full drive, and needs no temporary folder. An invitation may be a pasted e-mail.
- On Linux, a worker cannot signal other processes. Several faults on macOS and Windows are mended, though neither has been tried.

## 0.1.0

- Jobs: recursive tasks in one Java file or a jar, with and/or joins, input files and cheap checks. They run in a
  metered sandbox that gives the same result on every peer.
- Grid: work stealing with no server, results certified by f+1 members, and jobs that outlive any two machines.
- Volunteers: one command to join, limits on cores, memory, disk and traffic, pause, leave, and a per-user service.
- Operators: invitations, revocation, an HTTP API with metrics, and an archive with its own Java runtime.
