# Goodput on real processes

## The problem

The simulator gave 0.94 for the protocol alone at f = 0, and real processes far less, most of all
with short tasks. Unless said otherwise, figures here are single runs of
`./quarry lab run tree --peers 8 --collusion 0` on 8-core virtual machines with other tenants. Equal
runs differed by about 0.02. Time was split with the lab's own step records and `perf record -a`.

| Leaves, at 427681f | Efficiency | Steps a leaf | Step wall time that was not step CPU | Peer with no step to run |
|---|---|---|---|---|
| 2,048 of 50 ms | 0.80 | 2.5 | 12% | 2% |
| 8,192 of 5 ms | 0.53 | 2.5 | 33% | 6% |
| 65,536 of 1 ms | 0.59 | 0.28 | 26% | 4% |

So finding work was not the trouble: in mid-run peers had nothing to do for under 1% of the time.
Steps were. A continuation that took 0.02 to 0.15 ms of CPU mostly came back after 0.3 to 1 ms, and
the peer's thread spent about 1 ms on each step, spread over a profile with no peak.

## Where to cut (kept)

A step used to end wherever its slice ran out. The stack then holds siblings of 1, 2, 4, 8 leaves,
and each becomes a step, with another for its continuation. A longer slice alone only adds to that
trail. Now a step ends just after it has finished a subtree of a *grain*, a quarter of the slice.
What is left on the stack is then at least as large, in a regular tree, and each sibling of that size
runs whole, continuation included. The slice stays as a bound for chains and flat joins.

The allowance for one inlined task went from 2 ms to 6 ms. Indexed ranges split 8 ways, not 32, so
that a smallest range fits in a slice; otherwise its last children each become a step.

| Work | Before: steps a leaf, efficiency | Grain of 31 ms |
|---|---|---|
| Binary, 5 ms | 2.5, 0.53 (11 s) | 0.25, 0.71 (17 s); 0.33, 0.76 (23 s) |
| Binary, 1 ms | 0.28, 0.59 (16 s) | 0.06, 0.64 (14 s); 0.04, 0.75 (38 s) |
| Wide, 5 ms | not run | 0.125, 0.77 (10 s) |

The grain is now 42 ms. That halved the steps of the 23 s run and left its efficiency at 0.76.

What it costs: nothing can be stolen until the first step ends, so the first 100 ms of a job of
short tasks were 44 to 73% idle, against 18 to 38%. A checker of a lone spawn runs up to 6 ms of the
begun task and drops it. That, and the slower start, is why the allowance is not raised until 50 ms
leaves inline too (reasoned, not measured). Leaves just over 6 ms are now the worst case.

## What did not help

All on 2,400 leaves of 50 ms, 22 s. The last column is the share of the cores in steps, every 4 s.

| Change | Efficiency | In steps, % |
|---|---|---|
| None | 0.802 | 80 85 88 89 90 |
| Start the next leaf at once, and the continuation beside it in the express lane | 0.797 | 81 85 87 89 89 |
| The worker's thread that reads an order runs it, and hands the pipe to another | 0.779 | 79 83 86 87 89 |
| Peers compile later, `CompileThresholdScaling=5` | 0.763 | 78 82 84 84 84 |
| Peers compile sooner, `CompileThresholdScaling=0.1` | 0.789 | 78 86 86 90 90 |
| Peers inline less, `C1MaxInlineSize=6` | 0.787 | 81 85 88 89 88 |

The second and third were a wrong guess: that the idle 2 to 4% came from the five thread wake-ups
between two steps, and would shrink with fewer. None of these was kept.

Changing the workers' scheduling during one long run, 8 s each, showed what the idle time is:

| Workers | In steps | Idle |
|---|---|---|
| `nice 19`, as shipped, twice | 91.9%, 93.2% | 2.5%, 2.2% |
| `nice 0` | 92.6% | 1.7% |
| `SCHED_BATCH` | 92.1% | 2.2% |
| `SCHED_IDLE` | 92.5% | 2.8% |
| Each peer and its worker pinned to a core | 95.7% | under 0.2% |

The kernel sometimes wakes a worker on a busy core. Pinning was not kept: a volunteer's machine is
not the peer's to divide, and pinning only in the lab would flatter it.

## The worker walks on (kept)

The idle time came from the step's thread going to sleep at all, not from how many threads woke it. So the worker now
follows its own frontier, depth first as a host does, and sends each report without waiting. The peer takes the running
step over if it wants that one next, and cancels it if not. Steps, cuts and task IDs are unchanged.

5,000 leaves of 50 ms on 8 peers, on 8 Zen 5 cores, with `perf record -a` over 20 s in mid-run:

| Share of the cores | Before, `a3acf0d` | After, `553fdb6` |
|---|---|---|
| Steps | 88.5% | 92.5% |
| Idle | 4.3% | 0.6% |
| Peers' protocol threads | 3.2% | 3.3% |
| Compilers | 2.2% | 2.2% |

A wrong guess by the worker costs the time until the cancellation arrives: about 0.5% of the cores at f = 1, where
checks often go first. If the unwanted step is inside one library call of over a second, the worker is restarted, as
for any such cancelled step. A run forgets its frontier past 1 MiB, so that large values do not pile up in the worker.

The walk also removed a message. A checker's bound on fuel used to be sent again for each begun step. The worker now
subtracts what it has used, and the step is taken over only if the peer's figure is the same.

## The peers' own threads

A profile is flat, and an event costs far more than its instructions: a report 0.3 to 0.6 ms, a batch to or from a witness
1 ms. The likely reason is that most of this code runs a few times a second, interpreted or from cold caches. The measure here is
the share of the cores in first runs, which does not move with the processor's clock. Five runs each, in turn, of 3,000
leaves of 50 ms (21 s):

| Change, each on top of the last | Share in first runs | Mean |
|---|---|---|
| None | 0.871 to 0.879 | 0.875 |
| **Batches of 1 s, not 0.3 s, at f = 0** | 0.877 to 0.895 | 0.885 |
| **`CompileThresholdScaling=0.1`, `C1MaxInlineSize=10`** | 0.886 to 0.900 | 0.893 |
| `CompileThresholdScaling=0.03` | 0.883 to 0.902 | 0.894 |

The earlier single runs had missed the flags' gain. They cost an idle peer 2 to 3 MiB (196.3 against 198.4 after seven
minutes of `scripts/bench-idle-peer`), and part of their gain is compiling that moves into the untimed warm-up. Larger
batches put up to 1 s of work at stake in a crash.

In one or two runs each, these gained nothing: `-XX:-Inline` (the compiler's saving went to the peer's thread), higher
thresholds in peer or worker, and huge pages. An AOT cache (`-XX:AOTCacheOutput`) crashes Temurin 25.0.3 while it is
written. Workers already keep loaded code by the hash of its jar and inputs, so a like job starts hot.

## The extra CPU on fine binary trees

First runs of long trees of 5 ms and 1 ms leaves took far more CPU than plain Java, but only on some machines.

| First runs over plain Java, 16 peers on Zen 3 | 5 ms | 1 ms |
|---|---|---|
| `fdfe4ff` | 1.12 | 1.34 |
| `b313a95`, with the new metering and `-UseFPUForSpilling` ([metering.md](metering.md)) | 1.03 | 1.01 |
| `590d5b3`, which also keeps tasks from being compiled into the engine | 1.02 | 1.03 |

After a few thousand tasks, C2 compiles the leaf's loop into the engine's own methods. The machine code then keeps the
loop's variables on the stack, where the leaf's own compiled method has them in registers. Trees of long leaves never
reach that many tasks on one peer. Zen 5 ran both forms at one speed, which would explain why smaller machines never showed it.

The work on metering ended the loss; which of its changes did was not measured apart. The third row removed the last
spills from the machine code, gained nothing in that one run, and was taken back. That may have been hasty: three later
runs without it gave 1.03 to 1.07 at 5 ms and 1.02 to 1.03 at 1 ms, against 1.01 for the wide join.

**A wrong guess** was that it was all noise in the yardstick. On Zen 5, the half second of plain Java that a run is
measured against did range from 139 to 151 s for the same job, so that efficiencies of 0.80 and 0.90 came from like runs. On
Zen 3 it stayed within 4%, and the loss was real. The yardstick was left as it is, and `benchmarks/compare` prints it.

## What is left

- **Young JVMs.** With 30,000 leaves, 200 s on 8 cores, first runs have 0.931 of the cores (0.893 at `a3acf0d`), and
  efficiency is 0.92. The lab starts new processes for each run, and its warm-up was left alone.
- **Long leaves still cost 2.5 steps each.** Two designs were worked out and not built then. A rule that lets subtrees of a few
  long leaves run whole makes the checker of a lone spawn waste that long on leaves just over the limit. Holding reports
  back, to send a finished subtree as one, hides ready tasks from thieves and loses the held work when a check goes first;
  [a bounded form of it](waking-the-peer.md) came later.
- **Checks of lone spawns.** At f = 1, checks cost 1.04 and 1.07 times the first runs of the two trees of 50 ms
  leaves at `ecc36fd`, probably for the 6 ms that each such check drops; at `e99e6a1` it was 1.01. The f = 1 rows at
  `ecc36fd` (0.40 to 0.42) were below the single runs at `fff0426` (0.39 to 0.45) in three rows of five. The two were
  not run in turn, so that may be the host.
- **Short jobs** are mostly cold code, and the wait for the first step's cut.
