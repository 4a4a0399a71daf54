# One member could hoard letters that a keeper then verified in one event

**Who found it.** A model tester, by reading, and then with the inbox alone.

**How it showed.** One member sent 512 passes a second for 12 s. The keeper opened 5,494 of them in one event, when the job had its outcome.

**Cause.** Any member may act as a clerk, and bring 1,024 letters a second. Keepers put them aside, and open all of a job's at once when they need them. One member could take all 32,000 places for passes, and add 15,000 notices.
At 0.22 ms a signature, that stops each of the job's keepers for 10 s at the same moment.

**Fix.** At most 2,048 letters from one member lie unopened. Further ones are opened as they come, as all word was before clerks. By arithmetic an honest clerk at 30,000 peers has under 1,000.

**What stays.** Each plotter still adds half a second, and 16 fill the places for passes. Opening a job's letters over several events would end that, but the hold, the alarms and the answers to other keepers would all have to wait for it.

**Test.** `InboxTest.oneMemberCannotHoardLettersForTheMomentOfAnOutcome`.
