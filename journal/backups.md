# Backups that waste nothing

**The problem.** A thief can take a task, keep its lease alive and never finish. Nothing it reports can be believed, so
every loan needs a second chance at some age. But most old loans are healthy: they are old because they are large.

## Options

| Option | Why not, or what it cost |
|---|---|
| Back up only a loan that shows no certified progress | A host that waits on its own thieves has none to show, and a liar can certify tasks that nobody needs. Not built |
| The lender takes the frontier of an old loan back | Every long loan ends up at the root. Not built |
| The backup runs beside the old thief | Both run the same ready tasks. When this happened by accident it cost 25% to 75% ([recovery](recovery.md)) |
| **The backup takes over** | The old thief turns its running steps and unchecked results into loans to itself, and the backup adopts them |

With hand-over, a fault-free simulated tree of 8,192 leaves of 50 ms on 16 peers had 20 backups and ran 1.4% of its
steps an extra time; a spine had 41 backups and 0.1%. The old loan's ticket is the authority to take over, so no
message from the lender has to win a race.

A first step cannot be handed over, so its backup is a real second run. Such backups go to idle cores first.

## What failed

- **Backups that nobody fetched.** One hoarder among 16 peers turned a 27 s job into 140 s, because a peer with only
  backups to give did not wake idle peers. With that fixed it is 30 s.
- **A fixed 75 s** before a backup of a first step could displace other work protected 30 s steps, and let a hoarder sit
  on the root of a 0.1 s job for 66 s in a full grid. The wait now follows the job's longest step, from 8 s.
- **Eight keepers, one root.** When a root was given back, all eight lent it again: 3.56 runs a step in `campus` at 1,000
  peers, against 1.93 once only the first did.
- **A hand-over forgot that a task kills workers,** so each new host tried it three more times. Snapshots now say so.

## One rule

The timing had grown four special cases: late, overdue, checking and idle grid. `Lending.due` now gives
[one answer](../docs/protocol/loans.md#backups). Getting there broke three things.

| Attempt | What happened |
|---|---|
| Restart the clock when a thief first says "checking" | Each new lender heard that for the first time, so a liar under a task that kept moving was never backed up. An 11 s job took 59 s |
| Early backups for the root too, and less patience in later keepers | Goodput of 32 checkable jobs on 16 peers fell from 0.88 to 0.78 |
| Shorter patience for the root, otherwise as before | 2 of 12 fault-free runs repeated 3% and 12% of a job |

The last two have one cause. Eight keepers each time the root's backups. When two come within seconds, the first has
moved the root, the new holder is too young to hand over, and both go on with the whole job. The older timing did this
too, less often: the simulated `campus` had 296 merges of rival holders in a run. Keepers now take a move to a new owner
for a backup. In 90 fault-free runs none then repeated over 0.3%, and `campus` has 3 merges. Its goodput went from 0.462
with no faults (4 seeds) to 0.472 with faults and liars (6 seeds).

**A home that claims everything.** One lying home could name itself the holder of every task, with the greatest age, and
each claim then waited for its own backup. Readers now believe two homes over one, and a holder that is outrun by its
backup is not waited for again in that job. With one such liar among 16, goodput went from 0.37 to 0.44 for trees, and
from 0.24 to 0.40 for checkable jobs, against 0.86 with no liar. With the later [care over hints](liars.md) it is 0.81.

**A hung step made the whole job patient.** A step that still runs counts as the job's longest, and loans pass that figure
on. So one hoarder told every peer to expect steps of 30 s, and `stragglers` took 2.7 and 2.1 times its usual time in two
seeds of three. Loans now carry only finished steps: 1.07 to 1.18 in eight seeds, and `needle` is unchanged. It may have a
price: over 18 seeds of `campus-churn`, `repeated_work` went from 1.5% ± 0.2 to 2.3% ± 0.6, and its worst seed from 4.3% to 11%.

**Long checks.** Hosts that finish together get the same bids, and queued four 20 s checks at one peer while others went
idle. A checker now refuses a long check whose bid has gone stale. `needle` on 100 peers went from 68 s to 61.5 s, and
the worst of 8 seeds of 128 leaves of 20 s on 16 peers from 0.40 to 0.44. It cannot reach 41 s: that needs 99 checks
matched to 100 cores at once, and checkers must be drawn at random, not volunteer.

**Holders that were too young.** Two of 96 fault-free runs still repeated about 1%. In one, an honest suspect's task was
taken from it before it had the ticket to hand over to. In the other, a holder declined a hand-over because its old
lender's lease had yet to run out, and nobody asked again. With both mended, none of the 96 repeats over 0.3%.

**Less patience for long steps** was no gain. In `campus` on 1,000 simulated peers one liar held the last job for 100 s,
as patience was three steps of 30 s at each level. Capping it at the longest step and 5 s cured that job, but repeated
work rose from 5.1% to 8.5%, and another job then ended 110 s later still (one seed). It was not kept.

**A hung step spoke for the whole job.** The age of a running step first went into the figure that loans pass on. A
hoarder's step never ends, so every lender came to wait 90 s, and `stragglers` took 2.7 times its usual time. It now
counts only where it runs.

**A liar that undid every long step.** `campus` on 10,000 simulated peers ended at 1,192 s and not about 300. One task
kept coming back to one liar; how is not known. Each honest backup's running step went on as an orphan, and was dropped
after 30 s, just short of a 20 s step and its check. The next backup began it again. A liar who poses as a lender and
takes over each new holder has the same effect on a small grid. An orphan in its last step or
check now gets 120 s, and leaves its certificate at the homes. On 16 peers with 25 s tasks, the three runs of 24 that met
this took 693, 912 and 1,294 s, and now take 60, 128 and 204 s. The 10,000-peer run now takes 267 s, but on another trace.
The longer wait first applied to a shunned peer too, whose stale lies then outlived a lift; a test caught that.

**A liar that gives way one level at a time.** In `campus` on 1,000 simulated peers (seed 1, `a51c4d0`), the last job ran no new
step from 240 s to 524 s. We suspected the new rules for hand-overs. A dump of every holding of that job, each 30 s, showed an
older cause. A liar had finished a subtree four levels deep, and never got it certified. Each backup came on time and was
handed the task, but the liar kept the unchecked children as loans to itself, as an honest holder does. The successor adopted those
with a fresh patience, which steps of 28 s had made 84 s. It never became a suspect, since it always handed over.

This is not fixed. Suspecting a holder whose kept loan needs a backup in its turn would end it after two levels. But an honest
holder keeps a running step that may spawn a large subtree, so that rule needs its cost in rework measured first.

**A hoarder in the first keeper's seat** holds a root for 15 s, which on real processes made a job of 3 s take 7.7 times as long.
Less patience in later keepers is the option that lost above, so it stays.

**The hour's soak** had 5.5% of rework on real processes, on a build from before the keepers counted each other's backups.
Its script, played in the simulator, gives 2.17 runs a step with the older timing (seeds 1 to 3), and 2.01 and 2.04 with
the present one (seeds 1 and 3; seed 2 was stopped unfinished, as its liar's own pile of loans slows the simulator).
That pointed at rival holders. A second real hour, at `ecd8785` with [the rules for rivals](rivals.md) and the new count, had 1.0%
and 2.01 runs a step. Its liar was shunned, and it had 12 peers, not 16, so it does not show which change mattered.
