# A file written through `mmap` came back as zeros

**Found by** a model tester, who compared programs with their native builds.

**Seen.** Every call succeeded, and the file had eight zero bytes.

**Cause.** The library maps a private copy, whatever the flags say. It also left the rest of the last page unset.

**Fix.** A shared, writable mapping of a file fails the job. Others are filled with zeros to the end of their page.

**Test.** A row of `ProgramsTest.whatItCannotDoFailsIt`, and `files.c` there.
