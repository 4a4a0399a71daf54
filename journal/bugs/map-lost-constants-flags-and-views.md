# `map` lost a library's constants, arrays' flags and shared memory, and took a file for absent

**Found by** a model tester, who compared `map` with the built-in one. Each gave another value with no error.

| Seen | Cause | Rule now |
|---|---|---|
| `np.euler_gamma = 0.5` was lost, and so was `np.log = np.log2` | Only the script's own code counted as a patch | Each module of the library that the code reaches is compared with a new process's import. A changed variable is sent if the code names it. Any other changed public constant fails when it is read |
| A read-only array became writable, and a transposed one had another order in memory | A `.npy` file holds neither | The flag is added to the pickle of every kind of array, and the axes are saved in their order in memory |
| Two overlapping slices in a row became two arrays | Only a part of another array in that row was rebuilt as a view | Arrays whose addresses overlap are laid into one block, with zeros between their elements. A subclass or an array of objects that shares writable memory is refused |
| `io.FileIO` took an unsent file for absent | The runtime wrapped a list of functions | The interpreter also shows it each `FileNotFoundError` as it is raised |

Sending every constant that the code names was rejected, since `errno.ENOENT` and `np.__version__` must be the grid's own.

**Cost.** The first job that uses a module of the library waits for one more import of it: 0.3 to 0.4 s for NumPy and `math`, and under 15 ms in later jobs.

**What is left.** Views in two rows, or in a row and a global, are still copies, as each row's arguments are. So are those that a task passes to another. A setting that a module keeps in C or in a private variable is lost unless the manual lists it.

**Tests.** The last scripts in `scripts.txt`.
