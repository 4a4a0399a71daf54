# Python took two files for one

**Found by** a model reviewer.

**Seen.** `os.path.samefile("run1O.txt", "run20.txt")` was true.

**Cause.** A file's number was the `hashCode` of its path.

**Fix.** It is 62 bits of a SHA-256 of the path, also in listings.

**Test.** `interpreter/tests/test_files.py`.
