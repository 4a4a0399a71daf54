# Python cut callbacks off at exit, and `verify` refused keys that collide

**Found by** an independent tester (a model), on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `add_done_callback(save)` and then `wait(jobs)` left empty files, with status 0 | Callbacks ran on daemon threads, and waiters wake before them | The program waits for callbacks that have begun, as with an executor | `test_a_program_does_not_end_in_the_middle_of_a_callback` |
| `verify` called a sound export damaged if its map had 1,024 keys with one hash | The JSON parser's table of names gives up on many collisions | The table is off | `ExportedResultTest` |

**Cost.** A callback that never returns keeps its program from ending.
