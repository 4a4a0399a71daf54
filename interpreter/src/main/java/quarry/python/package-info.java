/**
 * Jobs in Python. The interpreter is a WebAssembly module that is part of the runtime, and each run
 * of a task starts from a copy of its memory. {@code src/main/python} is the side that runs in it.
 */
package quarry.python;
