# A publication from a fast clock blocked `release stop` and `renew`

**How it showed.** The operator's clock was a day ahead for one command. For that day, the next was refused as earlier.

**Found by** a model testing upgrades, on real processes.

**Cause.** Peers took any date, and the latest counts.

**Fix.** A peer refuses an upload that is dated over a minute ahead of it.

**Test.** `PublicationsTest.aPublicationFromTomorrowShutsOutNoOther`.

**Cost.** The operator's clock must be right to a minute.
