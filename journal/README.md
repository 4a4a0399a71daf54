# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. Figures are those of
the time of the decision. Current ones are in [the manual](../README.md#documents).

To see why the design is as it is, begin with [prior art](prior-art.md), [checking](checking.md) and [recovery](recovery.md).

| Area | Decisions |
|---|---|
| Jobs and steps | [The work core](work-core.md), [the job API](job-api.md), [inline steps](inline-steps.md), [cuts](cuts.md), [the encoding](encoding.md), [naming payloads](payload-encoding.md), [identity and order in travel](identity.md), [the worker process](worker-process.md), [what a fresh job costs it](fresh-workers.md), [hungry tasks](hungry-tasks.md) |
| The sandbox | [The bytecode check](bytecode-check.md), [metering](metering.md), [static fields](static-state.md), [repeatable collections](repeatable-collections.md) |
| Right answers | [Checking](checking.md), [who may vote](electorate.md), [what one liar could do](liars.md), [liars who agree](agreeing-liars.md), [rare shared bugs](rare-bugs.md), [audits at f = 0](audits.md), [a long critical path](critical-path.md), [drawing checkers](draws.md) |
| Keeping jobs | [Saving a job](saving-a-job.md), [half-saved jobs](half-saved-jobs.md), [finding a job](finding-a-job.md), [denied jobs](denied-jobs.md), [a restarted keeper](keeper-catch-up.md), [tombstones](tombstones.md), [the night](night.md), [large results](large-results.md), [a damaged database](damaged-disks.md) |
| Losing little | [Prior art](prior-art.md), [recovery](recovery.md), [backups](backups.md), [two holders of one task](rivals.md), [ledgers](ledgers.md), [one backup policy](deadlines.md) |
| Scheduling | [Finding work](finding-work.md), [search](search.md), [fair shares](fair-shares.md), [small jobs](small-jobs.md), [speculation](speculation.md), [filling the grid](filling-the-grid.md), [turns](turns.md) |
| Members | [The cost of gossip](gossip-cost.md), [false deaths](false-deaths.md), [the order of owners](member-order.md), [working without the list](working-without-the-list.md) |
| The network | [Transport](transport.md), [relays](relays.md), [sending a credential once](naming-repeats.md), [what a peer may pass on](passing-on.md), [serving a blob to a crowd](blob-crowds.md), [moving payloads](payloads.md), [matrices](tables.md) |
| Researchers | [First use](first-use.md), [the launcher](launcher.md), [HTTP](http-submission.md), [the Python client](python-client.md), [the page and the demo](page.md), [status and profiles](status.md), [replay with mended code](mended-replay.md) |
| Volunteers and operators | [Idle capacity](volunteer.md), [the service](service.md), [machines as they are](real-machines.md), [rotating the root key](root-rotation.md), [jobs across an upgrade](upgrading.md) |
| Speed and scale | [The baseline](baseline.md), [goodput](goodput.md), [waking the peer](waking-the-peer.md), [what a full grid spends](waking-and-warming.md), [a peer's own cost](peer-cost.md), [memory](memory.md), [what broke at 1,000 processes](what-broke-at-scale.md), [the figures of 0.1.0](release-0.1.0-figures.md) |
| Testing | [The simulator](simulator.md), [running it on many threads](parallel-simulation.md), [predicting real runs](predicting-real-runs.md), [level goodput](level-goodput.md), [the lab](real-lab.md), [one script and one command](one-script.md), [real jobs](real-jobs.md), [judging runs](judging-runs.md), [the promises from outside](promise-check.md) |

## Bugs

Each file says how a bug showed, its cause, its fix, its test and its cost. See also [the promise check](promise-check-0.3.md), [jobs against plain Java](plain-java-batches.md),
[the review of changed tests](changed-tests-0.3.md), [the limits on hearsay](hearsay.md) and [what the fixes cost](cost-0.3.md).

### Wrong answers

- [One member could change a certified result through the table of shared tasks](bug-poisoned-table.md)
- [With several slots, the search table gave another task's value](bug-torn-table-entry.md)
- [bestMove gave a losing move](bug-losing-best-move.md)
- [One job could read and change another's exceptions](bug-exceptions-reach-other-jobs.md)
- [Tasks wrote to one array through a static buffer](bug-static-buffer-is-shared.md)
- [A job got two ends](bug-second-end.md)
- [Restored backups gave a job two ends (open for images of whole drives)](bug-two-backups-on-five-keepers.md)
- [The hash codes of the JDK's enums differed between peers](bug-enum-hashes-show-addresses.md)
- [A job's own stream class ran the JDK's streams in parallel](bug-streams-run-on-real-threads.md)
- [Python ran another root task than the command](bug-python-runs-another-root.md)
- [Python's `[""]` arrived as `[]`](bug-python-empty-item.md)
- [Text changed on its way to the user](bug-misprinted-text.md)
- [A BitSet was printed as its words](bug-bitset-printed-as-words.md)
- [One liar could overwrite a job's static table](bug-liar-overwrites-a-table.md)
- [A stack overflow made other jobs fail, and was called a bug in Quarry](bug-overflow-spoils-other-jobs.md)
- [Two jobs with one nonce shared a table, and steps raced for a number's text](bug-jobs-share-a-memory.md)
- [A comparator with fields changed a search's problem](bug-comparator-changes-a-problem.md)
- [A shunned host failed a good job as unrepeatable](bug-shunned-host-fails-a-good-job.md)
- [HTTP gave a cut-off value as whole and certified](bug-cut-value-passes-for-whole.md)
- [A root's public constructor was ignored if the record had as many components](bug-wrong-constructor.md)
- [A cheat with a hundred false values went uncaught at f = 0](bug-frequent-cheat-goes-uncaught.md)
- [A game with a cycle failed at a position that its score did not depend on](bug-needless-position-fails-a-game.md)
- [What 0.2.0 got wrong would have outlived it](bug-old-shunnings.md)
- [`replay --with` ran the wrong lambda](bug-replay-takes-another-lambda.md)
- [HTTP and Python gave a doubtful result with no warning](bug-convicted-left-out-of-results.md)
- [Python changed some arguments silently](bug-python-text-arguments.md)
- [`replay --with` lost identities and orders](bug-replay-loses-identity-and-order.md)
- [A job at f = 0 ended with a false value while the audit that exposed it still ran](bug-job-ends-before-its-audit.md)
- [With two HTTP servers for one profile, a job could run another's code](bug-two-servers-for-one-profile.md)
- [`replay --with` gave wrong answers for constants and for an own collection's fields](bug-replay-takes-a-copy-for-a-constant.md)
- [One submission from a clock that was ahead kept its name for good](bug-wrong-clock-keeps-a-name.md)
- [A name meant an older job as the holders of a list took turns to sleep (partly open)](bug-list-holders-take-turns.md)

### Plain Java

- [The analysis of static fields guessed "harmless"](bug-static-fields-guessed-harmless.md)
- [A read-only sorted map lost its comparator](bug-read-only-map-loses-its-order.md)
- [An object did not stay one object](bug-one-object-became-two.md)
- [Writes were lost with no failure](bug-lost-writes.md)
- [Some substitutes were not the JDK's methods](bug-substitutes-differ-from-the-jdk.md)
- [Static state that the manual allows was refused](bug-harmless-statics-refused.md)
- [A step's fuel depended on the worker's history](bug-fuel-depends-on-history.md)
- [A task of 13 seconds failed for running ten minutes](bug-quick-calls-are-overpriced.md)
- [A constructor's `List` parameter was refused](bug-list-argument-is-refused.md)
- [A search gave a wrong optimum when a node held one of the problem's objects](bug-search-copies-the-problem.md)
- [Collections arrived as others that behave differently](bug-collections-arrive-as-others.md)
- [The manual misdescribed the function that makes a join's tasks](bug-function-of-a-join.md)
- [Right programs with memos were refused](bug-memos-refused.md)
- [A memo's key could lose what its value depends on](bug-memo-keys-lost-something.md)
- [A change that was put back went unseen](bug-undone-changes-unseen.md)
- [Two tasks' copies of a memo's array could be told apart](bug-memo-twins-compared.md)
- [A static field that counted as never read lost tasks' writes](bug-never-read-fields-showed.md)
- [Backtracking, and graphs that each task resets, were refused](bug-scratch-space-refused.md)
- [Initialisers saw other values than in plain Java, and libraries' collections were trusted](bug-late-initialisers-unseen.md)
- [A search gave a wrong optimum when its data was set on first use](bug-memos-arrays-in-searches.md)
- [A checked task that gave back a static array lost writes to it](bug-checked-task-gives-a-static.md)
- [A travelled view could be cast to `ArrayList`](bug-cast-of-a-travelled-view.md)
- [Commons Math's polynomials, Stirling numbers and derivatives failed](bug-commons-math-caches.md)
- [`Function.identity()` and `f.andThen(g)` could not travel](bug-composed-functions-stay-behind.md)
- [A library's class ran without the changes of its failed initialiser](bug-failed-initialiser-registers-nothing.md)
- [A list that grows on demand showed how far earlier tasks had taken it](bug-growing-list-shows-its-length.md)
- [Initialisers that plain Java runs amid a task gave other values](bug-initialisers-amid-a-task.md)
- [A library's `clear` was trusted to forget everything](bug-library-clear-trusted.md)
- [A set that was never read showed its old keys by an `equals` that threw](bug-old-keys-shown-by-equals.md)
- [A memo's value showed the order of the set that was its key](bug-order-of-a-key.md)
- [Any `groupingBy` or `distinct` refused a job that passed on a memo's arrays](bug-streams-seemed-to-compare-everything.md)
- [Commons Math's tests and distributions failed for a generator that they never used](bug-unused-generators-read-the-clock.md)
- [A change was lost to a continuation that read only a range or an entry](bug-range-or-entry-hides-its-original.md)
- [`any` said true for a task that plain Java never makes](bug-any-of-tasks-that-are-never-made.md)
- [A shared task could not give back its list of arrays](bug-lent-collection-seemed-changed.md)
- [A change to a memo's list was lost if a join's function had handed it out](bug-maker-hands-out-memos-values.md)
- [A cleared hash table of a library's showed how far it had grown](bug-cleared-table-shows-its-capacity.md)
- [A memo's key was taken to keep what it had lost](bug-keys-that-seemed-whole.md)
- [An `==` in `compareTo` was taken for a short cut, though it decided](bug-short-cut-that-decides.md)
- [A static table of things seen passed for a memo](bug-seen-tables-passed-for-memos.md)
- [Two methods, rows or objects filled one memo table differently](bug-one-table-two-meanings.md)
- [Two locals that were made alike passed for one](bug-locals-made-alike.md)
- [A job caught an exception that only its empty memo threw](bug-caught-memo-exception.md)
- [A memo's object had another hash code in each task](bug-identity-hash-of-a-memos-object.md)
- [A helper package was trusted like a library](bug-other-packages-were-trusted.md)
- [A constant that the root's constructor passed on arrived as a copy](bug-roots-constructor-hands-on-a-copy.md)
- [A lone root read a stale view of a static list](bug-lone-root-reads-a-stale-view.md)
- [A search's cost of -0.0 came back as 0.0](bug-sign-of-a-zero-cost.md)
- [Textbook uses of static fields, and Commons Math's field matrices, failed](bug-textbook-statics-refused.md)
- [A tree whose comparator has a tolerance answers otherwise once it has travelled (open)](bug-tree-with-a-tolerance.md)

### Lost jobs and results

- [A busy grid stopped replacing keepers](bug-busy-heirs.md)
- [Keepers left before their heirs had heard](bug-whole-committee-leaves.md)
- [A result was not copied past full peers](bug-results-stop-at-full-peers.md)
- [An emptied holder still counted as a copy](bug-emptied-holder-still-counts.md)
- [Renewed members lost their seats](bug-renewed-keepers.md)
- [A failed job's inputs were fetched only once](bug-failed-jobs-inputs.md)
- [A job ended as done with a value that nothing could read](bug-unreadable-result.md)
- [Output was lost with status 0](bug-lost-output.md)
- [A failed export emptied the file that was there](bug-spoilt-files.md)
- [Two lying keepers could erase a saved job](bug-liars-erase-a-job.md)
- [One restart stranded a job whose committee was down to five](bug-last-five-keepers.md)
- [A failed fsync was tried again and believed](bug-failed-fsync.md)
- [Invitations made at once were not recorded](bug-lost-invitations.md)
- [A moved local grid came up empty](bug-moved-grid.md)
- [Damaged copies of a result still counted](bug-damaged-copies-count.md)
- [`quarry leave` lost every result](bug-leave-loses-results.md)
- [`quarry leave` went when it should stay, and stayed when it could go](bug-leave-misjudges.md)
- [One peer with no room kept newcomers from getting a result](bug-full-peer-delays-copies.md)
- [On a small grid, a blackout with two lost disks stranded jobs](bug-blackout-with-lost-keepers.md)
- [A result could not be read although good copies existed](bug-good-copies-out-of-reach.md)
- [`leave` erased a machine that had signed for a seat](bug-leave-erases-a-promised-heir.md)
- [Revocations in a row lost other members' jobs](bug-revocations-at-once.md)
- [A committee that was down to its quorum was stranded by its next restart](bug-bare-quorum.md)
- [Jobs on small grids lost their spare seat, or never got it](bug-spare-seat-missing.md)
- [A second `leave` could erase the last copies of a result](bug-second-leave-loses-a-result.md)
- [A refused `leave` succeeded at the second try, and lost the job](bug-second-leave-forgets-a-hand-over.md)
- [A loop of `revoke` lost a result on a large grid](bug-revoke-misses-the-holders.md)
- [A sleeper lost its seat, and a keeper that was gone kept its own](bug-wrong-seat-vacated.md)
- [A power cut could make a sound folder look restored](bug-power-cut-looks-like-a-restore.md)
- [A peer that could not vote still took seats](bug-seats-without-votes.md)
- [Members who left at once could count on each other](bug-leavers-trust-stale-words.md)
- [Two losses, a restored folder and a restart stranded jobs](bug-two-losses-a-backup-and-a-restart.md)
- [Two keepers whose disks hung stopped every hand-over](bug-hung-disks-stop-hand-overs.md)
- [A crowd of unfinished jobs kept its keepers too busy to end any](bug-crowd-of-jobs.md)
- [`revoke` took the last copy of a result when nobody had room for it](bug-revoke-takes-the-last-copy.md)
- [`revoke` took a holder's silence for "all has moved"](bug-silent-holder-counts-as-settled.md)
- [A slow or full heir kept a large job short of keepers](bug-slow-heir-holds-a-seat-open.md)
- [On two members, `leave` was refused beside an idle peer](bug-lone-holder-cannot-leave.md)

### Security and crashes

- [A library ran its own code while a job was compiled](bug-compiler-plugin.md)
- [One message ended a peer](bug-one-message-ends-a-peer.md)
- [A hint of 299 bytes ended a peer](bug-hint-ends-a-peer.md)
- [A revocation from a copy of the operator's folder did nothing](bug-stale-copy-revoke.md)
- [After a restored folder had rotated its key, revoke revoked nobody](bug-revoke-after-rotating-a-copy.md)
- [A step in an initialiser could not be cancelled or paused](bug-initialisers-cannot-be-stopped.md)
- [A job within the limits filled the peers' own heaps](bug-job-fills-the-peers-heap.md)
- [A stranger's loans and ledgers filled a holder's heap](bug-strangers-fill-a-heap.md)
- [A peer announced whatever address its prober named](bug-false-address.md)
- [An honest relay was named for another member's bad frame](bug-blamed-relay.md)
- [A forged task ended the worker](bug-short-hash-ends-the-worker.md)
- [A sweep of jobs with large roots ended the peer that took them over HTTP](bug-large-roots-end-the-peer.md)
- [A revocation was undone by a copy of the operator's folder](bug-rival-charters.md)
- [`rotate` from a copy of the folder readmitted a revoked member](bug-rotation-forgets-a-rival.md)

### Jobs that a liar held up

- [One liar kept a job from starting](bug-liar-keeps-a-root-idle.md)
- [One burst of long checks stopped every job](bug-long-checks-stop-the-grid.md)
- [One false hint hung a checked task for good](bug-false-hint-hangs-a-checked-task.md)
- [One keeper stalled a job for as long as it liked](bug-keeper-stalls-a-job.md)
- [Any member kept voiding a job's large results](bug-false-losses.md)
- [Two honest workers and one wrong one never ended a job](bug-few-workers-never-end.md)
- [One needless loan held a job for ever](bug-endless-loans.md)
- [Catching a faulty machine stalled a job at f = 0](bug-caught-cheat-stalls-a-job.md)
- [A false "no solution" stood until all else was searched](bug-hidden-solution.md)
- [A backup could end the loan that it backed up](bug-stolen-tickets.md)
- [A thief could live on new deadlines](bug-returned-loans.md)
- [A host that backdated its lies was not shunned](bug-backdated-lies.md)
- [A lying board could still aim the whole grid at one peer](bug-lying-board-aims-a-crowd.md)
- [One request for endless checks stopped other people's jobs](bug-endless-checks.md)
- [A long false item that claimed to be quick was run by the whole grid](bug-long-lie-claims-to-be-quick.md)
- [A witness that called every date too old held its hosts for ever](bug-witness-keeps-a-host-asking.md)
- [One member's endless checks kept the memory that other jobs needed](bug-checks-keep-their-memory.md)
- [A member can hide finished work from a recovery with another cut (open)](bug-rival-cut-hides-finished-work.md)

### Searches that did not end

- [A search whose problem held a large map was never certified](bug-large-problem-never-certified.md)
- [With a long shared task, any and first stopped cancelling](bug-rounds-do-not-cancel.md)
- [Cycles among shared tasks could keep a job from ending](bug-cycles-never-end.md)
- [One exception under any took exponential time](bug-failure-under-any.md)
- [A deep chain of shared tasks took a round for each call](bug-deep-shared-chain.md)
- [Games with cycles did not end, or failed though one side wins](bug-drawn-games.md)
- [Advice walked the whole proof again in every step](bug-advice-walks-the-proof.md)
- [Long cycles and chains were given up and started again for ever](bug-long-cycles-start-again.md)
- [Shared tasks above a search took exponential time under `quarry run`](bug-shared-tasks-above-a-search.md)
- [A cycle through a search or a checked task did not end](bug-cycles-through-searches.md)
- [A cycle that took more fuel than one task may was started again for ever](bug-longest-cycles-never-end.md)
- [The second walk of an endless probe could fill the heap](bug-retrace-fills-the-heap.md)
- [A long search in a cycle hid a true task after it](bug-long-search-in-a-cycle-hides-siblings.md)
- [Games below shared tasks began each step with an empty table](bug-inlined-games-start-cold.md)
- [An `any` waits for long searches to the left of a true task (open)](bug-any-waits-for-long-searches.md)

### Other jobs and calls that did not end, or were late

- [A job whose step left a graph of over 4 MiB never ended](bug-large-graph-never-ends.md)
- [A job whose tasks fit no worker stopped other researchers' jobs](bug-hungry-job-stops-others.md)
- [The cache dropped values that joins waited for](bug-waiting-values-are-evicted.md)
- [A recursion 99,000 deep and a formula of 90,000 kept losing their progress](bug-huge-jobs-lose-their-progress.md)
- [A large submission never answered](bug-submit-never-answers.md)
- [A job could neither end nor be cancelled](bug-locked-value.md)
- [Cached inputs kept a result out](bug-idle-inputs-keep-results-out.md)
- [One researcher's results filled the keepers](bug-results-overfill-keepers.md)
- [A revoked member's job ran for ever](bug-revoked-job-never-ends.md)
- [Python callbacks that waited for jobs hung the client](bug-python-callback-hang.md)
- [Each late reply started another polling loop](bug-polls-multiply.md)
- [A long job with `--memory 400m` starved every job that needed 1g](bug-large-memory-jobs-starve.md)
- [A job with `--memory` stood still for two minutes at a time](bug-paused-orphans-keep-the-memory.md)
- [A peer that was cut off listed most of the grid as dead for good](bug-cut-off-peer-lists-the-grid-as-dead.md)
- [A hidden peer kept relays that nobody could dial](bug-hidden-relays.md)
- [Peers with full disks held jobs up, and flooded their logs](bug-full-disks-hold-jobs-up.md)
- [A job that found no checkers stopped other jobs](bug-stranded-checks-stop-other-jobs.md)
- [A peer with hung workers held an old task for most of a minute](bug-hung-peer-holds-an-old-task.md)
- [A check waited a minute on an idle peer](bug-check-waits-out-a-ration.md)
- [Idle peers waited far longer than two seconds for work](bug-idle-peers-wait-too-long.md)
- [With thousands of jobs, list and names stopped working](bug-long-list-fails.md)
- [A reader that stalled kept every large result from the others](bug-stalled-reader.md)
- [Finished rounds sometimes ran again after a blackout](bug-rounds-run-again.md)
- [A job that had waited for disk room took minutes to end](bug-lost-data-is-made-again-late.md)
- [A holder that awaited its checks was backed up too soon](bug-early-backups-of-checked-tasks.md)
- [A recursion 99,000 deep and a formula of 90,000 took minutes on a grid](bug-tiny-tasks-of-huge-jobs.md)
- [Two peers each waited for the other to do one task](bug-holders-wait-for-each-other.md)
- [Two large values kept each other out](bug-values-split-the-room.md)
- [A large result could not be read over a slow link](bug-slow-link-cannot-read-a-result.md)
- [A job with a large input was never saved over a slow uplink](bug-slow-uplink-never-saves-a-job.md)
- [A peer on a slow link flooded it, and gave up its fetches](bug-slow-link-floods-a-peers-fetch.md)
- [On two members, long checks held other jobs up while cores idled](bug-checks-wait-while-cores-idle.md)
- [Frozen relays held jobs up for half a minute](bug-frozen-relays.md)
- [A stall of 9 to 12 s in mid-upload ended a submission](bug-stall-in-mid-upload.md)
- [Python went on watching handles that were dropped](bug-python-watches-dropped-handles.md)

### Other broken promises

- [The release archive lacked the Python package](bug-archive-lacks-the-python-package.md)
- [A saved job was told "busy"](bug-busy-but-saved.md)
- [Python cut callbacks off at exit, and `verify` refused keys that collide](bug-callbacks-cut-off-and-colliding-keys.md)
- [A cancel did not stop an audit](bug-cancel-does-not-stop-an-audit.md)
- [The Java client could not do without its first contacts](bug-clients-learn-no-peers.md)
- [A volunteer who gave one core had two busy for minutes](bug-core-limit-is-passed.md)
- [Nothing could mend a damaged charter](bug-damaged-charter-cannot-be-mended.md)
- [0.2.0's export of a retired job no longer verified](bug-earlier-export-of-a-retired-job.md)
- [A project as an editor saves it was busy for ever, or a bug in Quarry](bug-editors-projects.md)
- [A failed `service install` forgot the service's options](bug-failed-install-forgets-options.md)
- [Status and profiles showed false figures](bug-false-figures.md)
- [`status` said "a long task is running" when none was](bug-false-long-task.md)
- [Other programs' files stopped a peer and `leave`](bug-foreign-files-in-a-profile.md)
- [A peer that stopped on a full drive raised the alarm for bugs](bug-full-drive-called-a-bug.md)
- [A member with no room stopped `quarry leave`](bug-full-heir-stops-leave.md)
- [A full list of jobs took no new ones](bug-full-list-hides-new-jobs.md)
- [A client waited on the same few silent gateways](bug-gateways-behind-firewalls.md)
- [A half-saved job keeps its keepers from leaving (open)](bug-half-saved-job-blocks-leave.md)
- [A new job's input took a folder past `disk_mb`](bug-inputs-pass-the-disk-limit.md)
- [`status` said that no keeper answered while most did](bug-keepers-said-not-to-answer.md)
- [After an upgrade, a retry with the same Idempotency-Key got 409 (partly open)](bug-key-reused-after-upgrade.md)
- [`submit` refused a root task that `run` accepted](bug-large-root-refused.md)
- [The Java client threw on the status of a job with a large value](bug-large-value-in-status.md)
- [`leave` hung if the peer was just starting](bug-leave-at-a-start-hangs.md)
- [`quarry limits` erased comments and did not know "none"](bug-limits-file.md)
- [One silent gateway left a researcher's list to a liar](bug-list-rests-on-one-gateway.md)
- [A local grid did not start after a revocation, and its copy joined it](bug-local-grid-with-a-revoked-peer.md)
- [A name of 64 hex digits found no job](bug-name-like-an-id.md)
- [After a blackout, a stale ledger could still send a job back by several rounds](bug-named-holder-outranks-progress.md)
- [A researcher who is revoked and invited again has an empty list (partly open)](bug-new-invitation-loses-the-list.md)
- [An offline peer logged every dial](bug-offline-peer-floods-its-log.md)
- [An old copy of the operator's folder gave out a revoked key](bug-old-copy-gives-a-revoked-key.md)
- [Release 0.2.0 opened data that it could not read](bug-old-release-opens-new-data.md)
- [One thread's mistake failed the other calls of a shared Java client](bug-one-thread-fails-a-shared-client.md)
- [Two taps cancelled a job, and the page showed false things](bug-page-cancels-by-accident.md)
- [A full disk made a valid job "refused", and bad jobs gave 500](bug-passing-trouble-refused.md)
- [An ended job's profile differed between peers](bug-profiles-differ.md)
- [The Python client waited 180 s for a frozen peer](bug-python-waits-for-a-frozen-peer.md)
- [`status` showed the same figures after 5 s, with no reason](bug-regained-work-without-a-reason.md)
- [Peers kept relays inside their own campus firewall](bug-relays-inside-the-firewall.md)
- [The release failed in an accented folder, and lacked its debugger](bug-release-does-not-start.md)
- [A client forgot good peers for a short list](bug-remembered-peers-run-short.md)
- [A restored folder that was then rotated cannot renew later members](bug-renewal-after-restore-and-rotation.md)
- [Following the upgrade steps took away the right to submit](bug-renewal-drops-terms.md)
- [Replacing all first contacts split the grid for half an hour](bug-replaced-contacts-split-the-grid.md)
- [`replay --with` crashed if the task held an `Arrays.asList`](bug-replay-crashes-on-an-arrays-list.md)
- [`replay --with` could not run a failure inside a search](bug-replay-of-a-search.md)
- [A retired or revoked job was called certified](bug-retired-job-called-certified.md)
- [A keyed retry of a resumption was refused though its job was saved](bug-retried-resumption-refused.md)
- [submit said "refused" of a saved job if its ticket did not fit the disk](bug-saved-but-refused.md)
- [The profile of a search showed almost no span](bug-searches-have-no-span.md)
- [A peer that sent large values over a slow link was taken for dead (partly open)](bug-sender-on-a-slow-link-is-taken-for-dead.md)
- [Slow bytes that came through a relay counted as the relay's](bug-slow-bytes-through-a-relay.md)
- [A few holders on slow links held up a fast peer's fetch](bug-slow-holders-hold-up-a-fast-peer.md)
- [`status` called a live job stranded while large values crossed slow links](bug-slow-links-look-stranded.md)
- [Four small faults of the clients](bug-small-faults-of-the-clients.md)
- [A peer with many jobs threw while it sorted them](bug-sort-by-a-moving-clock.md)
- [A frozen gateway made a waiting client leak threads](bug-threads-wait-for-a-frozen-gateway.md)
- [A crash forgot ten minutes of traffic](bug-traffic-forgotten-in-a-crash.md)
- [A failed fetch was called a result that does not repeat](bug-unfetched-checks.md)
- [An upload waited up to 40 s for a frozen gateway](bug-upload-to-a-frozen-gateway.md)
- [`result --wait` did not wait for a silent grid](bug-wait-gives-up-at-once.md)
- [A job's figures stood still with no reason given](bug-wait-without-a-reason.md)
- [A wrong date made one Idempotency-Key two jobs](bug-wrong-date-forgets-keys.md)

### Tests

- [Runs passed although promises were broken](bug-judges-that-could-not-see.md)
- [`chaos` drew few of the faults that the promises cover](bug-chaos-drew-too-little.md)
- [The measure of waits for work reported waits that nobody had](bug-false-waits-for-work.md)
- [Fault tests that were changed or deleted with no second reader](bug-tests-changed-after-a-failure.md)
- [Tests that passed only on some seeds](bug-tests-that-passed-by-their-seed.md)
- [The worker's tests hung or timed out on a busy machine](bug-worker-tests-hang.md)
- [A search's test passed or failed by the garbage collector](bug-budget-depended-on-the-collector.md)
