# Peers that differ in protocol and runtime

**Problem.** A peer spoke one protocol and had one runtime, and said neither to anyone. A peer without a job's runtime could only refuse after it had been drawn, and
`status` then blamed its memory. Both rolling upgrades and a second language need a peer that has several workers, and says which.

## Names

A runtime was a number, 25003, and retirement took it modulo 1,000. It is now a name, which is only compared for equality. A job has a name or an old number and never
both, and a name starts with a letter, so no job can be read in two ways. Named jobs hash their scope under a new purpose.

Every numbered job of a release is retired, as no peer has such a runtime any more. A named one is retired by the charter. Whoever verifies a record has no charter of
that day, so it works as a revocation does: each keeper votes by its own charter, and the quorum is the proof.

The simulator's jobs keep their number 1 unless a test names a runtime, and nobody is ruled out for a number. That keeps every seed's trace as it was. The cost is that
most simulations do not pass through the filters below, and leave out about 13 bytes of each announcement.

## Who is drawn

Liars can claim every runtime. If 600 of 30,000 members lie, and ten honest ones have a new runtime, 98% of its checkers are liars.

| Option | Why not, or why |
|---|---|
| Busy unless there are enough for a panel | The plan. The liars make up that number by themselves |
| The operator lists the runtimes that may be used | Safe only if the operator looks first, and a step that someone must remember |
| Count the machines that have it, in the member list | Exact and cheap, but 600 liars may have 38,400 machines |
| **Busy unless half of a sample of 64 members have it, and enough for a panel** | Chosen. A liar's odds in a draw are then about doubled at most. By the binomial tail a runtime that a quarter have passes about once in 70,000 tries |

The gateway's witnesses take their own samples, and nominate nobody if those fall short. A lying gateway therefore cannot start such a job alone.

This bounds the odds only at the start. If members drop a runtime while its job runs, the liars' share grows. f + 1 signatures are still needed, and the sizes of panels
still follow the whole grid. A peer should keep a runtime until the charter retires it.

A draw tries members at random, and after a few misses walks the list. The first idea was one more condition in the draw's filter. But then a rare runtime is mostly left to the
walk, which favours whoever follows a long run of unwanted machines, and a member can make that run with their own. So a machine without the runtime uses up no try, up to 512 times.

Lenders, calls for help and parked thieves use the same announcement. Boards do not: they may name an idle peer that is then offered nothing.

## Workers

| Option | Why not, or why |
|---|---|
| A whole pool for each runtime | Each could fill its heap and its annex, so two runtimes double what a volunteer allowed |
| One process, changed over between runtimes | Jobs of two runtimes could not run side by side, and each change costs a start and the compiled code |
| Move memory between the processes as they need it | A JVM's cap is fixed when it starts |
| **Ordinary workers divide one heap equally, and all take turns in one annex** | Chosen. The caps add up to what they did with one runtime. A task that outgrows its share moves to the annex, which has the whole heap |

Runtimes with the same command, as [Java's and WebAssembly's](webassembly.md) have, are one worker.

A worker's first message gives the version of its pipe, and the peer ends one that it does not know. If one runtime's worker cannot start, the peer declines that runtime's
jobs and goes on with the others. It still announces the runtime.

## Protocols

A hello always had two numbers, and both were the same. A link now uses the highest in both ranges, and the charter's `oldest_protocol` raises the lower end, on open links too.
`Network.protocolWith` gives `core` the link's protocol, or the announced one for a peer that it has no link to.

Three kinds of work message and the checker's took an unknown kind for a malformed one. All now count it and go on.

## What went wrong

- A thief's `Room` first held a predicate over runtimes. But rooms are compared, to see whether a pledge has changed, so it now holds the announced values.
- `quarry peers --json` and the HTTP list build the same object in two places, and only the first got the new fields. The test that holds answers against the API's description found it.

## What was run

The simulator's 1,211 tests showed no change of a pinned seed. Four peers of release 0.3.0 made a result, an export and an unfinished job, and were then started by this build from the
same folders. The result and the export verified, the unfinished job ended as retired, and a new job ran. `LaterReleaseTest` certifies a job of a second worker program on real peers.
No run has mixed two real releases, since there is only one that speaks protocol 4.

## A second reading

An independent model tester read the change and ran real processes. It found one fault: [a member without the runtime jammed the deck](bugs/member-without-a-runtime-jams-the-deck.md).
The same runs found [two in `invite --from`](bugs/killed-roster-run.md).

| Tried on real processes | What happened |
|---|---|
| Eight folders of 0.3.0 with certified, audited, failed, cancelled and running jobs | All were listed and read. The running one ended as "runtime retired" |
| Exports, invitations, a revocation and the operator's folder of 0.3.0 | All held. Exports verified, and the list of members and a job's profile were the same |
| Idempotency keys of 0.3.0 | The same request gave the same ID, and another request 409 |
| Four tickets of 0.3.0, cut off in an upload | Two that had been saved gave their values. Two that had not got no answer while 12 of 20 peers were still old, and then ended as retired |
| A client and a peer of 0.3.0 | Refused, with both protocols and "Install the latest release". 0.3.0 cannot verify the export of a job that this release retired |
| 8 of 20 peers upgraded, the others still running | Six submissions of six were saved, and ended |
| 6 or all 8 peers paused; 6 of 8 with no slots; a grid that had just started | Never busy for want of the runtime |
| 11 of 20 peers stopped by a signal | Busy once for want of keepers, and saved 5 s later |

These were only read, and no lying peer was run: additions are hashed as they are, capped and never parsed; one keeper's motion to retire gets no honest vote; a draw picks the owner
first, so more machines or runtimes add no odds; and a refusal needs more gateways than may lie.

The rule of half is applied when keepers are reserved, to the runtime that the client names there. Keepers do not compare that with the job's, so a researcher's changed client can skip the rule for their own job.
