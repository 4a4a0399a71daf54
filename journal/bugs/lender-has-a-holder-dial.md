# A lender could have its holder dial any peers, without limit

**How it showed.** In the simulator, 100 messages from a task's oldest lender made its holder send 1,500, to peers that the lender chose.

**Found by** a model reading the code.

**Cause.** Each order to take other holders over may name 16, and only the later lenders had a budget.

**Fix.** A peer acts on about 16 such names from one member in a second.

**Test.** `EarlierTicketsTest`.

**Cost.** An honest order past that waits three seconds for its repetition.
