# A full heap gave a smaller answer

**Found by** a model tester. A list of 1,200,000 records of 1 KiB ended with 1,040,378 of them, and status 0.

**Cause.** `malloc` gave `NULL` at 1 GiB, the program never tested it, and address 0 was ordinary memory.

**Fix.** The C library fails the job when the memory cannot grow. With 64-bit addresses, a load or a store in the first KiB traps too, so a null pointer from any source does.

**Test.** `full-heap.c` and `null-field.c` in `BoundaryTest`, and two rows of `ProgramsTest.whatItCannotDoFailsIt`.
