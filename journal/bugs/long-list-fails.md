# With thousands of jobs, list and names stopped working

**How it showed.** After a sweep of 15,300 jobs, `quarry list` and every lookup by name failed on an idle grid, with the false reason that too few peers answer. One try cost the peers 30 s of CPU.

**Found by** an independent tester (a model), on real processes.

**Cause.** The gateway verified every line's signature in one event, which outlasted its own timer. Each retry added as much again, and a name fetched the whole list.

**Fix.** A list of over 1,000 lines is read in parts, each with its own deadline. For a name or a short ID, the holders send only the lines that match.

**Test.** `LongListTest`. With 15,000 jobs on 10 peer processes, a list now takes 9 s and a name 3 s.

**Cost.** It is part of protocol 3. A long list takes longer than 10 s in all, and a silent holder adds 1.2 s to each part.
