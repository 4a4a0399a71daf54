# Bugs

Each file says how a bug showed, its cause, its fix, its test and its cost. See also [the promise check](../promise-check-0.3.md), [jobs against plain Java](../plain-java-batches.md),
[the review of changed tests](../changed-tests-0.3.md), [the limits on hearsay](../hearsay.md) and [what the fixes cost](../cost-0.3.md).

## Wrong answers

- [One member could change a certified result through the table of shared tasks](poisoned-table.md)
- [A shared task's kept value was of a class that had been unloaded](tables-outlive-their-classes.md)
- [A pointer in a C task's state gave a wrong value](pointers-in-states.md)
- [A dissent was dropped when its task was no longer needed](dropped-dissent.md)
- [An outcome that was known to be false became a job's end](discredited-outcome-becomes-the-end.md)
- [An argument arrived changed, on Windows and from Python](arguments-that-changed.md)
- [An ended job's parts were guessed from its value's encoding](parts-guessed-from-a-value.md)
- [With several slots, the search table gave another task's value](torn-table-entry.md)
- [bestMove gave a losing move](losing-best-move.md)
- [One job could read and change another's exceptions](exceptions-reach-other-jobs.md)
- [Tasks wrote to one array through a static buffer](static-buffer-is-shared.md)
- [A job got two ends](second-end.md)
- [Restored backups gave a job two ends (open for images of whole drives)](two-backups-on-five-keepers.md)
- [The hash codes of the JDK's enums differed between peers](enum-hashes-show-addresses.md)
- [A job's own stream class ran the JDK's streams in parallel](streams-run-on-real-threads.md)
- [Python ran another root task than the command](python-runs-another-root.md)
- [Python's `map` ran other code or settings than the script had](map-ran-other-code.md)
- [Python's `[""]` arrived as `[]`](python-empty-item.md)
- [Text changed on its way to the user](misprinted-text.md)
- [A BitSet was printed as its words](bitset-printed-as-words.md)
- [One liar could overwrite a job's static table](liar-overwrites-a-table.md)
- [A stack overflow made other jobs fail, and was called a bug in Quarry](overflow-spoils-other-jobs.md)
- [Two jobs with one nonce shared a table, and steps raced for a number's text](jobs-share-a-memory.md)
- [A comparator with fields changed a search's problem](comparator-changes-a-problem.md)
- [A shunned host failed a good job as unrepeatable](shunned-host-fails-a-good-job.md)
- [HTTP gave a cut-off value as whole and certified](cut-value-passes-for-whole.md)
- [A root's public constructor was ignored if the record had as many components](wrong-constructor.md)
- [A cheat with a hundred false values went uncaught at f = 0](frequent-cheat-goes-uncaught.md)
- [A game with a cycle failed at a position that its score did not depend on](needless-position-fails-a-game.md)
- [What 0.2.0 got wrong would have outlived it](old-shunnings.md)
- [`replay --with` ran the wrong lambda](replay-takes-another-lambda.md)
- [HTTP and Python gave a doubtful result with no warning](convicted-left-out-of-results.md)
- [Python changed some arguments silently](python-text-arguments.md)
- [`replay --with` lost identities and orders](replay-loses-identity-and-order.md)
- [A job at f = 0 ended with a false value while the audit that exposed it still ran](job-ends-before-its-audit.md)
- [With two HTTP servers for one profile, a job could run another's code](two-servers-for-one-profile.md)
- [`replay --with` gave wrong answers for constants and for an own collection's fields](replay-takes-a-copy-for-a-constant.md)
- [One submission from a clock that was ahead kept its name for good](wrong-clock-keeps-a-name.md)
- [A name meant an older job as the holders of a list took turns to sleep](list-holders-take-turns.md)

## Plain Java

- [A job with Guava 33.8.0 was refused](stale-type-annotations.md)
- [The analysis of static fields guessed "harmless"](static-fields-guessed-harmless.md)
- [A read-only sorted map lost its comparator](read-only-map-loses-its-order.md)
- [An object did not stay one object](one-object-became-two.md)
- [Writes were lost with no failure](lost-writes.md)
- [Some substitutes were not the JDK's methods](substitutes-differ-from-the-jdk.md)
- [Static state that the manual allows was refused](harmless-statics-refused.md)
- [A step's fuel depended on the worker's history](fuel-depends-on-history.md)
- [A task of 13 seconds failed for running ten minutes](quick-calls-are-overpriced.md)
- [A constructor's `List` parameter was refused](list-argument-is-refused.md)
- [A search gave a wrong optimum when a node held one of the problem's objects](search-copies-the-problem.md)
- [Collections arrived as others that behave differently](collections-arrive-as-others.md)
- [The manual misdescribed the function that makes a join's tasks](function-of-a-join.md)
- [Right programs with memos were refused](memos-refused.md)
- [A memo's key could lose what its value depends on](memo-keys-lost-something.md)
- [A change that was put back went unseen](undone-changes-unseen.md)
- [Two tasks' copies of a memo's array could be told apart](memo-twins-compared.md)
- [A static field that counted as never read lost tasks' writes](never-read-fields-showed.md)
- [Backtracking, and graphs that each task resets, were refused](scratch-space-refused.md)
- [Initialisers saw other values than in plain Java, and libraries' collections were trusted](late-initialisers-unseen.md)
- [A search gave a wrong optimum when its data was set on first use](memos-arrays-in-searches.md)
- [A checked task that gave back a static array lost writes to it](checked-task-gives-a-static.md)
- [A travelled view could be cast to `ArrayList`](cast-of-a-travelled-view.md)
- [Commons Math's polynomials, Stirling numbers and derivatives failed](commons-math-caches.md)
- [`Function.identity()` and `f.andThen(g)` could not travel](composed-functions-stay-behind.md)
- [A library's class ran without the changes of its failed initialiser](failed-initialiser-registers-nothing.md)
- [A list that grows on demand showed how far earlier tasks had taken it](growing-list-shows-its-length.md)
- [Initialisers that plain Java runs amid a task gave other values](initialisers-amid-a-task.md)
- [A library's `clear` was trusted to forget everything](library-clear-trusted.md)
- [A set that was never read showed its old keys by an `equals` that threw](old-keys-shown-by-equals.md)
- [A memo's value showed the order of the set that was its key](order-of-a-key.md)
- [Any `groupingBy` or `distinct` refused a job that passed on a memo's arrays](streams-seemed-to-compare-everything.md)
- [Commons Math's tests and distributions failed for a generator that they never used](unused-generators-read-the-clock.md)
- [A change was lost to a continuation that read only a range or an entry](range-or-entry-hides-its-original.md)
- [`any` said true for a task that plain Java never makes](any-of-tasks-that-are-never-made.md)
- [A shared task could not give back its list of arrays](lent-collection-seemed-changed.md)
- [A change to a memo's list was lost if a join's function had handed it out](maker-hands-out-memos-values.md)
- [A cleared hash table of a library's showed how far it had grown](cleared-table-shows-its-capacity.md)
- [A memo's key was taken to keep what it had lost](keys-that-seemed-whole.md)
- [An `==` in `compareTo` was taken for a short cut, though it decided](short-cut-that-decides.md)
- [A static table of things seen passed for a memo](seen-tables-passed-for-memos.md)
- [Two methods, rows or objects filled one memo table differently](one-table-two-meanings.md)
- [Two locals that were made alike passed for one](locals-made-alike.md)
- [A job caught an exception that only its empty memo threw](caught-memo-exception.md)
- [A memo's object had another hash code in each task](identity-hash-of-a-memos-object.md)
- [A helper package was trusted like a library](other-packages-were-trusted.md)
- [A constant that the root's constructor passed on arrived as a copy](roots-constructor-hands-on-a-copy.md)
- [A lone root read a stale view of a static list](lone-root-reads-a-stale-view.md)
- [A search's cost of -0.0 came back as 0.0](sign-of-a-zero-cost.md)
- [Textbook uses of static fields, and Commons Math's field matrices, failed](textbook-statics-refused.md)
- [A tree whose comparator has a tolerance answers otherwise once it has travelled](tree-with-a-tolerance.md)

## Lost jobs and results

- [One keeper could make a result expire within an hour](backdated-end.md)
- [A busy grid stopped replacing keepers](busy-heirs.md)
- [Keepers left before their heirs had heard](whole-committee-leaves.md)
- [A result was not copied past full peers](results-stop-at-full-peers.md)
- [An emptied holder still counted as a copy](emptied-holder-still-counts.md)
- [Renewed members lost their seats](renewed-keepers.md)
- [A failed job's inputs were fetched only once](failed-jobs-inputs.md)
- [A job ended as done with a value that nothing could read](unreadable-result.md)
- [Output was lost with status 0](lost-output.md)
- [A failed export emptied the file that was there](spoilt-files.md)
- [Two lying keepers could erase a saved job](liars-erase-a-job.md)
- [One restart stranded a job whose committee was down to five](last-five-keepers.md)
- [A failed fsync was tried again and believed](failed-fsync.md)
- [Invitations made at once were not recorded](lost-invitations.md)
- [A moved local grid came up empty](moved-grid.md)
- [Damaged copies of a result still counted](damaged-copies-count.md)
- [`quarry leave` lost every result](leave-loses-results.md)
- [`quarry leave` went when it should stay, and stayed when it could go](leave-misjudges.md)
- [One peer with no room kept newcomers from getting a result](full-peer-delays-copies.md)
- [On a small grid, a blackout with two lost disks stranded jobs](blackout-with-lost-keepers.md)
- [A result could not be read although good copies existed](good-copies-out-of-reach.md)
- [`leave` erased a machine that had signed for a seat](leave-erases-a-promised-heir.md)
- [Revocations in a row lost other members' jobs](revocations-at-once.md)
- [A committee that was down to its quorum was stranded by its next restart](bare-quorum.md)
- [Jobs on small grids lost their spare seat, or never got it](spare-seat-missing.md)
- [A second `leave` could erase the last copies of a result](second-leave-loses-a-result.md)
- [A refused `leave` succeeded at the second try, and lost the job](second-leave-forgets-a-hand-over.md)
- [A loop of `revoke` lost a result on a large grid](revoke-misses-the-holders.md)
- [A sleeper lost its seat, and a keeper that was gone kept its own](wrong-seat-vacated.md)
- [A power cut could make a sound folder look restored](power-cut-looks-like-a-restore.md)
- [A peer that could not vote still took seats](seats-without-votes.md)
- [Members who left at once could count on each other](leavers-trust-stale-words.md)
- [Two losses, a restored folder and a restart stranded jobs](two-losses-a-backup-and-a-restart.md)
- [Two keepers whose disks hung stopped every hand-over](hung-disks-stop-hand-overs.md)
- [A crowd of unfinished jobs kept its keepers too busy to end any](crowd-of-jobs.md)
- [`revoke` took the last copy of a result when nobody had room for it](revoke-takes-the-last-copy.md)
- [`revoke` took a holder's silence for "all has moved"](silent-holder-counts-as-settled.md)
- [A slow or full heir kept a large job short of keepers](slow-heir-holds-a-seat-open.md)
- [On two members, `leave` was refused beside an idle peer](lone-holder-cannot-leave.md)

## Security and crashes

- [A library ran its own code while a job was compiled](compiler-plugin.md)
- [One message ended a peer](one-message-ends-a-peer.md)
- [A hint of 299 bytes ended a peer](hint-ends-a-peer.md)
- [A revocation from a copy of the operator's folder did nothing](stale-copy-revoke.md)
- [After a restored folder had rotated its key, revoke revoked nobody](revoke-after-rotating-a-copy.md)
- [A step in an initialiser could not be cancelled or paused](initialisers-cannot-be-stopped.md)
- [A job within the limits filled the peers' own heaps](job-fills-the-peers-heap.md)
- [A stranger's loans and ledgers filled a holder's heap](strangers-fill-a-heap.md)
- [A peer announced whatever address its prober named](false-address.md)
- [An honest relay was named for another member's bad frame](blamed-relay.md)
- [A forged task ended the worker](short-hash-ends-the-worker.md)
- [A sweep of jobs with large roots ended the peer that took them over HTTP](large-roots-end-the-peer.md)
- [A revocation was undone by a copy of the operator's folder](rival-charters.md)
- [`rotate` from a copy of the folder readmitted a revoked member](rotation-forgets-a-rival.md)

## Jobs that a liar held up

- [One liar kept a job from starting](liar-keeps-a-root-idle.md)
- [One burst of long checks stopped every job](long-checks-stop-the-grid.md)
- [One false hint hung a checked task for good](false-hint-hangs-a-checked-task.md)
- [One keeper stalled a job for as long as it liked](keeper-stalls-a-job.md)
- [Any member kept voiding a job's large results](false-losses.md)
- [Two honest workers and one wrong one never ended a job](few-workers-never-end.md)
- [One needless loan held a job for ever](endless-loans.md)
- [A liar filled an idle grid with a job that had ended](ended-job-fills-an-idle-grid.md)
- [A liar sat on a job's tasks, and its needless loans kept their backups waiting](sitter-with-needless-loans.md)
- [Cancelled jobs put honest lenders in debt](cancels-put-honest-lenders-in-debt.md)
- [Repeated searches put honest lenders in debt](searches-put-honest-lenders-in-debt.md)
- [Voters who had passed a specimen and left held a job, and had it done again](voters-who-left.md)
- [Catching a faulty machine stalled a job at f = 0](caught-cheat-stalls-a-job.md)
- [A false "no solution" stood until all else was searched](hidden-solution.md)
- [A backup could end the loan that it backed up](stolen-tickets.md)
- [A thief could live on new deadlines](returned-loans.md)
- [A host that backdated its lies was not shunned](backdated-lies.md)
- [A lying board could still aim the whole grid at one peer](lying-board-aims-a-crowd.md)
- [One request for endless checks stopped other people's jobs](endless-checks.md)
- [A long false item that claimed to be quick was run by the whole grid](long-lie-claims-to-be-quick.md)
- [A witness that called every date too old held its hosts for ever](witness-keeps-a-host-asking.md)
- [One member's endless checks kept the memory that other jobs needed](checks-keep-their-memory.md)
- [A member could hide finished work from a recovery with another cut](rival-cut-hides-finished-work.md)

## Searches that did not end

- [A search whose problem held a large map was never certified](large-problem-never-certified.md)
- [With a long shared task, any and first stopped cancelling](rounds-do-not-cancel.md)
- [Cycles among shared tasks could keep a job from ending](cycles-never-end.md)
- [One exception under any took exponential time](failure-under-any.md)
- [A deep chain of shared tasks took a round for each call](deep-shared-chain.md)
- [Games with cycles did not end, or failed though one side wins](drawn-games.md)
- [Advice walked the whole proof again in every step](advice-walks-the-proof.md)
- [Long cycles and chains were given up and started again for ever](long-cycles-start-again.md)
- [Shared tasks above a search took exponential time under `quarry run`](shared-tasks-above-a-search.md)
- [A cycle through a search or a checked task did not end](cycles-through-searches.md)
- [A cycle that took more fuel than one task may was started again for ever](longest-cycles-never-end.md)
- [The second walk of an endless probe could fill the heap](retrace-fills-the-heap.md)
- [A long search in a cycle hid a true task after it](long-search-in-a-cycle-hides-siblings.md)
- [Games below shared tasks began each step with an empty table](inlined-games-start-cold.md)
- [An `any` waited for long searches to the left of a true task](any-waits-for-long-searches.md)

## Other jobs and calls that did not end, or were late

- [A large value was never shown while one keeper alone could store it](large-value-beside-bad-disks.md)
- [On six members, a disk that kept relapsing had its jobs handed over again and again](relapsing-disk-hands-over.md)
- [A job whose step left a graph of over 4 MiB never ended](large-graph-never-ends.md)
- [A job whose tasks fit no worker stopped other researchers' jobs](hungry-job-stops-others.md)
- [The cache dropped values that joins waited for](waiting-values-are-evicted.md)
- [A recursion 99,000 deep and a formula of 90,000 kept losing their progress](huge-jobs-lose-their-progress.md)
- [A large submission never answered](submit-never-answers.md)
- [A job could neither end nor be cancelled](locked-value.md)
- [Cached inputs kept a result out](idle-inputs-keep-results-out.md)
- [One researcher's results filled the keepers](results-overfill-keepers.md)
- [A revoked member's job ran for ever](revoked-job-never-ends.md)
- [Python callbacks that waited for jobs hung the client](python-callback-hang.md)
- [Each late reply started another polling loop](polls-multiply.md)
- [A long job with `--memory 400m` starved every job that needed 1g](large-memory-jobs-starve.md)
- [A job with `--memory` stood still for two minutes at a time](paused-orphans-keep-the-memory.md)
- [A peer that was cut off listed most of the grid as dead for good](cut-off-peer-lists-the-grid-as-dead.md)
- [A hidden peer kept relays that nobody could dial](hidden-relays.md)
- [Peers with full disks held jobs up, and flooded their logs](full-disks-hold-jobs-up.md)
- [A job that found no checkers stopped other jobs](stranded-checks-stop-other-jobs.md)
- [A peer with hung workers held an old task for most of a minute](hung-peer-holds-an-old-task.md)
- [A check waited a minute on an idle peer](check-waits-out-a-ration.md)
- [Idle peers waited far longer than two seconds for work](idle-peers-wait-too-long.md)
- [With thousands of jobs, list and names stopped working](long-list-fails.md)
- [A reader that stalled kept every large result from the others](stalled-reader.md)
- [Finished rounds sometimes ran again after a blackout](rounds-run-again.md)
- [A job that had waited for disk room took minutes to end](lost-data-is-made-again-late.md)
- [A holder that awaited its checks was backed up too soon](early-backups-of-checked-tasks.md)
- [A recursion 99,000 deep and a formula of 90,000 took minutes on a grid](tiny-tasks-of-huge-jobs.md)
- [Two peers each waited for the other to do one task](holders-wait-for-each-other.md)
- [Two large values kept each other out](values-split-the-room.md)
- [A large result could not be read over a slow link](slow-link-cannot-read-a-result.md)
- [A job with a large input was never saved over a slow uplink](slow-uplink-never-saves-a-job.md)
- [A peer on a slow link flooded it, and gave up its fetches](slow-link-floods-a-peers-fetch.md)
- [On two members, long checks held other jobs up while cores idled](checks-wait-while-cores-idle.md)
- [Frozen relays held jobs up for half a minute](frozen-relays.md)
- [A stall of 9 to 12 s in mid-upload ended a submission](stall-in-mid-upload.md)
- [The only checker left never started its checks](last-checker-never-starts.md)
- [After a crash, three keepers lent the root at once](a-root-lent-three-times.md)
- [Two holders of a root ran the job side by side](two-holders-of-a-root.md)
- [Ten seconds, twice over](ten-seconds-twice.md)
- [Python went on watching handles that were dropped](python-watches-dropped-handles.md)
- [Needless tasks held every core, and a failed graph never ended](needless-tasks-hold-every-core.md)
- [A host did not find the few unlisted peers that gave cores](few-volunteers.md)
- [Steps of ten minutes took twice as long as they need](very-long-steps.md)

## Other broken promises

- [One member without a job's runtime jammed the deck of checkers](member-without-a-runtime-jams-the-deck.md)
- [A roster run that was killed left keys behind, and the next called its files unchanged](killed-roster-run.md)
- [The release archive lacked the Python package](archive-lacks-the-python-package.md)
- [A saved job was told "busy"](busy-but-saved.md)
- [Python cut callbacks off at exit, and `verify` refused keys that collide](callbacks-cut-off-and-colliding-keys.md)
- [A cancel did not stop an audit](cancel-does-not-stop-an-audit.md)
- [The Java client could not do without its first contacts](clients-learn-no-peers.md)
- [A volunteer who gave one core had two busy for minutes](core-limit-is-passed.md)
- [Nothing could mend a damaged charter](damaged-charter-cannot-be-mended.md)
- [0.2.0's export of a retired job no longer verified](earlier-export-of-a-retired-job.md)
- [A project as an editor saves it was busy for ever, or a bug in Quarry](editors-projects.md)
- [A failed `service install` forgot the service's options](failed-install-forgets-options.md)
- [Status and profiles showed false figures](false-figures.md)
- [`status` said "a long task is running" when none was](false-long-task.md)
- [Other programs' files stopped a peer and `leave`](foreign-files-in-a-profile.md)
- [A peer that stopped on a full drive raised the alarm for bugs](full-drive-called-a-bug.md)
- [A member with no room stopped `quarry leave`](full-heir-stops-leave.md)
- [A full list of jobs took no new ones](full-list-hides-new-jobs.md)
- [A client waited on the same few silent gateways](gateways-behind-firewalls.md)
- [A half-saved job kept its keepers from leaving](half-saved-job-blocks-leave.md)
- [A new job's input took a folder past `disk_mb`](inputs-pass-the-disk-limit.md)
- [`status` said that no keeper answered while most did](keepers-said-not-to-answer.md)
- [After an upgrade, a retry with the same Idempotency-Key got 409 (partly open)](key-reused-after-upgrade.md)
- [`submit` refused a root task that `run` accepted](large-root-refused.md)
- [The Java client threw on the status of a job with a large value](large-value-in-status.md)
- [`leave` hung if the peer was just starting](leave-at-a-start-hangs.md)
- [`quarry limits` erased comments and did not know "none"](limits-file.md)
- [One silent gateway left a researcher's list to a liar](list-rests-on-one-gateway.md)
- [A local grid did not start after a revocation, and its copy joined it](local-grid-with-a-revoked-peer.md)
- [A name of 64 hex digits found no job](name-like-an-id.md)
- [After a blackout, a stale ledger could still send a job back by several rounds](named-holder-outranks-progress.md)
- [A researcher who is revoked and invited again had an empty list](new-invitation-loses-the-list.md)
- [An offline peer logged every dial](offline-peer-floods-its-log.md)
- [An old copy of the operator's folder gave out a revoked key](old-copy-gives-a-revoked-key.md)
- [Release 0.2.0 opened data that it could not read](old-release-opens-new-data.md)
- [One thread's mistake failed the other calls of a shared Java client](one-thread-fails-a-shared-client.md)
- [Two taps cancelled a job, and the page showed false things](page-cancels-by-accident.md)
- [A full disk made a valid job "refused", and bad jobs gave 500](passing-trouble-refused.md)
- [An ended job's profile differed between peers](profiles-differ.md)
- [The Python client waited 180 s for a frozen peer](python-waits-for-a-frozen-peer.md)
- [`status` showed the same figures after 5 s, with no reason](regained-work-without-a-reason.md)
- [Peers kept relays inside their own campus firewall](relays-inside-the-firewall.md)
- [The release failed in an accented folder, and lacked its debugger](release-does-not-start.md)
- [A client forgot good peers for a short list](remembered-peers-run-short.md)
- [A restored folder that was then rotated could not renew later members](renewal-after-restore-and-rotation.md)
- [Following the upgrade steps took away the right to submit](renewal-drops-terms.md)
- [Replacing all first contacts split the grid for half an hour](replaced-contacts-split-the-grid.md)
- [`replay --with` crashed if the task held an `Arrays.asList`](replay-crashes-on-an-arrays-list.md)
- [`replay --with` could not run a failure inside a search](replay-of-a-search.md)
- [A retired or revoked job was called certified](retired-job-called-certified.md)
- [A keyed retry of a resumption was refused though its job was saved](retried-resumption-refused.md)
- [submit said "refused" of a saved job if its ticket did not fit the disk](saved-but-refused.md)
- [The profile of a search showed almost no span](searches-have-no-span.md)
- [A peer that sent large values over a slow link was taken for dead (partly open)](sender-on-a-slow-link-is-taken-for-dead.md)
- [Slow bytes that came through a relay counted as the relay's](slow-bytes-through-a-relay.md)
- [A few holders on slow links held up a fast peer's fetch](slow-holders-hold-up-a-fast-peer.md)
- [`status` called a live job stranded while large values crossed slow links](slow-links-look-stranded.md)
- [Four small faults of the clients](small-faults-of-the-clients.md)
- [A peer with many jobs threw while it sorted them](sort-by-a-moving-clock.md)
- [A frozen gateway made a waiting client leak threads](threads-wait-for-a-frozen-gateway.md)
- [A crash forgot ten minutes of traffic](traffic-forgotten-in-a-crash.md)
- [A failed fetch was called a result that does not repeat](unfetched-checks.md)
- [An upload waited up to 40 s for a frozen gateway](upload-to-a-frozen-gateway.md)
- [`result --wait` did not wait for a silent grid](wait-gives-up-at-once.md)
- [A job's figures stood still with no reason given](wait-without-a-reason.md)
- [A wrong date made one Idempotency-Key two jobs](wrong-date-forgets-keys.md)
- [Status miscounted running tasks, recoveries, work and the pace](miscounted-progress.md)
- [Damaged bytes were reported as "the keepers' disks are full"](damage-reported-as-full-disks.md)
- [A job ran once, and then failed to load](cached-rewrite-lacks-generated-classes.md)
- [Situations from other volunteer grids' bug reports](public-reports.md)

## Tests

- [Runs passed although promises were broken](judges-that-could-not-see.md)
- [`chaos` drew few of the faults that the promises cover](chaos-drew-too-little.md)
- [The measure of waits for work reported waits that nobody had](false-waits-for-work.md)
- [Fault tests that were changed or deleted with no second reader](tests-changed-after-a-failure.md)
- [Tests that passed only on some seeds](tests-that-passed-by-their-seed.md)
- [The worker's tests hung or timed out on a busy machine](worker-tests-hang.md)
- [A search's test passed or failed by the garbage collector](budget-depended-on-the-collector.md)
- [The first machine to see a credential paid for it](first-to-see-a-credential.md)
- [A liar's loan overflowed the oracle's stack](oracle-stack-overflow.md)

## Of release 0.4.0

- [A bug on a few machines failed a sound job as unrepeatable](a-bug-fails-a-sound-job.md)
- [All peers read new renewals within 30 s](all-peers-read-renewals-at-once.md)
- [A true task of an `any` hid another's write](any-hides-a-write.md)
- [Appeals gave cores to a job of a lower priority](appeals-pass-a-priority.md)
- [An argument ran another constructor, or lost a letter](argument-picks-another-constructor.md)
- [An array as a C state was cut to one element](array-state-is-cut.md)
- [An attempt dropped the writes of a task that threw](attempt-loses-writes.md)
- [A sound backup was set aside as damaged](backup-beside-a-later-log.md)
- [`bestMove` gave the last move for the first](best-move-after-a-cycle.md)
- [A peer's bounds added up to more than its heap](bounds-exceed-the-heap.md)
- [C states and numbers were cut without a word](c-states-and-longs-are-cut.md)
- [A cancelled job's profile had less work than `status` had shown](cancelled-account-below-status.md)
- [A table that travelled found a key that it had lost](changed-key-is-found-again.md)
- [After steady churn, a small side took itself for the grid](churn-hides-a-split.md)
- [A result's static object became its neighbour](constant-becomes-its-neighbour.md)
- [A hash set in the root's constructor lost its keys](constructor-loses-keys.md)
- [A value that a constructor made became another value](constructors-handles.md)
- [A gateway that was cut off held an upload for 26 s](cut-off-gateway-holds-an-upload.md)
- [A result was refused though the reader declared its classes](declared-class-is-not-enough.md)
- [A dedicated peer's workers starved on busy cores](dedicated-workers-starve.md)
- [One deep row made a whole sweep unreadable](deep-row-hides-a-sweep.md)
- [Deleting the old archive after an upgrade stopped saved jobs](deleted-archive-stops-old-jobs.md)
- [A disk that read zeros lost sound data](disk-reads-zeros.md)
- [A false value won while its panel still sat](disputes-lapse.md)
- [False parts were shown as certified during a dispute](doubted-parts-are-shown.md)
- [Each `renew` drew everyone's turn again](each-renewal-redraws-the-turns.md)
- [A checker that claimed to be free checked a quarter more](eager-checker.md)
- [A patch of the JDK, or an upgrade by hand, stranded running jobs](earlier-runtime-dropped.md)
- [Eased rules let wrong values through again](eased-rules-of-identity.md)
- [A peer that was emptied while it ran still counted as a copy](emptied-while-running.md)
- [Shared tasks with equal hash sets were not shared](equal-hash-sets-are-not-shared.md)
- [Thousands of equal tasks killed or froze peer after peer](equal-tasks.md)
- [Seventeen failed jobs locked their researcher out](failed-jobs-fill-the-share.md)
- [A gateway's false progress held an upload for minutes](false-progress-of-an-upload.md)
- [`&all[0]` gave a C task one element](first-element-of-an-array.md)
- [A join of tiny tasks could be left with no check](forgotten-crumbs.md)
- [A restart forgot a dispute, and a false value won](forgotten-disputes.md)
- [Unlocking a free lock did not throw](free-lock-is-unlocked.md)
- [A frozen worker was never replaced](frozen-worker.md)
- [A lying gateway could show a disputed part](gateway-shows-disputed-part.md)
- [A job waited for ever if one of its graphs fitted no check](graph-fits-no-check.md)
- [Half a surrogate pair in an exception's message became `?`](half-a-pair-in-a-message.md)
- [A hand-over during a recovery lost all the work below](hand-over-during-a-recovery.md)
- [A `HashMap` lost keys, and addresses decided what a key was asked](hash-table-loses-keys.md)
- [A later lie, or another job, hid the sign of a shared bug](hidden-specimens.md)
- [A restart lost most of a loop's certified work](hinted-link-loses-a-loop.md)
- [HTTP refused a folder's icon, and hid a conviction](http-differs-from-the-command.md)
- [The HTTP API missed a renewal, and told a revoked member to retry](http-misses-a-members-standing.md)
- [A read that hung stopped a peer that seemed alive](hung-read.md)
- [Tasks that need over half a heap, and do not say so, were late](hungry-tasks-are-late.md)
- [Breaking ties by identity hash code dropped elements](identity-hash-ties.md)
- [An input that was replaced during a submission arrived cut or mixed](input-replaced-while-read.md)
- [Inputs were let go before the end that frees them was written](inputs-freed-before-the-end.md)
- [Jobs that each fitted alone waited for each other's memory](jobs-wait-for-each-others-memory.md)
- [A reused key gave the earlier job for data that the root refuses](key-reused-with-refused-data.md)
- [A failed job's large inputs were never repaired](large-inputs-not-repaired.md)
- [A failed job may keep fewer than 16 MiB of its earlier parts (open)](large-parts-before-a-failure.md)
- [A queued deletion removed a confirmed copy](late-deletion.md)
- [`leave` deleted a database that was set aside](leave-deletes-damaged-db.md)
- [A lender could have its holder dial any peers, without limit](lender-has-a-holder-dial.md)
- [Three liars could erase a job that had run for a whole retention](liars-erase-an-old-job.md)
- [Liars could take keepers' seats by calling themselves steady](liars-take-seats.md)
- [Ranges of a file with bare carriage returns had the wrong lines](lines-that-end-with-a-return.md)
- [A linked job folder ran its C, not its Java](linked-folder-runs-its-c.md)
- [A subclass of `HashSet` got the linked class's methods](linked-methods-leak.md)
- [Shared tasks that pass a list down failed at 50,000 levels](loans-take-a-level.md)
- [At f = 0, a short cut had a whole job done again](lone-peer-voids-its-job.md)
- [One liar held the end of nearly every long job for minutes](lone-vote-with-no-fuel.md)
- [C's `powl` computed in `double`](long-doubles-in-c.md)
- [A long `BigInteger` froze the Python process](long-integer-freezes-python.md)
- [Long methods were refused as not valid](long-methods-refused.md)
- [Long shared tasks ran on many peers](long-shared-tasks-leave-rounds.md)
- [Loops of `Step.forward` starved other researchers](loops-starve-other-jobs.md)
- [Lost alarms released a false value](lost-alarms-release-a-false-value.md)
- [A global that one C task set for another gave a wrong value](lost-globals.md)
- [One lost message made a save of 9 MiB take 15 s](lost-offers-of-segments.md)
- [A lost or shared upload gave "refused" or "busy" for a valid job](lost-upload-is-a-refusal.md)
- [A value that is lost before its sync hangs its job](lost-value-is-never-redone.md)
- [A lowered `cores` was passed during long library calls](lowered-cores-are-passed.md)
- [`@PerTask` on a class broke `==` with its constants](marked-constant-travels.md)
- [A peer ignored the mended release for a day](mended-release-ignored.md)
- [Method references threw false `ClassCastException`s](method-references-cast.md)
- [A sweep misread its table](misread-tables.md)
- [A missing number in a single column dropped its row](missing-number-drops-its-row.md)
- [Moving a profile dropped the earlier runtime](moved-profile-drops-a-runtime.md)
- [A multi-release library ran its oldest classes](multi-release-jar.md)
- [Mute connections kept members out](mute-sockets-keep-members-out.md)
- [After a clock was put back 14 s, a name gave the older job](name-after-the-clock-steps-back.md)
- [A name gave an older job's value if two machines' clocks differed](names-and-two-clocks.md)
- [Joins with a function nested only 50,000 deep](narrow-joins-count-twice.md)
- [Needless loans slowed a job to the pace of one peer](needless-loans-crowd-a-job-out.md)
- [A needless loop or tree holds up the failure to its left](needless-loop-holds-up-a-failure.md)
- [Newcomers took no copy of a result that ended while dates were behind](newcomers-refuse-backdated-results.md)
- [Seconds at the limit of processes broke a peer until it restarted](no-new-thread.md)
- [A grid of one member showed no finished parts](no-parts-on-a-grid-of-one.md)
- [A job waited for ever for room for its value](no-room-for-a-value.md)
- [A failed migration left a folder that the old release refused](no-way-back-from-a-migration.md)
- [A restored folder silently left out a member who had been let back in](old-copy-skips-a-returned-member.md)
- [Keepers of 0.4.0 accused upgraded ones of bad data](old-keepers-accuse-new-ones.md)
- [A peer that went back to 0.4.0 ran later jobs by its old rules](old-peer-runs-later-workers.md)
- [A replaced release key became valid again](old-release-key-returns.md)
- [An old certificate took back the right that a new invitation gave](old-renewal-undoes-an-invitation.md)
- [A job with two answers ended with one of them](one-side-convicts-the-other.md)
- [A proven shared bug came back after a week, or a lift](outbreak-lapses.md)
- [A run that a backup overtook was never compared](overtaken-runs-are-not-compared.md)
- [A job's own jar hid its newer library](own-build-hides-a-library.md)
- [Words that fit the record's own constructor went to another](own-constructor-passed-over.md)
- [At f = 0, a parent ran its 10,000 children again and again](own-graph-redone.md)
- [The page showed a part's map in another order](page-reorders-a-part.md)
- [The page showed three false things](page-shows-false-things.md)
- [`result --partial --output` wrote an outcome that is not final to the final file](partial-output-looks-final.md)
- [On a busy machine, a lowered `cores` did not stop a stuck step](pause-unnoticed-on-busy-cores.md)
- [Each `$ref` in a sweep's row pointed to the wrong place](pointers-in-a-sweeps-row.md)
- [`join` and `leave` destroyed a user's files, and left the peer's open to others](profile-in-a-users-folder.md)
- [A progress callback hung or failed every thread of the Java client](progress-callback-holds-the-client.md)
- [A publication from a fast clock blocked `release stop` and `renew`](publication-from-tomorrow.md)
- [Python fetched a slow value again and again](python-fetches-a-slow-value-again.md)
- [Python ran a dictionary's titles, and refused a named tuple](python-rows-misread.md)
- [Recursion inside the JDK took no fuel, and had no limit](recursion-in-the-jdk.md)
- [Four faulty machines get an honest member shunned in a short split](refusals-make-a-small-side-large.md)
- [A relay that dropped under a quarter was not found](relay-drops-a-few.md)
- [`members` showed a volunteer who could still run jobs](renew-leaves-the-right.md)
- [`renew` let a revoked member back in](renew-unrevokes.md)
- [A confirmed renewal or release was lost if the peers crashed at once](renewal-lost-in-a-crash.md)
- [An expired peer never got its renewal](renewal-needs-a-first-contact.md)
- [`renew` withdrew a renewal that the answering peers had missed](renewal-that-the-answering-peers-missed.md)
- [After a short invitation, `renew` left a member out, or reached none of their machines](renewals-after-a-short-invitation.md)
- [`renew` from a restored folder withdrew others' renewals, and `rotate` withdrew all](renewals-withdrawn.md)
- [A repeated `--input-result` name dropped a result](repeated-result-name.md)
- [`replay --with` swapped equal static objects](replay-swaps-equal-statics.md)
- [Requests with one key were answered after up to 26 s](requests-wait-for-one-key.md)
- [Jobs of different researchers shared a worker](researchers-share-a-worker.md)
- [A backup that was copied back in place went unnoticed](restore-in-place.md)
- [A restored grid took a release that had been stopped](restored-grid-takes-a-stopped-release.md)
- [A result has lost the identity of its records](result-loses-identity-of-records.md)
- [A result that was read as a file gave its encoding](result-read-as-a-file.md)
- [A result's strings and lambdas became those of the job that read it](result-read-with-another-jobs-numbers.md)
- [A resumed job lost its finished work after a revocation or a renewal (partly open)](resume-after-a-revocation.md)
- [`release retire` took the newest runtime](retire-newest.md)
- [With two of eight keepers lost, no retry of a running job succeeded](retry-needs-fresh-receipts.md)
- [The same request with the same key got 409](retry-resolves-a-name-again.md)
- [`revoke`, `shares` and `join` confirmed what had no effect](revoke-of-a-mistyped-key.md)
- [`revoke` destroys a value that is not final](revoke-voids-a-stranded-value.md)
- [A revoked key could still second a false value](revoked-keys-vote.md)
- [A revoked machine could cancel its owner's other jobs](revoked-machine-cancels.md)
- [A large roster locked the operator out of the root key](roster-locks-operator-out.md)
- [A rush of jobs got "no answer" in place of "busy"](rush-gets-no-answer.md)
- [In Rust, a file read as empty](rust-files-read-as-empty.md)
- [Rust's numbers changed between tasks and in results](rusts-numbers-changed.md)
- [Branch and bound forgot its best solution](search-forgets-its-bound.md)
- [A task that was both shared and checked was never shared](shared-and-checked.md)
- [A shared task's hash table changed its order](shared-tables-change-their-order.md)
- [A short invitation withdrew one renewal, and kept the next from a machine](short-invitation-blocks-renewals.md)
- [A short name gave another job's value](short-name-taken-for-an-id.md)
- [A renewal gave a short right a long date](short-right-renewed-for-long.md)
- [`members` showed as expired someone who still ran jobs](shorter-invitation-hides-a-right.md)
- [A grid with a liar stayed slow after a rolling shutdown](slow-after-a-rolling-shutdown.md)
- [A release from a clock that was behind would update all peers at once](slow-clock-updates-all-at-once.md)
- [Small differences from plain Java](small-differences-from-java.md)
- [A sweep misread row numbers, thousands and a tuple's fields](small-misreadings-of-rows.md)
- [A reader that stalled kept its HTTP connection for ever](stalled-http-readers.md)
- [A hung release outlived its launcher, and launchd cut a hand-over short](stopping-a-peer.md)
- [A stranded job's value was lost with its last keepers](stranded-outcome-lost.md)
- [A stream paid for another stream's source](stream-pays-for-another.md)
- [A repeated sweep cancelled its job before the new one was saved](sweep-cancels-before-saving.md)
- [Ctrl-C cut a sweep's last value short](sweep-cut-in-a-value.md)
- [A repeated sweep ignored its new name, priority and memory](sweep-ignores-new-settings.md)
- [A sweep reported rows that its output lacked](sweep-output-replaced.md)
- [A sweep took its own files for inputs](sweep-reads-its-own-files.md)
- [A repeated sweep read its own result](sweep-reads-its-own-result.md)
- [A row of data was taken for a table's header](table-rows-taken-for-a-header.md)
- [A sweep chose silently between two readings of a table](tables-with-two-silent-readings.md)
- [A job waited for ever if a task killed every worker](task-kills-every-worker.md)
- [A C++ task read another base class of its state](task-reads-another-base.md)
- [Text that was not UTF-8 was changed, and fields vanished](text-that-is-not-utf-8.md)
- [A thief's release key outlasted a rotation](thiefs-release-key-outlasts-a-rotation.md)
- [A gateway looked for only 62 of a job's input results](too-many-results-to-look-for.md)
- [`quarry_any` took the integer 1 for false](truth-as-an-integer.md)
- [A worker that could not be confined ran all the same](unconfined-by-default.md)
- [Some calls did unbounded work before they paid](unpaid-work-in-the-jdk.md)
- [One part that could not be printed hid a job's other parts](unprintable-part-hides-others.md)
- [A liar can give a job a false state in `quarry list` (open)](unproved-states-in-a-list.md)
- [An unreadable sector kept a peer from starting](unreadable-sector.md)
- [One liar could hide a shared bug's voters](unsigned-voters.md)
- [A shared bug won if its voters left](untested-voters-win.md)
- [One liar could give a job any state in `list`](unverified-states.md)
- [A keeper whose disk came back had no vote left](unwritable-keeper-vacated.md)
- [`usage` left out cancelled steps](usage-omits-cancelled-steps.md)
- [`verify` accepted some changed exports](verify-accepts-a-changed-export.md)
- [One valid job exhausted the heaps of its peers](waiters-exhaust-heaps.md)
- [Three ways of reading a result lost the warning about convicted members](warning-of-convictions-is-lost.md)
- [Tasks of a second failed as ten minutes long](whole-operands-are-charged.md)
- [A release ran after it was withdrawn](withdrawn-release-runs.md)
- [`Measured.work()` failed a task that had its value](work-fails-a-finished-task.md)
- [A worker whose pipe got no thread kept its steps for good](worker-without-a-thread.md)
- [A small job waited beside idle cores under a low `memory_mb`](workers-keep-a-small-job-out.md)
- [A wrong date deleted every copy of a result](wrong-date-deletes-results.md)
- [A test's first save failed on full cores](cold-save-in-a-test.md)
- [An `any` took copies for shared data](copies-taken-for-shared-data.md)
- [A garbled log held up a start for 30 s](garbled-log-holds-up-a-start.md)
- [Ledgers filled the heap beside a liar](ledgers-fill-the-heap.md)
- [On two members, `list` lacked saved jobs](list-of-two-members-lacks-jobs.md)
- [A NUL cut an argument of a C job](nul-cuts-a-c-argument.md)
- [Sweeps refused ordinary tables, and still misread some odd ones](ordinary-tables-refused.md)
- [`renew --all` dropped a right that was still in force](renewal-drops-a-right-in-force.md)
- [A job could not be resumed through another client](resume-depends-on-input-order.md)
- [A rotation dropped the operator's own release key](rotation-drops-a-release-key.md)
- [A stopped release left a job that nobody could run](stopped-release-strands-a-job.md)

## Of release 0.5.0

- [A shared bug won after a blackout, in a test that had no dispute](blackout-before-a-check.md)
- [A total in an `int_fast32_t` wrapped, and `%d` shifted the arguments](fast-integers.md)
- [A cancelled step left a short level behind, and honest peers were convicted](cancel-shortens-a-level.md)
- [Sources in a C job's subfolders were left out](c-sources-in-subfolders.md)
- [A job with many convicts never ended](peers-keep-different-recalls.md)
- [The cache of rewritten classes refused searches](cache-refuses-searches.md)
- [`arraycopy` missed an `ArrayStoreException`](jdk-stores-miss-an-exception.md)
- [A `@PerTask` generator gave every task the same numbers](marked-generator-repeats.md)
- [Python's values and folders reached a job as something else](python-values-change-their-kind.md)
- [A roster's total got a vote, and one campus became two](roster-totals-and-campuses.md)
- [A rotation undid a confirmed revocation](rotation-undoes-a-revocation.md)
- [Submissions queued for the one process that starts jobs](submissions-queue-to-start.md)
- [A result in doubt came with status 0](suspect-results-passed-for-good.md)
- [A sweep misread and emptied its own output](sweep-spoils-its-own-output.md)
- [A reading of homes never ended](a-reading-never-ends.md)
- [Python said "busy" of a job that ran](python-says-busy-after-a-broken-try.md)
- [An honest lender was named a defaulter (open)](resting-lender-named-a-defaulter.md)
- [A holder sat on the task left of a needless tree](sitter-beside-a-needless-tree.md)
- [A sweep forgot its job before it had reported](sweep-forgets-before-it-reports.md)
- [Waiting for absent keepers counted as carrying the inputs](waiting-counted-as-carrying.md)
- [One false hint cancelled finished parts of a round](false-hint-cancels-a-round.md)
- [A job in rounds went back to its first round](rounds-begin-again.md)
- [An heir's copy waited behind a newcomer's other copies](stranded-on-starved-cores.md)
- [A deep value could not be read over HTTP](deep-value-overflows-the-peer.md)
- [Hundreds of jobs do not end on starved keepers](crowd-on-starved-cores.md)
- [On a crowded grid, a game started again at most changes of captain](new-captains-lost-the-claims.md)
- [A slow upload was answered late, and given up as it sped up (open)](slow-upload-is-given-up-late.md)

## Of release 0.6.0

- [A keeper that was cut off called off all of its side's work](a-replaced-keeper-calls-off-its-side.md)
- [Peers that were away kept the files that their owner had dropped](absent-peers-kept-dropped-files.md)
- [`ftell` gave 0 on a file that was opened for appending](append-tells-zero.md)
- [An attempt hid a write by a join's function](attempt-hid-a-write-by-a-joins-function.md)
- [A backlog of saved jobs stalled the grid](backlog-stalls.md)
- [A peer with one core ran two long tasks, while others idled](begun-task-starts-without-a-slot.md)
- [Fortran trapped on a string assignment](calls-with-another-prototype.md)
- [`cancel` and HTTP's status gave a value that `result` withheld](cancel-gave-a-withheld-value.md)
- [A game that is lost by exactly `MAX_SCORE` failed](capped-search-blamed-an-avoidable-loss.md)
- [A Cargo folder ran another program than `src/main.rs`](cargo-runs-another-binary.md)
- [A battery at its charge limit counted as one on a weak charger](charge-limit-looks-like-a-weak-charger.md)
- [A second pass over `cin` read nothing](cin-cannot-go-back.md)
- [Clang 19 did not compile `queens.c`](clang-19-refuses-a-state.md)
- [A cold probe died at a position that one thread's table spares it](cold-probe-met-a-killing-position.md)
- [A colleague was told to try again, for ever](colleagues-sweep-never-went-on.md)
- [A false value was delivered while both of its signers were shunned](convicted-in-another-job.md)
- [`srand(clock())` gave every row the same numbers](cpu-clock-as-a-seed.md)
- [Some formats of dates, and some back-references, differ from glibc's (open)](dates-and-references-differ.md)
- [After 0.6.0's `release key`, the dates of shares overfilled the charter](dates-of-shares-overfill-the-charter.md)
- [A depot waits for its own read](depot-waits-for-itself.md)
- [A write to a read-only descriptor succeeded](descriptors-have-no-mode.md)
- [A doubt about a result was lost in pipelines, and stopped stages for a week](doubt-lost-in-pipelines.md)
- [One keeper that had missed a dispute made the others vote in the middle of it](early-proposal-skips-the-quarantine.md)
- [An emptied peer refused results that it had held](emptied-peer-refused-results.md)
- [An empty cell turned a row's quoted numbers into labels](empty-cell-made-labels.md)
- [Memberships that ran out together stranded saved jobs](expiry-stranded-jobs.md)
- [Jobs that had lost two keepers were handed over no sooner than the rest](exposed-jobs-wait-their-turn.md)
- [A rerun whose rows failed replaced their good values](failed-rerun-replaced-good-values.md)
- [A sweep's failed rows stopped being replayable](failed-rows-lost-their-files.md)
- [Two written files became one](file-names-merge.md)
- [A job's code could take the drive's reserve](files-took-the-drives-reserve.md)
- [A changed right let a rotation undo a confirmed revocation](first-three-witnesses-shifted.md)
- [An `fstream` wrote at the wrong place after a read](fstream-writes-elsewhere.md)
- [A full heap gave a smaller answer](full-heap-gives-a-value.md)
- [A generator hid behind a helper, or a default seed](generator-with-a-helper-or-a-default.md)
- [A generator with other names gave every task the same numbers](generators-known-by-name.md)
- [Generators that 0.6.0 had refused gave every task the same numbers](generators-that-names-had-caught.md)
- [`getopt` dropped the options of a sweep](getopt-drops-late-options.md)
- [A global in a namespace named `core` escaped the check](globals-in-namespace-core.md)
- [Hand-overs that all began at once timed out on each other](hand-overs-all-at-once.md)
- [A win of `MAX_SCORE` did not end the search](highest-score-searches-on.md)
- [One member could hoard letters that a keeper then verified in one event](hoarded-letters-stall-keepers.md)
- [A holder that gave a task back could have all its finished work done again](holder-hides-its-ledgers.md)
- [A volunteer's hours stayed in the zone in which the peer started](hours-keep-the-old-zone.md)
- [List holders whose disks hung denied a saved job](hung-holders-denied-a-job.md)
- [A job with long shared tasks began again when its machines go](inherited-call-ends-the-passes.md)
- [Two empty strings, joined, were the literal `""`](joined-empty-strings-were-the-literal.md)
- [A keeper took the root's former holder for a backup](keeper-adopts-the-former-holder.md)
- [A chain stood still for 70 s when its root came back](kept-step-has-no-children.md)
- [The drain of 10,000 peers is slow, and filled the simulator's memory (open)](large-drain-does-not-end.md)
- [Scores beyond a billion were cut without a word](large-scores-were-cut.md)
- [The last peer tested itself over ten seconds after a conviction](last-self-test-is-late.md)
- [Further calls of the libraries silently differed from Linux](libraries-differ-from-linux.md)
- [`list --all` left running jobs out, and did not say so](list-of-all-jobs-is-cut.md)
- [A listing repeated or skipped files, and lacked `.` and `..`](listing-shifts.md)
- [`localtime` and `ctime` trap](localtime-traps.md)
- [A shutdown can lose checked links of a chain that has only one checker (open)](lone-checker-leaves-gaps.md)
- [After a conviction, a job with one keeper left gave no outcome](lone-keeper-gives-no-outcome.md)
- [A `long` was cut to 32 bits in eleven ways that no check saw](longs-cut-past-the-checks.md)
- [A chain whose state was lost unwound to its start, up to four times](lost-state-unwinds-a-chain.md)
- [Lying clerks hide a faulty host that leaves (open above 3,000 peers)](lying-clerks-hide-a-host-that-leaves.md)
- [`map` dropped some of the script's changes to the library](map-dropped-filters-and-patches.md)
- [`map` lost a library's constants, arrays' flags and shared memory, and took a file for absent](map-lost-constants-flags-and-views.md)
- [`map` misses some changes of the library, and can inflate two views (open)](map-misses-some-changes-of-the-library.md)
- [`tokenize.open` read an unsent file as absent](map-other-names-of-open.md)
- [An array and its view in one row became two arrays](map-parted-views-in-a-row.md)
- [`map` published what only a constructor loads](map-published-constructors-globals.md)
- [`map` published a function's attributes, a decorator's data, and what a comment calls](map-published-functions-attributes.md)
- [`map` published the columns that a view left out](map-published-hidden-columns.md)
- [Python's `map` published variables that the function did not reach](map-published-secrets.md)
- [`map` published what special methods load](map-published-special-methods-globals.md)
- [Python's `map` ran code that only looked like the script's](map-ran-lookalikes.md)
- [`map` pickled a notebook's shell, and with it all variables](map-reached-the-notebooks-shell.md)
- [Under `map`, what was not sent read as absent](map-read-the-unsent-as-absent.md)
- [`map` refused a global `np.finfo(float)`](map-refused-finfo.md)
- [`np.exp(it)` failed for an object with a method `exp`](map-refused-methods-of-ufuncs.md)
- [`map` took a reused local name for the module that it had held](map-reused-local-name.md)
- [A file written through `mmap` came back as zeros](mapped-file-stays-zero.md)
- [Some objects of a marked initialiser left their task unnoticed](marked-objects-went-unnoticed.md)
- [Six more calls of the C library differed with no error](more-differences-of-libc.md)
- [Three more calls of the C++ library differed with no error](more-differences-of-libcxx.md)
- [A NaN gave one shared task two prints](nan-gave-a-task-two-prints.md)
- [Rules that loop after a needless move stalled a team](needless-loop-stalled-a-team.md)
- [Branch and bound never ended if a needless node filled the heap](needless-node-killed-every-host.md)
- [Rounds and merged runs failed a job for a task that it never needed](needless-shared-task-failed-the-job.md)
- [From a new profile, one peer still confirmed `release stop`](new-profile-stops-on-one-peer.md)
- [A cancelled job's finished work vanished when more machines came online](newcomers-hide-finished-work.md)
- [Python's `NoAnswer` came 16 s after the patience](no-answer-came-late.md)
- [Disputes missed a job's keepers once their members started second machines](notices-miss-the-keepers.md)
- [An old copy of the operator's folder undid a confirmed change of shares](old-copy-undoes-shares.md)
- [One notice held a result twice](one-notice-holds-a-result-twice.md)
- [An unseeded C++ engine gave every task the same numbers](one-seed-excuses-all-engines.md)
- [A sweep misread another's output by a factor of 1,000](output-had-two-marks.md)
- [A stage gave parts that rested on a withheld result](parts-of-a-doubted-stage.md)
- [A test counted the peers at work at one instant, and passed by its seed](peers-at-work-counted-at-one-instant.md)
- [`printf` dropped text](printf-drops-text.md)
- [A profile showed a wait of -9,223,372,036,854,668 s](profile-wait-overflows.md)
- [A Python task could catch the grid's limits, and give a value](python-caught-the-grids-limits.md)
- [A Python task changed a global, and nothing failed](python-missed-changed-globals.md)
- [Objects and results arrived with other contents](python-objects-arrived-changed.md)
- [`replay --with` gave wrong values for a job in Python](python-replay-took-old-things.md)
- [A sweep of a job in Python was read without its types](python-tables-had-no-types.md)
- [Python took two files for one](python-takes-two-files-for-one.md)
- [A quoted label reached a C job as another number](quoted-label-becomes-a-number.md)
- [`release stop` was confirmed by one peer, and lost with it](release-stop-is-lost.md)
- [Peers of 0.6.0 and 0.7.0 read each other's messages about work](releases-read-each-others-work.md)
- [The gravest alarms erased themselves](restart-erases-its-alarm.md)
- [A peer that restarted itself kept the former peer in its heap](restart-keeps-the-former-peer.md)
- [A result that a stage read counted twice against the disk](result-counted-twice.md)
- [Retiring a protocol could shut out every keeper](retired-protocol-shuts-out-keepers.md)
- [`revoke` took keepers that a saved job needed, with no `--force`](revoke-takes-a-needed-keeper.md)
- [Right results were withheld for two convicts who had never met](right-results-withheld.md)
- [A roster's footer became a member](roster-footer-got-a-vote.md)
- [A rotation missed a confirmed revocation](rotation-misses-forgotten-machines.md)
- [R's row names moved every cell by one column](row-names-shift-the-columns.md)
- [Scratch space counted as a generator](scratch-space-counted-as-a-generator.md)
- [A search ended before its test had looked](search-ends-before-its-test.md)
- [A search's methods shared one copy of a node](search-methods-shared-a-copy.md)
- [A marked flag excused the draws behind it](set-up-excused-draws.md)
- [A program that started again with the same key was refused](sets-changed-a-keyed-job.md)
- [One crash made a tiled graph run three seconds of certified work again](shortcut-drops-work-on-a-lost-hint.md)
- [A lender that offers and never answers starves a thief](silent-lender-starves-a-thief.md)
- [Slander keeps an honest peer from work](slander-keeps-a-peer-from-work.md)
- [A stage failed while the keepers of its input slept](sleeping-laptops-fail-a-stage.md)
- [Slow machines still set the pace of rounds on half of all seeds (open)](slow-machines-often-set-the-pace.md)
- [Voters who were awake never finished a specimen](specimens-starve.md)
- [A job's CPU time is too low after many hand-overs](spent-time-lost-in-hand-overs.md)
- [One sponsor could get honest lenders distrusted, or take their loans over](sponsor-frames-or-robs-a-lender.md)
- [A stage cannot read a library's object whose class it never makes](stage-lacks-a-librarys-class.md)
- [A stage lost the identity of a constant string](stage-lost-a-strings-identity.md)
- [A stage missed the keys of an earlier job's table](stage-missed-keys-of-a-table.md)
- [A stage never ended once its input had expired](stage-outlived-its-input.md)
- [`in >> x` stopped at a tiny number, or at a unit](stream-stops-at-a-number.md)
- [The same command started a second sweep](sweep-did-not-go-on.md)
- [A table of R without row names is refused for the wrong reason](table-of-r-without-row-names.md)
- [The test of a relay that drops few envelopes did not force its trigger](test-of-dropped-envelopes-passed-by-luck.md)
- [Tiny jobs do not begin behind their researcher's long ones](tiny-jobs-held-back.md)
- [A total below subtotals runs as a row](total-below-subtotals.md)
- [Two positions of a game shared a print](two-positions-shared-a-print.md)
- [Jobs that nobody can run keep idle peers from those that they can](unfit-lanes-take-the-places.md)
- [A column that the job does not read refuses its table](unread-column-refuses-a-table.md)
- [A column that the job did not read made 1,333 into 1333](unread-column-set-the-mark.md)
- [A job that failed as unrepeatable left honest members shunned for a week](unrepeatable-job-convicts.md)
- [A column with no title was glued to its neighbour](untitled-column-glued-on.md)
- [A third always-on invitation kept every change from being confirmed](unused-invitation-stops-confirmations.md)
- [An upgrade in the middle of a job hid its false step](upgrade-hid-a-false-step.md)
- [One upload took half of the volunteers off the network](upload-cuts-peers-off.md)
- [A waiting command ignored a timely renewal](waiting-command-missed-a-renewal.md)
- [Waiting stages held up every pipeline](waiting-stages-held-up-others.md)
- [Clerks that withheld retractions hid a later notice](withheld-retractions-hide-a-notice.md)
- [After a restart, too few peers confirmed a revocation or allowed a rotation](witnesses-shrink-by-forgetting.md)
- [A peer that wakes gives begun tasks back](woken-peer-gives-begun-tasks-back.md)
