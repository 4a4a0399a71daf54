# Measuring goodput on real processes

## No coordinator

A fleet of 1,000 processes spans machines. A controller that orders faults over the network would need its own
protocol, and would have to survive the partitions that it makes. Instead a run is a script that follows from the
options and the seed. Each machine plays its share from an agreed start time, and the records are merged afterwards.
`lab run` is the same code with one share. The price is that a fault cannot look at the whole grid: in `orphans`
each machine kills its own shallowest hosts.

## The numerator

Goodput's numerator is the jobs' CPU time as plain Java. Three sources were at hand, and two flatter the grid.

| Source | Seen | Verdict |
|---|---|---|
| The jobs' nominal sizes | `Tree`'s "50 ms" leaf took 32.6 ms, until it was recalibrated | 1.5 times too high |
| The CPU time of the grid's own first runs | 445 s against 412 s plain in one `campus` run; 20.7 s against 1.8 s for one `ConnectFour` | counts metering and speculation as useful |
| **Plain recursion with no sandbox, before the fleet starts** | 33 s in all outside the timed 74 s, with the start of the fleet | chosen |

Running all of it would take as long as the grid needs for half its cores' time, so each distinct job runs once and
`Tree`'s leaves are timed on a sample. Short jobs are timed twice and the lesser time counts. Plain `Math.sin` may
differ from the strict one in its last bit, so `Integrate`'s answer comes from the sequential run.

## The denominator

With 16 one-slot peers on 32 cores, protocol work runs on cores that nobody offered. So each second counts the larger
of what was offered and what the honest peers and their workers used.

## Wrong guesses

- The first `wait_for_work_s` was 72 s at worst. The shunned liar counted as an idle peer. With honest peers only,
  the next run gave 0.41 s.
- The first runs per step were 2.63 at f = 1, which looked like wasted work. The large trees ran at 2.0 to 2.04; `ConnectFour`
  ran at 3.9 to 4.6, because a position reached by two paths has one task ID. The report now gives each example's mean.
- The first two `campus` runs gave a goodput of 0.29 and 0.24. Other programs held the load average above 45 on 32
  cores, and workers have the lowest priority: steps took 2.0 times their CPU time. `step_wall_over_cpu` is in
  every report so that such a run shows itself. At a load of about 25 it was 1.17, and goodput 0.38.
- Liars first lied from their start. A warm-up job would have got them shunned before the clock ran, so they turn at
  the start time. Faults spare them for the same reason.

## Waiting tasks

Stretching short real tasks with sleeps would change how the runtime cuts work into steps, as it inlines small tasks.
So an oversubscribed fleet runs the simulator's jobs on timers, which also saves a worker JVM for each peer.

## Drills

A script cannot say "kill this job's third keeper as it votes", because seats follow from a nonce that is drawn at run
time. Drills therefore watch the fleet, and give up running across machines. Their victims are stopped, not killed: a kill
resets every socket, which tells the other peers at once, and a power cut does not.

The simulator passed all these cases before real processes tried them. The drills still found four faults:

| Fault | Seen as | Cure |
|---|---|---|
| Two long polls to dead gateways used up a call's time, and each later call began with the same two | a result 70 s late in `every-pair` | Poll without waiting after a silence, and start the next call at the next gateway |
| Each new copy of a record was pinned for up to an hour, so newcomers handed an expired one back to peers that had dropped it | a record that never left the disks under churn | Take no copy whose retention is over |
| A peer whose worker could not start took task after task, and gave each back as troublesome | three such peers of twelve held a job of 2 s for over two minutes | Offer no cores until the worker starts |
| With three of a client's four gateways asleep, finding the fourth took 3 s and asking the three again as witnesses 2.4 s, past the limit of 5 s | in `sleepers`, one researcher got no answer for 340 s | A hearing may run on until 2 s before the submission's limit. The same seed then saved all 28 jobs at the first try |

The last fault broke no rule of the history checker, since "no answer" within 10 s is allowed. It showed only in the list of
attempts, which was read to explain a stall of 40 s. Skipping witnesses that had just been silent would have been faster, but a
slow honest gateway could then not object to a liar's committee.

A hoarder held short jobs up for 15 s in two cases of three, though it was one peer in twenty. That looked like a fault in
stealing. The records showed that the same peer hosted the root of two of the other eight jobs too: it was often the first
keeper, which lends the root to itself, and the second keeper waits 15 s before a backup. That wait stays, as two backups
at once leave two holders.

## Testing the drills

Starting a fleet costs more than one round of a drill, and the full drills take most of an hour. `DrillsTest` plays one
round of each on one fleet, in about a minute. It leaves out what needs long waits or a second fleet: the expiry of a
record, the freeing of a sleeper's jobs, all eight keepers in turn, the `quarry` command as a client, and mixed workers.
