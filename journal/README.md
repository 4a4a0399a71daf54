# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. Figures are those of
the time of the decision. Current ones are in [the manual](../README.md#documents).

## The decisions that matter most

1. [What Cilk-NOW and ConCert teach](prior-art.md), and where this grid departs from them.
2. [A lender keeps what it lent, and homes keep finished work](recovery.md), so a crash does not cascade.
3. [Every step is signed by f + 1 people](checking.md), which sets the ceiling of a half.
4. [One person has one vote](electorate.md), fixed by the job's own date.
5. [Tasks run inline until the holder cuts them](cuts.md), so small ones cost no messages.
6. [A job is saved on eight keepers](saving-a-job.md), who alone need consensus.
7. [Idle peers find work through boards and lifelines](finding-work.md), and not by storms of random steals.
8. [Static data is frozen, and checked at run time](frozen-statics.md). The analyses that guessed gave wrong values.
9. [A conviction costs what it touched](recalls.md), even if several machines share the bug.
10. [Researchers never share a process](few-starts.md), so starts must be few and [cheap](cheap-starts.md).
11. [The real protocol code runs in a seeded simulator](simulator.md).
12. [One scoreboard runs before each change](scoreboard.md), since the main number once fell by a quarter unseen.

## All decisions

| Area | Decisions |
|---|---|
| Jobs and steps | [The work core](work-core.md), [plain names](names.md), [the job API](job-api.md), [C, C++ and Rust](webassembly.md), [a failure as a value](attempt.md), [results as they come](partial-results.md), [inline steps](inline-steps.md), [cuts](cuts.md), [shallower cuts](shallower-cuts.md), [the encoding](encoding.md), [naming payloads](payload-encoding.md), [identity and order in travel](identity.md), [the worker process](worker-process.md), [what a fresh job costs it](fresh-workers.md), [hungry tasks](hungry-tasks.md), [graphs in tiles](tiles.md), [small steps](small-steps.md), [games](games.md) |
| The sandbox | [Frozen statics](frozen-statics.md), [frozen collections](frozen-collections.md), [travel](travel.md), [plain classes](plain-classes.md), [pure libraries](pure-libraries.md), [libraries' caches](library-caches.md), [the oracle](oracle.md), [jobs against plain Java](plain-java-batches.md), [aimed batches](batches-0.4.md), [bits that depend on the platform](platform-bits.md), [fuel with a table](fuel-with-a-table.md), [the bytecode check](bytecode-check.md), [metering](metering.md), [static fields by inference](static-state.md), [repeatable collections](repeatable-collections.md), [the last known silent differences](pure-marks.md) |
| Right answers | [Checking](checking.md), [who may vote](electorate.md), [what one liar could do](liars.md), [liars who agree](agreeing-liars.md), [rare shared bugs](rare-bugs.md), [the same in large jobs](bugs-in-large-jobs.md), [audits at f = 0](audits.md), [a long critical path](critical-path.md), [drawing checkers](draws.md), [what an end waits for](quarantine.md), [absent voters](absent-voters.md), [panels on the small side of a split](small-sides.md), [what a conviction costs](cost-of-a-conviction.md), [hearsay](hearsay.md), [members who only waste](credit.md) |
| Keeping jobs | [Saving a job](saving-a-job.md), [half-saved jobs](half-saved-jobs.md), [finding a job](finding-a-job.md), [denied jobs](denied-jobs.md), [a restarted keeper](keeper-catch-up.md), [tombstones](tombstones.md), [the night](night.md), [large results](large-results.md), [a damaged database](damaged-disks.md), [a disk that fails](failing-disks.md), [a keeper that cannot write](unwritable-keepers.md), [a value without a decision](not-final.md), [a profile's memory](profile-memory.md), [who keeps jobs in a large grid](spreading-keepers.md), [dividing inputs](dividing-inputs.md), [a gateway that stalls](stalled-gateways.md), [one store of bytes](one-store.md) |
| Losing little | [Prior art](prior-art.md), [recovery](recovery.md), [backups](backups.md), [two holders of one task](rivals.md), [ledgers](ledgers.md), [one backup policy](deadlines.md) |
| Scheduling | [Finding work](finding-work.md), [search](search.md), [fair shares](fair-shares.md), [small jobs](small-jobs.md), [speculation](speculation.md), [filling the grid](filling-the-grid.md), [turns](turns.md), [crews](crews.md), [hosts that check each other](hosts-check-each-other.md), [why volunteers fetch code](volunteers-traffic.md), [admitting uploads](admitting-uploads.md) |
| Members | [The cost of gossip](gossip-cost.md), [false deaths](false-deaths.md), [the order of owners](member-order.md), [working without the list](working-without-the-list.md), [unlisted peers](unlisted-peers.md), [roles by capacity](roles-by-capacity.md) |
| The network | [Transport](transport.md), [relays](relays.md), [sending a credential once](naming-repeats.md), [what a peer may pass on](passing-on.md), [serving a blob to a crowd](blob-crowds.md), [moving payloads](payloads.md), [matrices](tables.md), [relays within their capacity](relays-within-capacity.md), [the swarm](swarm.md), [inputs on demand](inputs-on-demand.md) |
| Researchers | [First use](first-use.md), [the launcher](launcher.md), [HTTP](http-submission.md), [the Python client](python-client.md), [the page and the demo](page.md), [status and profiles](status.md), [replay with mended code](mended-replay.md) |
| Volunteers and operators | [Idle capacity](volunteer.md), [a volunteer with no terminal](no-terminal.md), [the service](service.md), [rosters](rosters.md), [machines as they are](real-machines.md), [rotating the root key](root-rotation.md), [jobs across an upgrade](upgrading.md), [signed bodies](signed-bodies.md), [several runtimes](several-runtimes.md), [peers that update themselves](self-update.md), [six platforms](platforms.md), [renewals, departments, shares and usage](operator.md) |
| Speed and scale | [The baseline](baseline.md), [goodput](goodput.md), [waking the peer](waking-the-peer.md), [what a full grid spends](waking-and-warming.md), [a peer's own cost](peer-cost.md), [memory](memory.md), [what broke at 1,000 processes](what-broke-at-scale.md), [how 0.3.0 does on the fleet](fleet-baseline.md), [the figures of 0.1.0](release-0.1.0-figures.md) and [of 0.2.0](release-0.2.0-figures.md), [what the fixes of 0.3.0 cost](cost-0.3.md), [what 0.4.0 costs](cost-0.4.md), [where the cores of `real` go](budget-of-real.md), [the load on steady peers](load-on-steady-peers.md), [starting hot](starting-hot.md), [what a byte costs](copies-of-a-byte.md), [moving less](moving-less.md), [shallower cuts](shallower-cuts.md), [small jobs when a peer fails](keeper-fault.md) |
| Testing | [The simulator](simulator.md), [the real fleet in it](simulating-the-fleet.md), [that fleet on real processes](fleet-on-real-processes.md), [running it on many threads](parallel-simulation.md), [predicting real runs](predicting-real-runs.md), [level goodput](level-goodput.md), [the lab](real-lab.md), [one script and one command](one-script.md), [real jobs](real-jobs.md), [judging runs](judging-runs.md), [the promises from outside](promise-check.md), [those of 0.3.0](promise-check-0.3.md), [its changed tests](changed-tests-0.3.md), [the promises of 0.4.0](promise-check-0.4.md), [breaking its mechanisms](breaking-0.4.md), [a second reading of its changes](changed-tests-0.4.md), [a faster simulator](faster-simulator.md), [a quick check](quick-check.md), [the modules' borders](modules.md), [the sweeps of 0.4.0](chaos-0.4.md), [breaking inputs and graphs](breaking-inputs-and-graphs.md), [updates and sweeps](breaking-updates-and-sweeps.md), [the archive of 0.4.0](release-0.4.0.md) |
| The fixes of 0.5.0 | [The age of a result, when dates may be wrong](ages-of-results.md); [Appeals against needless loans](appeals.md); [Which keys get into hash trees](buckets.md); [Why a signed job is never told "busy"](busy-after-signing.md); [What the safe rules for checks cost](cost-of-safe-checks.md); [The differences that remain, and why](differences-that-java-allows.md); [Draining the simulated fleet of 1,000](draining-the-fleet.md); [Identity hash codes that last, and codes that differ](identity-codes.md); [What no rule for checks can do](limits-of-checks.md); [What a stolen key or a bad release can still do](limits-of-keys.md); [How many lying keepers one end can withstand](limits-of-one-end.md); [What a job can outlive beyond two losses](limits-of-stranded-jobs.md); [Waits that are left](limits-of-waiting.md); [One path for the operator's commands](one-path-for-the-operator.md); [An `any` keeps no order](ordering-any.md); [Prices against real time](prices.md); [The promises of 0.5.0](promise-check-0.5.md); [Finding a table's layout](reading-tables.md) |
| Of 0.6.0 | [Trying the release of 0.6.0](release-0.6.md); [The review of tests at the release of 0.6.0](changed-tests-at-release.md); [Thirty thousand peers](thirty-thousand.md); [What each mechanism buys, and why `core` is as large as it is](ablations.md); [A profile that adds up](all-cpu-time.md); [Where a search's time goes](budget-of-searches.md); [The bytes of a fact](bytes-of-a-fact.md); [The review of tests that changed with pipelines, larger teams and the runs at scale](changed-tests-at-scale.md); [Games in which many positions fail](failing-positions.md); [Where a volunteer's bytes and events go](fleet-traffic.md); [Late answers on starved cores](late-answers.md); [Rounds go at the pace of the slowest machine](pace-of-the-slowest.md); [Pipelines, added rows and segments](pipelines.md); [The promises of 0.6.0](promise-check-0.6.md); [One false claim had most jobs done twice](ration-of-specimens.md); [A trial of pipelines, added rows and the operator's commands](trial-of-pipelines-and-operating.md); [Watching the grid, and stopping one job](watching-the-grid.md); [What `real` still loses](what-real-still-loses.md); [Where the time goes](where-the-time-goes.md); [Hashes no longer rest on protobuf's encoder](canonical-encoding.md); [The review of changed tests](changed-tests-0.6.md), [and of later ones](changed-tests-after-warrants.md); [Cheap starts](cheap-starts.md); [The budget of `real`](goodput-0.6.md); [A team guesses a game's score, and others prove it](teams.md); [Counting recursions](counting.md); [Scouting in branch and bound](scouting.md); [Warrants](warrants.md); [Rounds across campuses](rounds.md); [One pace for each job](pace.md); [Python as part of the runtime](python-runtime.md); [A trial of Python jobs, programs and games](trial-of-python-programs-and-games.md); [A long step outlives a short pause](short-pauses.md); [A program with a main is one task](programs-with-a-main.md); [Few starts](few-starts.md); [A newcomer is filled a few records at a time](filling-a-newcomer.md); [A task leaves its globals as it found them](frozen-globals.md); [Liars in a search that believes hearsay](hearsay-in-games.md); [Arrays and folders as inputs](inputs-as-users-have-them.md); [A `long` that overflows fails at its line](longs.md); [Two releases in one grid share no work](mixed-releases.md); [A conviction costs what it touched](recalls.md); [One sort key for the run queue](run-order.md); [One scoreboard](scoreboard.md); [Searching a text for a long one](searching-texts.md); [Ticks in the simulator, and predicting the fall of 0.5.0](ticks-in-the-simulator.md); [A trial as a user](trial-of-0.6.md); [The fleet with real shares and jars](fleet-with-real-shares.md); [A very long step's backup is its check](long-steps-run-twice.md); [What else could leave the runtime](shrinking-the-runtime.md) |
| Of 0.7.0 | [Backlogs](backlogs.md); [Checkpoints of chains](checkpoints.md); [No host dials a keeper for a notice](clerks.md); [What the fixes of 0.7.0 cost](cost-0.7.md); [Depots: no host asks a keeper for inputs](depots.md); [Finding generators without their names](generators-without-names.md); [Handshakes off the peer's thread](handshakes.md); [Linux's sizes for C and C++](linux-sizes.md); [`map` sends the script's objects, and not its files](map-sends-objects.md); [One file system, and libraries that match Linux](one-file-system.md); [One gate for outcomes](one-gate.md); [Where repeated work comes from](repeated-work.md); [Routine messages, and another search for what `real` loses](routine-messages.md); [Fewer signs of life, and ledgers by name](signs-of-life.md); [Goodput while a campus is cut off](splits.md); [How a stage waits for its inputs, and keeps them](stages.md); [The fleet at 5,000, 10,000 and 30,000 peers, again](thirty-thousand-again.md); [Long waits for work, and offers to strangers](waits-for-work.md); [What a job alone costs its keepers](what-a-job-costs-its-keepers.md); [Who signed together](who-signed-together.md); [Who witnesses a change of the charter](witnesses.md); [Work ahead of need](work-ahead-of-need.md) |

Single bugs have [a folder of their own](bugs/README.md), and [one page](earlier-releases.md) lists what each earlier release brought.
