# On two members, `list` lacks saved jobs (open)

**How it showed.** Just after its gateway restarted, a list had 4 of 6 jobs for 1.4 s. With one peer killed, another had 2 of 3. Each was seen once.

**Found by** a model testing the clients.

**Cause.** Probably `ListInquiry.answer`, which takes one holder's word if the charter allows no lying keeper.

**Fix.** None yet.

**Test.** None yet.
