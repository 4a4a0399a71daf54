# Keepers of 0.4.0 accused upgraded ones of bad data

**How it showed.** An upgrade of eight peers under a job logged `peer_messages_malformed` 12 times, for which the manual suggests a revocation.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** A keeper that has just started does not know the others' protocols, and asked them for disputes. Release 0.4.0 reads a message's basis before it ignores an unknown kind.

**Fix.** The new kinds carry a basis of zeros. Waiting until the protocol is known would have kept a restarted keeper from the disputes.

**Test.** `EarlierKeepersTest`.

**Cost.** 34 bytes in those messages.
