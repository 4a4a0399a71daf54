# Two positions of a game shared a print

**Found by** a model tester, with random games against a plain solver.

**How it showed.** A game with one record for each side to move, and a cycle or a position that throws, got a wrong certified score. Workers with different secrets disagreed, and up to half of an honest grid was shunned.

**Cause.** A biased probe added the worth of a failure to the print's salt. The class's index then went into the same word before anything was mixed, so the next class with the next worth could have the same print.

**Fix.** A print has no salt any more. It starts from a `Fingerprint.Scope`, which only mixing makes: first what the print is for, then each further word by itself. Scopes are made once for a step, so a visit costs the same.

**The other keys.** The key of a level had the same shape, with a small salt, and now has a scope too. `Answers.asked` adds a number to a print that is already mixed, so no job can aim at it. Rounds, incumbents and teams go by SHA-256 over fields with their lengths.
A team's claims have keys of 64 bits, and only choose cuts.

**Test.** `SameFactsTest` runs generated searches with their states in five disguises, with other secrets and cuts, and checks every fact in a JVM that never compiles the job and in one that does so early. With the old salt it fails at seed 54.
