# An offline peer logged every dial

**How it showed.** With two or more first contacts, each failed dial made a line in the log, for as long as the machine was offline.

**Cause.** Only a repeat of the very last reason was left out, and contacts take turns.

**Fix.** Each reason is logged once until a contact answers. An independent tester (a model) found the same flood among the warnings, which are now logged once until there are none.

**Test.** `FirstContactsTest`, `WarningLogTest`. A first test on a real peer waited for its dials to change contacts, and timed out once.

**Cost.** None.
