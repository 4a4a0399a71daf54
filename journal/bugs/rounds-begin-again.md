# A job in rounds went back to its first round

**Who found it.** A run of `lab sim fleet --peers 1000 --seed 61`, in which one job fell back twice, at a cost of 15 minutes. A model tester traced it.

**How it showed.** The job's keepers saw "it is regaining work that changed hands", and its CPU time fell from 72,000 s to 16,000 s. Its answer was right.

**Cause.** A lookup ends after 800 ms. The new holder of the root then runs its first step, which opens round 1. The homes' answers, with graphs of 27 to 89 KB, took 1.3 to 6 s.
`Recovery.applyLate` took a late outcome, but threw a late graph away unless the step was still running. The first guess, that an early round was never certified, was wrong.

**Fix.** A late certified graph is taken if it is further than the *last link* that the reader has opened (`LaterLinks`). Comparing it with the task's own graph would let an older shortcut, or a rival's deeper cut, replace later rounds.
The same graph was also thrown away while its task was fetching payloads, was set aside, or had just been lent as new. It is now taken in the first two cases, and in the third if it is past the chain's first link.

The new test then showed a second way. A holder that had begun again gave the root up within seconds, with only the cut of its first step in its ledger. The next holder believed that ledger before any other, so the later graph never left its store.
A reading now also keeps the deepest graph of its own task, and offers it in the same way once the believed cuts have been followed. A chain further down in the same ledger has no such help yet.

**Test.** `LateLedgersTest` holds the homes' answers back for 4.8 s, and keeps the homes from taking the root themselves, since a home's answer to itself is never late. Without the fix, 66 to 399 s of 240 s of steps ran again, and with it under 35. The second way cost 52 to 220 s.

## The fleet's last 14 minutes

With the first fix alone, seed 61 still had jobs open from 1,000 to 1,680 s with no goodput. A throwaway build printed each root's chain and each keeper's hold. No round began again. The last job, `d4a0bb`, spent them so:

| Seconds | What it did |
|---|---|
| 303 | It had its result. Every keeper held that for eight of its steps of 37 s, for one notice that no second member had given and that no keeper ran |
| 152 | The roll call then recalled a convict's work. The repair went down the job's rounds, one after another |
| 301 | The repaired result was held again for as long, **for the same notice** |

The other job was held for 44 s, recalled, and repaired round by round in about four minutes. So the time goes to [the quarantine](../quarantine.md#runs-that-nobody-compared), and little work is repeated. The trace did not show who gave the notice.
The second hold was [mended later](one-notice-holds-a-result-twice.md), and the roll call need not wait for the first.
