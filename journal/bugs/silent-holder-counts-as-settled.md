# `revoke` took a holder's silence for "all has moved"

**How it showed.** A revocation waits until the last one is made up for. A holder that did not answer the operator in 5 s counted as having nothing to do. On real peers behind a firewall,
a loop revoked all eight holders of a result in 32 s with no warning, while one copy took 25 s. The result survived that run. The loop now takes 215 s.

**Found by** a model that read the earlier fix. The other cases came up while mending it.

| Cause | Fix |
|---|---|
| A peer that gave no answer, or another answer, counted as settled | One that cannot be dialled is asked through a gateway. A silent one counts until it answers or the grid finds it gone. One that has said it is behind counts until it says otherwise |
| Peers with no address were not asked, nor those that are not steady | The first are, and the second if fewer than 64 are steady |
| A peer noticed revocations by the charter's serial, which a rival charter does not raise | It also goes by the number of revoked keys |
| Ten minutes after the last revocation, the next did not look at all | For an hour it still looks once, and warns |

**Tests.** `ArrearsPollTest`, `RevocationTurnTest.oneThatComesTooLateToWaitStillWarns`, and two in `ArrearsTest`.

**Cost.** Two more messages in protocol 3. A holder that shuts down while it is behind makes the next revocation wait its ten minutes. What only offline members hold cannot be seen,
and two copies of the operator's folder still do not wait for each other.

**What failed.** Waiting for every peer that the operator cannot dial was not tried: behind campus firewalls, each revocation would take ten minutes and always warn.
