# A job in rounds went back to its first round

**Who found it.** A run of `lab sim fleet --peers 1000 --seed 61`, in which one job fell back twice, at a cost of 15 minutes. A model tester traced it.

**How it showed.** The job's keepers saw "it is regaining work that changed hands", and its CPU time fell from 72,000 s to 16,000 s. Its answer was right.

**Cause.** A lookup ends after 800 ms. The new holder of the root then runs its first step, which opens round 1. The homes' answers, with graphs of 27 to 89 KB, took 1.3 to 6 s.
`Recovery.applyLate` took a late outcome, but threw a late graph away unless the step was still running. The first guess, that an early round was never certified, was wrong.

**Fix.** A late certified graph is taken if it is further than the *last link* that the reader has opened (`LaterLinks`). Comparing it with the task's own graph would let an older shortcut, or a rival's deeper cut, replace later rounds.
The same graph was also thrown away while its task was fetching payloads, was set aside, or had just been lent as new. It is now taken in the first two cases, and in the third if it is past the chain's first link.

**Test.** `LateLedgersTest` holds the homes' answers back for 4.8 s, and keeps the homes from taking the root themselves, since a home's answer to itself is never late. Without the fix, 66 to 399 s of 240 s of steps ran again, and with it under 35.
