# A holder that gave a task back could have all its finished work done again

**Who found it.** A model, in a trace of `fleet` on 1,000 peers. A liar was handed a task that was 340 s old, and gave it back as too hard. Over 1,000 s of certified leaves then ran again.

**Cause.** The lender read the task's homes only if the holder said that they had something.

**Fix.** It also reads them if the loan was a backup, was adopted, or had spawned. That costs one lookup when an honest holder gives back a backup that it never began.

**Test.** `HiddenLedgersTest` fails without the fix.
