# Finding generators without their names

**The problem.** A marked field starts again in each task, so a generator in one gives every task the same numbers. A class counted as a generator if it had a method such as `nextInt`, and a method seeded it if it was called `setSeed`, `reset` or the like.
Each trial found more names: `next`, `nextState`, a `fill` that draws, a bare `long`, a seed behind a flag.

## The options

| Option | Verdict |
|---|---|
| Only `setSeed` seeds | It mends one find, and still misses every draw with another name |
| A task fails if it updates any marked number from its old value | Rejected on paper. The manual allows counters, and every table of a job's or a library's own has a `size++`, so most caches would be refused |
| Run the task again on what it left, and fail if the result differs | Rejected on paper for Java. It is the exact rule, and guesses nothing. But it doubles each task that has scratch space, and refuses a counter that relies on starting at 0. A memo's objects would also have other identity codes the second time |
| Compare the marked state when the task ends | It cannot tell a seed from a draw, and names no line |
| **Go by what the code does to the number** | Built |

## The rule

A store **assigns** a number if the new value does not depend on the old. It **scrambles** it if the new value depends on the old, on no argument, loop count or other data, and on the way passes one of these:

- an exclusive or of two old values, a rotation, or a method that does so to its argument
- a product with more than 4, or with itself
- a sum with a constant of 2^30 or more, or with another element of a ring whose index the code keeps, as in a lagged Fibonacci generator

A count that is scrambled on its way out counts too, and so does the index of a buffer that scrambling fills. The numbers may be in fields, arrays or atomics.
**A task fails if it scrambles what a marked initialiser left, before it has assigned it.** The JDK's generators keep their own rule, since `setSeed` there is a fact.

Code that runs only while a marked flag is unset, and sets it, runs once in plain Java. So a seed from there counts only until that code ends.

Only a job with marks gets checks, and only at those stores. The code is in `classes/Updates`, `classes/GeneratorCode` and `rewrite/GeneratorChecks`.

## Results

All 54 generators of Commons RNG that need only a seed, and four of Commons Math, were put in a marked field and drawn from once.

| Version | Caught |
|---|---|
| A number depends on its own old value | 51 of 58 |
| Numbers may feed each other, and rotations count | 56. That added SFC, JSF and CMRES |
| A buffer's index counts | 58. ISAAC gives 256 numbers before it scrambles anything |

The first examples of 20 libraries end as before, also with a marked field added. The analysis took up to 32 ms for them without marks, where it only words a refusal, and up to 234 ms with.

**It still judges by resemblance,** though of arithmetic and not of names. It misses a generator that reads its numbers from a digest or a fixed table, since that only counts.
A generator that a marked map makes on first use looks like a memo's entry, and was never caught.
It refuses a marked `power *= 31` that the task has not first assigned, which is a generator in all but purpose.
So it refuses a memo of powers that keeps its last one in a field.

## Why names stay beside it

For a while this rule stood alone, and generators that 0.6.0 had refused gave wrong values. Three ways to catch them were weighed.

| Option | Verdict |
|---|---|
| A count that picks an element of a table is a draw | Rejected on paper. That is every stack and queue in a scratch array, and it still misses a digest |
| An object that changes itself in a method that returns a number is a generator | Rejected on paper. So does every memo and every source of ids |
| **Both rules, each with its own seeds** | Built. One list of seeded objects would let an assignment inside `nextLong` excuse a draw that 0.6.0 refused |

The cost is that an object with `nextInt` needs a seed that the names show, as in 0.6.0. The names are in `classes/GeneratorNames`.

## For C and Python

**C, C++ and Rust.** The same rule fits WebAssembly, whose operations are the same. A place is an address in the thread-local block: a store there whose value comes only from loads of that block and constants, through one of the operations above, is a draw.
Any other store to that address is a seed. A pointer passed to a function needs the check at run time, by its address.

**Python** has no such code to read, since NumPy's generators are compiled. There, running the task again on what it left is the rule to try: its results are plain bytes, and it is needed only for a task that has changed a `per_task` object or a cache's value.

**A set-up that later tasks lack** is another fault, which no rule on draws finds. In Java the mark says by name that no task sees what another wrote.
