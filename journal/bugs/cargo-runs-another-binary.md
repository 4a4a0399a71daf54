# A Cargo folder ran another program than `src/main.rs`

**Found by** a model tester, who compared programs with their native builds.

**Seen.** With a second program in `src/bin`, 20 of 24 builds ran that one.

**Cause.** The build took the last module that Cargo reported.

**Fix.** It takes the one whose source is `src/main.rs`, and refuses a folder whose `default-run` names another.

**Test.** `ProgramsTest.aCargoFolderRunsItsMainInRust`.
