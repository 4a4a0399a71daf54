# A roster's footer became a member

**How it showed.** `Exported on 2026-10-01` below the table got an invitation and a vote.

**Found by** a model tester.

**Cause.** Any row was a person, unless it had a known word for a total.

**Fix.** `Footer` looks at the last five rows that have no right and no campus of an earlier row. One is a bad row if it stands apart, or has a number, a date, a sign or a small word as no earlier name has. The operator deletes it or moves it up.

**Test.** `RosterTest.aFooterIsRefused` and `aLastMemberIsNoFooter`.

**Left.** `Confidential` right below the table looks like any name. Refusing every last row with only a name would end that, but a newcomer is added in just that way.
