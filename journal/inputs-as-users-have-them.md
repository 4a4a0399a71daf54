# Arrays and folders as inputs

A trial with NumPy got a certified sum of about 3e-319 for 3.0, as Java's buffers are big-endian. An array of objects gave the sum of Python's addresses. A notebook's hidden copy of a file made a total 50 and not 30, and a folder from macOS gave 0 because of its accent.

## Arrays

| Option | Outcome |
|---|---|
| Make `Inputs.bytes` little-endian | Rejected: every job that reads what `DataOutputStream` wrote would be silently wrong |
| Send an array as a `.npy` file | Rejected: a C job, or a Java job that sets the order itself, would read the header as numbers |
| Refuse `Inputs.bytes` on an array | It closes every hole, but breaks the jobs that were right |
| **Keep the dtype and shape beside the bytes** | Chosen. `bytes` has the array's order, so a job is right whether or not it sets the order |

The typed readers convert from any dtype, and fail at an element that would change. NumPy's `astype` rounds in silence, which was not copied. A `.npy` file is found by its first bytes. `bytes` looks for those only under a name that ends in `.npy`, since a look costs each range a second fetch.

What is left: `ByteBuffer.slice()` and `duplicate()` forget the order, as in plain Java, and `getDouble()` on an array of integers reads their bits. Bytes from `tofile` have no type, so `bytes` gives them big-endian, as before.

`test_values.py` holds 21 dtypes in four layouts, as arrays and as files, against NumPy itself.

## Arguments

The Python client already sent each argument's kind, but the kind only chose among constructors. Now a parameter refuses another kind. That includes a number for a list: without that, an old `map(job, rows, [8, 9])` with two rows would have dealt the list out in silence, now that `map` pairs its iterables. `shared=` takes its place. Lists of different lengths are refused, where Python's `map` stops at the shortest, because dropped rows are a silent loss.

## Folders

Hidden files are told by name and not by the file system's flag, so that a job has the same inputs from every system and can be resumed from another. Names are composed (NFC) when they are packed and when they are looked up. Composing only at the look-up would have needed a scan of all names.
