# A host that backdated its lies was not shunned

**How it showed.** A shunning counts from the date of the question, which the host chooses. In a job of over a week, a lie could be dated so that its shunning was already over.

**Found by.** The list of 0.2.0's known bugs.

**Cause.** Checkers took any date since the job was made.

**Fix.** Checkers and auditors refuse an item that is older than a seventh of the shunning, and tell their time. A host whose clock is slow asks again with their date, once f + 1 have said so, or a minute after nobody else is left.

**Test.** `FalseDatesTest`.

**Cost.** A batch that has waited a day for its checks loses the votes that it had.

**What failed.** At first one checker's word was enough when nobody was left. A liar could then make a host start again at the speed of the network.
