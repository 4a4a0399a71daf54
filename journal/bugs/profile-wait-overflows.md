# A profile showed a wait of -9,223,372,036,854,668 s

**Who found it.** A model tester, in 2 of about 420 jobs under faults.

**Cause.** The wait for the root's last check was counted from the end of the path that led to it. A holder that takes a root over, and only joins the facts that it has read, has no such path, and its end was `Long.MIN_VALUE`.

**Fix.** The wait begins no earlier than the holder got the root.

**Test.** `ProfileTest.aHolderThatRunsNoStepCountsItsWaitFromWhenItCame`.
