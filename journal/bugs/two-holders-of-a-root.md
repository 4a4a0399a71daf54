# Two holders of a root ran the job side by side

**How it showed.** In a job of rounds, two peers held the root for 25 to 45 s, and both ran the same rounds. On 2 of 16 seeds that wasted over 200 s of CPU, against at most 4. No answer was wrong.

**Found by** `CostOfAConvictionTest`, after an unrelated change had moved its draws.

A holder obeys only its oldest lender, or two keepers. So a second holder that only one keeper knew of never took over. Our first guess, that specimens had grown, was wrong.

| Cause | Fix |
|---|---|
| The order to take other holders over was an ordinary loan, and a peer accepts any loan from itself. A keeper that had just handed the root over heard a stale word that it held it, and so took it again | The order is marked, and a peer that does not hold the task ignores it. The first keeper names its newest holder |
| A keeper that was seated late took the root for young, and backed it up before the others found it late | It asks them first, and holds back while more than f find the holder on time. It repeats the name of a backup that has not taken over |
| A backup ignored the other keepers' tickets while it fetched the job's code. This was only read | It keeps them |

**Test.** `OneHolderTest` forces the first two on eight seeds each. The job of rounds wasted at most 8 s on 24 seeds.

**Cost.** Fourteen small messages before a later keeper's backup.
