# A waiting command ignored a timely renewal

**How it showed.** `quarry submit` waited beyond its certificate's date, and exited with "Ask the operator to renew it", which the operator had done.

**Found by** a model tester, on real processes.

**Cause.** A client kept the certificate that it began with.

**Fix.** A `GatewayLink` that is turned away as expired takes a later certificate from the profile's folder or from that gateway, and dials again. That serves every command and the Java client.

**Test.** `GatewayLinkTest.aClientThatOutlastsItsCertificateTakesTheRenewal`.
