# Repeated searches put honest lenders in debt

**How it showed.** In a real job of repeated `any` searches, [a peer was idle for 17 s](../breaking-updates-and-sweeps.md). On eight simulated peers, with 20 rounds whose first task wins after 15 s,
peers idled for up to 69 s beside another's ready tasks.

**Cause.** Each round drops its losers, which [credit](../credit.md) counts as waste. A debtor's wait doubled up to 64 s.

**Fix.** A lender's wait is always a second. A thief sets a timer for its end, and asks the debtor again. It takes the loan of a debtor that it had not known as one, if the core has been idle for that long.
Otherwise it withdraws its whole request, where it used to refuse only the first loan.

| Design | The longest wait in seconds, on seeds 1 to 6 |
|---|---|
| Before | 15.0, 14.3, 69.1, 22.7, 12.8, 15.0 |
| One second, with the timer | 2.4, 3.0, 2.9, 2.8, 2.4, 2.9 |
| **... and no refusal by a core that has waited** | 1.8, 3.0, 2.8, 1.9, 2.2, 2.0 |
| No credit at all | 1.9, 3.0, 2.8, 1.9, 2.2, 2.0 |

**The price** is within the noise of these runs, on eight peers with one liar who lends needless tasks. A larger grid was not run.

| Job | Seconds before | After |
|---|---|---|
| 20 rounds | 377, 280, 310, 280 | 294, 240, 303, 342 |
| 20 wide rounds | 303, 314, 336, 317 | 331, 334, 297, 342 |

**Not chosen.** No credit for loans. Six short jobs beside a liar who also gives false hints then took the simulator several times as long, and the run was stopped.

**A wrong guess.** I took every wait of over 2 s for debt. But tasks that may be needless travel as backups, which a lender does not offer unasked, and a thief takes one at a time.
So 24 of them need 5 s to fill eight peers of four cores, with no debts at all. That is still so.

**Test.** `RepeatedSearchesTest`.
