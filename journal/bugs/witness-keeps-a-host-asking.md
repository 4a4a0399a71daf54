# A witness that called every date too old held its hosts for ever

**How it showed.** At f = 0, a host showed the same batch to the same witness again and again, as fast as the network allowed.

**Found by** a model, while reading what a host believes without a certificate.

**Cause.** One "too old" is enough for a new date at f = 0, and a host keeps its witness until that has signed 100 items. So a host that drew such a liar never drew another.

**Fix.** The host takes another witness with the new date.

**Test.** `FalseDatesTest.aWitnessThatCallsEveryDateTooOldStopsNoJob`, which fails without the fix.

**Cost.** A host whose clock is over a day behind changes its witness with each batch, so only chance audits it.
