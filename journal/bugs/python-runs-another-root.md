# Python ran another root task than the command

**How it showed.** For a folder `Solver` with public tasks `Solver` and `Job`, the command ran `Solver`, and Python ran `Job`.

**Found by** a review of release 0.2.0.

**Cause.** The folder's name picks the root. It was never sent, and the peer unpacked every upload into a folder named `job`.

**Fix.** A submission has a field `folder`, which Python fills in. Without it only `Main` is picked by name.

**Test.** `test_a_folders_name_picks_the_root_as_it_does_for_the_command`.

**Cost.** An HTTP upload that relied on a task named `Job` being picked is refused with the reason, until it gives `"folder": "job"`.
