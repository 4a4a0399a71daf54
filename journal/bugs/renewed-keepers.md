# Renewed members lost their seats

**How it showed.** Once the certificates in a committee's seats had expired, lost keepers were not replaced, although every member had renewed. It was on the list of 0.2.0's known bugs.

**Cause.** A keeper was judged by the certificate in its seat, so all eight counted as lost and none took its turn.

**Fix.** An expired seat is judged by the member's present certificate.

**Test.** `RenewedKeepersTest` and `CrowdedStormTest`.
