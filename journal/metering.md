# Counting fuel without slowing the job

Every peer must stop a step at the same instruction, so time cannot be the measure. The aim was
metered code within 1.03 times plain Java on Tree, and 1.15 times on the other examples.

## What is built

The meter hangs off the thread (`StepThread`), and its counter is a field. A tick at each method
entry and loop head pays for the longest way to the next tick; a method adds its ticks up in a local
variable first (see the second and third rounds). Short methods without loops have no tick: their
callers pay. Only methods that can recurse count depth. Each catch block is entered through a gate
outside every `try` range, which rethrows a stop. Current figures are in
[the figures of 0.1.0](release-0.1.0-figures.md#the-cost-of-metering).

## First round

`scripts/bench-metering`: thread CPU time over that of the same classes as plain Java, median of 11
alternating warm runs in one JVM. The machine was oversubscribed (load 40 to 60 on 32 cores). The
examples include the step engine's own time. The first column is commit f01be44, the second d3b771e.

| Code | Tick in every loop | **Array loops and ranges prepay** (two runs) | The same, meter in a `ThreadLocal` | The same, no depth count |
|---|---|---|---|---|
| Tree | 1.02 | 1.04, 1.03 | 1.03 | 1.03 |
| Uts T1 | 1.11 | 1.18, 1.18 | 1.18 | 1.12 |
| Queens 13 | 1.37 | 1.34, 1.38 | 1.50 | 1.24 |
| Integrate | 1.71 | 1.34, 1.72 | 1.47 | 1.36 |
| ConnectFour 5 4 | | 1.53 | 1.77 | 1.43 |
| recursive `fib` | 2.18 | 2.01, 2.06 | 4.62 | 2.23 |
| sieve | 1.34 | 1.38, 1.37 | 1.36 | 1.50 |
| matrix product | 15.05 | 1.24, 1.19 | 1.46 | 1.20 |
| `range().filter().map().sum()` | 7.14 | 1.15, 6.34 | 3.02 | 4.18 |

The last two columns are one-line edits, in `Meter.current` and `FuelPlan.countsDepth`.

- A `ThreadLocal` doubles the cost of the smallest calls. The price of the subclass is that job code
  runs on no other thread; it also fixes the stack size, which the depth limit needs anyway.
- Dropping the depth count would not reach 1.15, and a real stack overflow would then decide
  results. It stays.
- Integrate also pays for `StrictMath.sin`; that share was not measured apart. It and the stream
  differ widely between JVM starts, probably by what the JIT inlines.
- Compiled code burnt 6 to 16 million fuel a millisecond here, and vectorised loops 130 million.

## Second round

Three JVM starts each, with the worker's JIT flags, at a load of about 20 on 32 cores. Before is c9fc559.

| Code | Before | After | What did it |
|---|---|---|---|
| ConnectFour 5 5 | 1.44-1.54 | 1.10-1.14 | a tab in a local variable, settled at the return |
| Queens 13 | 1.35-1.40 | 1.16-1.18 | no tick in a loop that always calls its own method; no tick on a branch whose arms cost alike |
| SubsetSum 28 | 1.81-1.88 | 1.32-1.38 | an outer loop that pays, around an inner one that counts from zero |
| recursive `fib` | 1.97-2.08 | 1.35-1.47 | a copy of the base case ahead of the metering |
| sieve | 1.28-1.49 | 1.09-1.13 | the tab |
| Integrate | 1.31-1.63 | 1.32-1.53 | nothing: see below |
| Tree; Uts T1 | 1.02-1.03; 1.11-1.13 | 1.02-1.03; 1.09-1.14 | |
| `range().filter().map().sum()` | 1.23-1.74 | 1.54-5.83 | not explained; it ranged from 1.15 to 6.34 in the first round |
| writes to an array as long as a static table | 5.6-5.7 | 5.6-7.1 | the write guard, not the fuel |

Integrate's cost is `StrictMath.sin`, 20 ns against the intrinsic's 7. With `-XX:-UseLibmIntrinsic`, so
that plain Java pays the same, it is 1.02. A faster sine would change its bits, or be a port to maintain.

The candidates were first written out as Java source, and timed in one JVM (best of 9, ms):

| | Plain | Tick and depth on entry | Meter and depth passed as parameters | Base case first | One tick a call, none in the loop |
|---|---|---|---|---|---|
| `fib(34)` | 14.4 | 30.2 | 30.3 | 20.9 | |
| 13 queens | 28.9 | 35.1, with a tab | 32.9 | | 30.3 |

- Finding the meter was the suspect, and twin methods that take it as a parameter were nearly built.
  They gain nothing on `fib`. What costs is any work at all in the calls that return at once.
- The tab alone made SubsetSum slower (1.9 to 2.3), and an outer loop around it did not help (2.0 to 2.4).
  It paid only once the inner counter started from the constant 0 (1.5), and ran longer between payments.
- A throw loses the tabs of the frames that it unwinds, up to 32,000 fuel each, alike on every peer. A
  catch charges 500 a frame, so a job that only throws can be underpriced some 60 times, but not run for ever.

## Third round

The examples hid the real cost. Seventeen new kernels of common shapes showed ordinary loops at 1.6 to 2.9 times
plain Java. Thirteen small programs were written at the same time, and not run until the design was fixed.

Three JVM starts each, in turn, on a 4-core machine with four JVMs at a time. Before is 6f3b36d, without the new JIT
flags. Each kernel now has its own JVM and 1.5 s of warm-up. The geometric mean went from 1.92 to 1.35 on the 23
kernels, and from 1.18 to 1.14 on the 13 programs: untuned code gained far less, having less to gain.

| Code | Ratio before | Ratio after | Best ms before | Best ms after |
|---|---|---|---|---|
| Tree binary 4 25 | 1.02 | 1.02-1.03 | 100-102 | 101-104 |
| Integrate | 1.26-1.35 | 1.00-1.09 | 68-73 | 54-73 |
| ConnectFour 5 5 | 1.12-1.16 | 1.08-1.13 | 142-147 | 149-156 |
| Uts T1 | 1.09-1.17 | 1.10-1.18 | 276-286 | 283-297 |
| Queens 13 | 1.15-1.18 | 1.14-1.17 | 32-34 | 34-38 |
| SubsetSum 28 | 1.38-1.48 | 1.21-1.24 | 147-161 | 133-137 |
| stencil | 1.61-1.84 | 1.00-1.01 | 69-71 | 42-44 |
| search | 2.23-3.22 | 1.28-1.42 | 61-67 | 23-28 |
| knapsack | 1.52-2.02 | 1.08-1.31 | 29-30 | 16-17 |
| flat matrix | 2.31-2.45 | 1.41 | 64-65 | 38-40 |
| small methods | 2.23-2.73 | 0.95-1.08 | 32-34 | 12-13 |
| short loops | 2.42-2.44 | 1.71-1.87 | 36-40 | 26-29 |
| lambda | 1.44-2.06 | 1.17-1.31 | 54-75 | 45-46 |
| stream | 1.30-1.38 | 1.02-1.15 | 31 | 25-26 |
| table-sized array | 5.61-6.10 | 1.09-1.21 | 71-74 | 14-15 |
| square | 4.36-4.76 | 1.00 | 60-69 | 14-15 |
| ackermann | 2.02-2.08 | 1.70-1.74 | 36-38 | 31-32 |
| fib | 1.40-1.42 | 1.31-1.36 | 51-54 | 50-54 |
| quicksort | 1.25-1.29 | 1.01-1.07 | 50-54 | 42-43 |
| grid walks | 1.22-1.34 | 1.14-1.15 | 46-76 | 42-44 |
| monte carlo | 1.49-1.51 | 1.36-1.40 | 36-38 | 34-40 |
| n-body | 0.98-1.09 | 1.07 | 36-46 | 40-42 |
| binary trees | 1.95-1.99 | 1.92-1.95 | 30-32 | 29-31 |

ConnectFour's and Uts's ratios flatter: the new spill flag slows their plain side, and their metered time did not fall.
ConnectFour and n-body are a little slower than before, and Queens is no faster. Its earlier runs,
with much the same code, ranged from 1.06 to 1.18.

### Loops

C2 takes one test of a loop as its counter. A tab tested at the head won, so the job's `a[i]` kept its range check and
nothing was vectorised. Now an innermost `i < n` loop has no test of fuel: `n` is lowered to end a stretch, and the
loop starts again. Any other loop tests its tab on the way back. That replaced prepaid array loops.

Forms written as Java source first; times plain Java, two JVMs each, with stretches of 32,000 and of a million fuel:

| Form | Stencil, 32,000 | Stencil, a million | Search, 32,000 | Search, a million | Gray code, a million |
|---|---|---|---|---|---|
| Test the tab on the way back | 1.30-1.31 | 0.99-1.00 | 2.25-2.27 | 1.50-1.51 | 0.91-0.95 |
| Lower the limit | 1.31 | 0.99-1.01 | 1.62-1.64 | 1.55-1.56 | 0.80-0.82 |
| A second test of `i`, after the loop's own | 1.30-1.31 | 1.00-1.01 | 1.83-1.85 | 1.01 | 1.00-1.02 |
| The same, before it | 1.31 | 0.99 | 2.33-2.34 | 1.06-1.08 | 2.95-2.98 |
| Pay only at the end, which cannot be stopped | 0.99-1.00 | 0.99 | 1.02-1.03 | 1.00-1.02 | 0.94-0.97 |

- The second test was not built: it leaves two tests in every short loop. It may be the better form for searches.
- Starting again is dear, so a tab now reaches a million. A throw must not lose that much, so a handler around the
  method pays it. The handler cost `permutations` 7%, so recursions keep the small tab and no handler.
- Paying in advance was rejected. A search that ends early would pass its final fuel on the way, and a check that is
  bounded by that fuel would fail.
- In the rewriter, without lowered limits, SubsetSum was 1.36 against 1.21, and short loops 2.18 against 1.84.

### What is left in loops is the register allocator

The machine code of SubsetSum and the flat matrix is nearly plain Java's, but with spills in the hot loop. The likely
cause is the rare call to `refill`, which no register survives.

- The same bytecode ran SubsetSum in 135 or 336 ms from one start to the next. The slow mode never showed with
  `-XX:-UseFPUForSpilling`, so workers have that flag.
- Fetching the meter at each payment, in place of a local variable, took SubsetSum from 1.27 to 1.21.
- These did nothing for it: no addition in a round, with each exit adding `i * fuel` (built and tested, 1.25); rotating
  the loop in the bytecode; disguising the loop's variables across the call; no safepoints in counted loops.
- Two of some twenty equivalent forms gave 1.04 to 1.07, in five starts of five. One lacked the handler; the other's
  gain vanished when it was written properly. That is luck with one method, and was not pursued.

### Calls

Source forms, ms, three JVMs:

| | Plain | Tick and depth | Both in one counter | Meter and depth as parameters | No depth count |
|---|---|---|---|---|---|
| 13 queens | 27.4-28.8 | 29.1-30.9 | 32.6-33.8 | 28.6-30.2 | 28.9-31.9 |
| `fib(35)` | 22.4-23.3 | 31.2-33.5 | 29.0-31.8 | 27.8-29.7 | 28.7-31.2 |

- One counter loses on Queens. Parameters win 1 to 11%, but need a twin of each method, and a catch could no longer
  price the frames that it unwound. Neither is built. This is the next thing to try for Queens and binary trees.
- Adding the depth back on return, in place of restoring it, took `fib` from 1.37 to 1.6.
- A job's classes are all known, so a virtual call is now priced from the methods that it can reach. A method counts
  depth only if it can recurse, directly or through the JDK. That is most of the gain on small methods and lambdas.
- The stream's slow starts (5.3, in three starts of four) are explained. C2 called `Meter.current` and `tick` out of line
  for "low call site frequency". Workers now force those inline; eight starts gave 1.00 to 2.12.
- Settling a leaf's tab with no test helped short loops (1.84 to 1.64) and hurt ConnectFour (1.25 to 1.35). Larger
  inlining limits changed nothing.

### Functions

Nanoseconds a call on 4,096 arguments from 1 to 100, on a busy machine. In brackets, how many differ from `StrictMath`.

| | `Math` | `StrictMath` | Commons Math 3.6.1 | Jafama 2.3.2, strict | `QuickMath` |
|---|---|---|---|---|---|
| `sin` | 6.9 | 11.6 | 15.8 (118) | 3.0 (2,554) | 5.5 (0) |
| `exp` | 3.4 | 9.4 | 5.4 (404) | 2.6 (2,181) | see the `exp` kernel |
| `log` | 5.0 | 5.5 | 9.0 (135) | 2.2 (1,138) | |
| `pow` | 11.0 | 77 to 117 | 55.9 (423) | 8.3 (3,023) | |

Commons Math is slower on the sine, and Jafama differs on most arguments. The JDK's sine passes its reduced argument
through arrays; the same arithmetic without them, for usual arguments only, has the same bits. `QuickMathTest` found no
difference in 200 million numbers and their negatives. `pow` stays at 7 times: its bits need a long chain of dependent
operations. A square, its commonest use, is now one multiplication and is priced as one.

### A hole in the second round

A loop that always calls its own method has no tick, so nothing limited the tab that its branches ran up. After 11
million rounds it overflowed, and the step ended on -1.65 billion fuel. Short inner loops reopened the hole in the
first version of the third. `LoopTest` has all three cases.

### The yardstick had the worker's flags

The ratios above ran both sides in one JVM with the worker's JIT flags, which slow plain ConnectFour and Uts by about
5%. Plain Java now has a JVM of its own, with default flags, and the two still take turns. On another machine of the
same kind, the examples stayed within their spread (ConnectFour 1.08-1.14, Uts 1.05-1.18, SubsetSum 1.19-1.30). The
stream kernel went from 1.02-1.15 to 1.78-2.18, and binary trees from 1.92-1.95 to 1.59-1.66. The sides no longer share
a profile of the JDK's code, and the default collector is G1; which of these moved them was not measured.

## Fourth round: fuel is only a limit

Steps are now cut by the clock, so fuel need only be repeatable and within a bounded factor of the work. The aims were a geometric mean
of 1.08 on untuned programs, and `pow` within 1.3. Figures are medians of 11 alternating turns, from one pair of JVMs unless stated, on
cores whose machine had a load of 20 to 60. One program varies by 0.2 between starts, so only the means say much.

| Set | Before | After |
|---|---|---|
| 16 programs written first and kept back (`solvers`) | 1.20 | 1.08, before the last two changes below, which they then suggested |
| 16 more, written and run last (`untuned`; two pairs after) | 1.27 | **0.96** |
| the same without `metropolis`, where the JIT now lifts `log` out of a loop (0.17) | 1.28 | 1.07 |
| the 13 of them that call no `pow`, `log` or `sin` | 1.18 | **1.16** |
| `pow`; `exp`; `log`; `sin` and `cos` | 6.1; 1.41; 1.18; 1.11 | 1.03; 0.67; 0.82; 0.80 |
| the inner loops of a cubature with `pow`, `exp`, `sin` | | 1.12, 0.87, 0.87 |
| that job whole, under `quarry run` | 31.8 s | 10.7 and 11.6 s |

So the mean is met, and the functions meet it. Code without them gained little on the last set. Its worst are a trie of small hash maps
(1.6), knight's tours (1.46), a `BigDecimal` series (1.43) and page rank (1.38). They were not profiled, so that the set stays untuned.

| Change | Kernel or program | Before | After |
|---|---|---|---|
| A method whose tab is under 2,048 does not settle it, and its caller pays 128. A loop's limit is lowered by a branch, not a minimum | short loops | 1.89 | 1.19 |
| Up to 256 bytes are covered by the instruction's price (with the row above; 512 when measured) | Runge-Kutta | 2.68 | 1.02 |
| A small recursive method has an unmetered twin, and the two call each other in turn | `fib`; binary trees; expressions | 1.33; 1.45; 1.33 | 1.09; 1.10; 0.99 |
| No store guard for a kind of array whose tables are only ever indexed | not measured alone | | |
| `split` at one character compiles no pattern | not measured again; parsing was 2.3 to 3.0 | | |

- What a tick costs is its call to `refill`, once that has been taken. A branch that is never taken compiles to a trap, and leaves the
  caller's loop alone. That is the reasoning behind the waived tab; the machine code was not read this time.
- Flat prices must not nest, or the error grows by 16 times a level. A method that pays one waives nothing itself, and has no twin.
- For recursion, `-XX:MaxRecursiveInlineLevel=2` was tried first: 1.41 against 1.34 over eight programs, so no gain. Twins gave 1.22 on the same eight. They do
  nothing for recursion through an interface (1.66), nor for a loop around the call (permutations, 1.66), whose twin still keeps a tab.
- Prepaying a loop was rejected again. A search that stops early would reach the ten-minute limit in milliseconds.
- The slowest burn seen is 0.2 million fuel a millisecond (`gcd` of large numbers), and 0.5 otherwise. That sets how soon a step notices a pause.
- First touches of a growing heap count as CPU time, and made plain Java twice as slow in some turns. Both sides now touch their heaps first.

### Functions, again

The third round kept `StrictMath`'s bits, and its `pow` cannot be quick. But `Math` only promises one ulp. `TableMath` and `TableSines` use
128 or 256 table entries and short Taylor series, in plain additions and multiplications, so the bits are the same everywhere. A fused
multiply-add would be quicker, but the JVM emulates it with `BigDecimal` on processors without one. Against 60-digit arithmetic, the worst of 200,000
arguments each for `exp`, `log` and `pow` was 0.511 ulp, and 50,000 sines and cosines stayed under the test's 0.55. `QuickMath` is gone: its sine looked as quick as
the JVM's in a kernel, and was 1.78 in the cubature, probably by its branches. `StrictMath.pow` is itself over one ulp off for some exponents above 2^31.

`BigInteger` needed no new arithmetic: a job that works out pi was 1.0 to 1.1 before. Small operands now skip the pricing (1.15 before, 1.09 after).

## Fifth round: the JDK's side

The fourth round's worst programs leaned on the JDK, so they became tuning material (`studies`), with 16 kernels of that kind (`library`). Two JVM starts
each, at a load of 45 to 70 on 32 cores; times plain Java.

| Change | Kernel | Before | After |
|---|---|---|---|
| `BigDecimal` is priced by typed methods, which read its large value and make no object | money; decimal series | 4.3; 1.44 | 1.12; 0.98 |
| A short `hashCode`, `equals`, `compare` or `compareTo` that calls nothing back has no tick | heap; nested keys | 1.52; 1.26 | 0.83; 1.13 |
| A list's size needs no type switch, and under 256 bytes does not touch the meter | contains | 1.38 | 1.03 |
| A lambda without captures is one object | trie | 1.60 | 1.35 |
| `HashMap`'s inner methods are always inlined, since their own profile has every job's keys | trie; nested keys; k-mers | 1.35; 1.07; 1.10 | 1.12; 0.93; 1.00 |

Sixteen new programs (`untuned`) were then written and run once, three starts each, at a load of 160. The geometric mean went from 0.99 to 0.96. Two of
them ran at 0.45 before and after, for a reason not looked into. **Without those it went from 1.12 to 1.08**, which is within that day's noise of the target
and not clearly under it. Most of the gain is one program (sales, 1.13 to 0.78), and one got worse (longest path, 1.18 to 1.36). The worst are
recursions with a loop or a map in them, and text keys, at 1.3 to 1.4.

These gained nothing:

- No restart logic in a loop between two small constants: knight's tours 1.52 against 1.44. The JIT already drops a branch that is never taken.
- Larger inlining limits, spilling to vector registers, or full object headers, on the same programs.
- Remembering the last arrays that passed the store guard, for static tables with many rows: 6.5 against 1.2. The JIT lifts even the scan out of the job's loop, but not a guard that writes.

## Wrong guesses

- That a subtraction and a branch per round were nearly free. They are in Tree, whose rounds wait on
  a multiplication. In a matrix product, the tick and the write guard together cost 15 times. The
  test itself is cheap; what it stops the JIT from doing is not.
- That fuel is repeatable once the bytecode is. The JDK calls `equals` a number of times that depends
  on identity (`a == b` shortcuts, and tie-breaks in hash bins), so a short `equals` is free.
- That a guard on each `new` array fits. It pushed a literal table of Commons Math past the 64 KiB
  limit of a method. Short constant lengths now have a flat price.
- That `BigDecimal.add` is linear. `1e200000000 + 1` ran for over a minute on too little fuel to stop
  it. Scales are now priced as powers of ten.

## Not built

A cap on total allocation: a long step makes far more garbage than any heap holds, so such a cap either fails honest
steps or stops no hog. Allocation is charged as fuel, and one allocation is capped.
