# `map` sends the script's objects, and not its files

## The problem

Release 0.6.0 sent the user's modules as files. The grid imported them, and the client then corrected the result, variable by variable.
Model testers found fifteen ways to a silent wrong value. Nearly all came from matching two things that only looked alike: a file with the module that had been imported from it,
a name with a namespace, a list of instructions with a function, or a missing thing with an absent one. Each earlier patch had added a field to the comparison, and the next tester found the field that it lacked.

## The rule

The grid runs the top of no file that the script has imported. It gets the objects themselves, and whatever it did not get fails when it is read.

| Thing | How it travels |
|---|---|
| A function | As a text that compiles, on the client, to the same bytecode, constants, names, parameters and handlers. Any such text is right, so the file's old text, a moved definition and the string in a `%%time` cell all serve |
| A class | As its attributes, as the script's own classes did before |
| A module | As the variables that reached code loads. It is known by the identity of its dictionary |
| An object | As its base's contents and its attributes, by one piece of code for globals, rows, tasks' arguments and the local engine |
| An installed package | As files. A new local process imports it too, and each variable that differs from that import fails when it is read |

The interpreter shows each `NameError`, `TypeError`, `OSError`, `RuntimeError`, `RecursionError` and `MemoryError` to the runtime as it is raised. If the grid caused it, the task ends there, before any handler runs.

## Options

These were judged, and not built, so they have no figures.

| Option | Why not |
|---|---|
| Keep importing files, and compare classes' bodies too | A class's body is run and gone, so there is nothing to compare with. Files also publish the secrets that are written in them |
| Send the names of all unsent variables, files and environment variables, or their hashes | The job's bytes would change whenever the script makes a variable or writes a file, and `resume` and `key` would be refused. So all that is missing fails, but for names that the code spells and the script lacks too |
| Put a stand-in under each unsent name | `is None` and `type()` see the stand-in. One is still used inside objects, and for names that hide a built-in |
| Keys whose `__eq__` fails, or a subclass of `dict` for globals | Both switch off CPython's fast loading of globals |
| Let a failed task ask the client for the variable | Rows would then decide what is published |
| An exception outside `Exception`, as before | A bare `except:` catches it |
| Wrap each function that writes a file | There is always one more. The error's number is the one place that all pass |

One option was tried. NumPy 1.24 has an early switch to NumPy 2's rules for promoting scalars. Of 6,204 expressions, 1,356 differ from NumPy 2 without it, and 323 with it.
But 109 of those are right without it: `np.where` then widens its arrays, and an array of bytes divided by 300 raises `OverflowError`. So it stays off, and only a newer NumPy would close that gap.

## Wrong guesses

- The first design kept stand-ins and wrapped `eval`, `exec` and `vars`. Leaving the name out, and ending the task at the `NameError`, covers all of them at no cost.
- The runtime's watch skipped modules and names with two underscores in every dictionary, on the guess that only the interpreter writes them. It now names the few entries that the library fills.

## What it costs

- Programs that look things up by name are refused, where some worked. So are a function that a compiled package has wrapped, even if its import has a fallback, and `__subclasses__()`.
- `shared` arguments are watched like globals, so a row may no longer use one as scratch space, unless it is marked with `per_task`.
- The first job with an installed package waits for one more import of it.

These are single runs on a busy machine, in seconds of CPU time.

| What | 0.6.0 | Now |
|---|---|---|
| Preparing 100,000 rows of numbers | 0.6 | 0.4 |
| The same of the script's objects | 3.0 | 2.2 |
| Preparing a global of a million floats | 0.04 | 0.2 |
| `quarry run` of 3,000 empty tasks | 26 | 31 |
| `quarry run` of a job that imports `mpmath` | 78 | 73 |
