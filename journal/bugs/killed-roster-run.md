# A roster run that was killed left keys behind, and the next called its files unchanged

**How it showed.** `quarry invite --from` with 6,003 rows was killed after 1,524 files. It left 35 hidden drafts, 11 of them not empty, which no later run removed. The next run wrote the other 4,479 files and
said "0 invited, 0 renewed and 6,003 unchanged". A run after `rotate` rewrote every file, and counted the earlier members as unchanged too. An operator who sends by the lists of `--json` would have sent none of them.

**Found by** an independent model tester, on real processes.

**Cause.** The members are saved before their files are written, and the report was only about their terms. A draft is a file's content under a random name, so it holds that member's key.

**Fix.** A run first removes the drafts in its folder. It counts the files that it wrote, and `--json` names their members in `written`.

**Test.** `RosterTest.aRunAfterOneThatWasKilledNamesTheFilesThatItWrites` and `aRunRemovesTheKeysThatAKilledOneLeftInDrafts`.

**Cost.** Of two runs into one folder at once, one may fail and ask to be run again. No report names the files that the killed run finished, so the manual says to send every file then.
