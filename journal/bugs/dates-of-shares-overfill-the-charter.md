# After 0.6.0's `release key`, the dates of shares overfilled the charter

**How it showed.** The operator ran `shares` with 0.7.0, `release key` with 0.6.0, and then `shares` for more researchers with 0.7.0. The 41st failed with "a charter has more than 16384 bytes of additions".
The folder had stored that charter, so `revoke`, `renew` and `rotate` failed too.

**Found by** a model tester, on real processes.

**Cause.** `CharterDates.change` replaced its fields only if they ended the additions in its own order. 0.6.0 appends the release key's date after the dates of shares, so they never did again, and each change appended all dates once more.
`Cooperative.write` checked the charter's size, but not that of its additions.

**Fix.** `CharterDates.change` drops its own fields by number, wherever they stand, and `Cooperative.write` refuses additions that peers would. A rotation now clears all additions, since a thief could pad them. No release had the bug.

**Test.** `SharesTest.theChangesStillFitAfterTheLastReleaseHasNamedAReleaseKey`.
