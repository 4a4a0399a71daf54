# Python as part of the runtime

**Problem.** Researchers have their models in Python, and had to rewrite each. A prototype showed that CPython and NumPy, compiled to
WebAssembly, run on the existing translator. But each job was a module of 8 or 22 MB that every worker translated anew, in 10 to 17 s, and
three things differed from CPython in silence: unseeded generators, changed globals, and integers of 32 bits.

GraalPy, other WebAssembly engines and a dialect that compiles to Java were measured in that prototype and lost: the first by its memory and
by results that depend on the JVM, the second by being no faster once the bits must agree, and the third by differing from Python.

## 64-bit addresses

With `wasm32`, NumPy's default integer wraps at 32 bits.

| Option | Why not, or why |
|---|---|
| Make NumPy's `long` 64 bits wide | `argsort`, `bincount` and `nonzero` give `intp`, which would still wrap |
| Fail when a 32-bit operation overflows | it needs a check in every loop of NumPy's, and refuses right programs |
| **Compile for `wasm64`** | one change covers NumPy, `sys.maxsize` as a stand-in for infinity, `array("l")`, `struct`, and the order of a set of tuples |

I expected the last to be too much work. It took three edits to wasi-libc, six comparisons of long doubles whose versions in the compiler's
library have the wrong type (`quads.c`), and about 60 lines in the translator. The translator uses only the low half of an address. That breaks
the specification but not the sandbox, since the array's bounds are still checked, so only the runtime's own module may be wide.

## Where the interpreter lives

The build translates the module, starts it twice (without and with NumPy), and stores the classes, the library and both memories in the
program's jar, which grows by 19 MB. A second jar would have needed its own rules in the confinement, in updates and in the kept workers of
earlier releases. Classes are loaded as they are first called. The library is a read-only file system and not part of the memory, so all of
it is there, and no task pays for copying it.

**The pin.** The sources' hashes are committed. The result's hash is not, since each update of Debian's clang would then break every checkout.
It is in the runtime's name instead, and the rule that peers share a job only within one runtime does the rest. The job's code names it too, and
a worker that is given other code reports trouble and not an outcome. Two builds in different folders gave the same bytes.

## Waiting

A continuation cannot hold a Python frame, so a task that has waited runs again. The prototype handed it all the answers at its start. That
changes the addresses of its objects, so a loop over a set of objects could make its calls in another order and take the wrong answers.
Now the task asks the host at each join. The second run is the first to the bit until it gets its answer, and a run that gets none is simply
dropped, so no `finally` runs. A test with a set ordered by addresses holds this.

Freezing the frame would avoid the repeated work. But it needs every local variable to be picklable, and loses what the task has seeded.

**Catching.** If exceptions always travelled as values, a first draft's bug would show only once all its siblings had finished. If they always
failed the task, a parent could not catch them by type. So a join reads the exception tables of its callers' frames, and tells its children
whether any `try` lies above them. That is exact and no guess.

## Changed globals

Pickling all globals after each task would cost a table's whole size in the slow interpreter. So the import lists every object that the job's
modules lead to, and C hashes each by the addresses that it holds. Only a library's opaque objects, such as generators and arrays, are pickled.
The first draft would have missed `x += 1.5` done twice, as the second float takes the first one's address; the old parts are now kept alive.
On a change, the task runs once more under a tracer, which finds the line.

An unseeded Mersenne Twister has a state of zeros, which no seed gives, and fails when it is to go on from that. So `Random()` followed by
`seed`, and unpickling, still work. Failing at the request for entropy would have broken both.

## Speed

CPython's main loop is too large for one method of the JVM, so `split_loop.py` moves most instructions into functions. Each returns the next
instruction and the stack pointer in one number. These are CPU seconds of the third round on a shared Xeon, at a load of about 60 on 16 cores,
one run each. So differences under a tenth are noise.

| Variant | quadrature | queens | game | heat | JIT |
|---|---|---|---|---|---|
| native | 0.14 | 0.22 | 0.38 | 0.32 | |
| split loop | 0.75 to 0.83 | 1.21 to 1.26 | 1.63 to 1.82 | 2.28 to 2.46 | 7.1 to 7.6 |
| with `Unsafe` in place of `VarHandle` (taken out again) | 0.98 | 1.82 | 2.31 | 2.97 | 4.8 |
| **with ThinLTO, and direct calls of the allocator** | 0.74 | 1.04 | 1.68 | 2.14 | 7.1 |
| the same with four times the JIT's limits on inlining | 0.73 | 1.04 | 1.61 | 2.12 | 8.6 |

The loop itself takes 22%, indirect calls 5%, and the rest is flat. I guessed that the JIT's inlining was the limit, and it is not. What is left is a
bounds check for each access, and about 20 instructions of fuel and frame for each call.

## Memory

Workers first peaked at 520 to 710 MB, as each run made new arrays of 23 to 35 MB. Sharing those arrays between runs and jobs left 430 to 550 MB with
six small NumPy jobs loaded. Keeping only the blocks that a job's import changes brought that to 330 to 370 MB. A k-means job whose tasks grow
their memory then took it to 440 to 505 MB, so the target of 400 MB is missed. So is that of 5 times native for three of five kernels.

## What first drafts found

- A function from the client lacked `__builtins__`, so `a.sum()` failed. My tests had returned arrays, and never called one's methods.
- A class travelled as its source with only its public numbers and lists, and a module as its file. So what a script had changed in them was
  lost in silence. Their present attributes, defaults and plain data now travel too.
- One generator given to several calls gave each the same numbers, and a global object as an argument was a copy that no dictionary found.
  The first now fails. The second travels as its address, which is the same in every task.

## What the upstream tests found

- `np.vdot` trapped, as NumPy calls it with more arguments than it has. A wide module's indirect call now drops arguments until the type fits.
- WebAssembly has no floating-point flags, and NumPy reports a singular matrix by raising one. Without `fenv.c`, `inv` would give NaNs in silence.
- NumPy reads files through `dup`, which the system interface lacks.
- `np.errstate(all="raise")` cannot work, and now fails at its line.
