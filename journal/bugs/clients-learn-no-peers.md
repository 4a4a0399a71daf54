# The Java client could not do without its first contacts

**How it showed.** With a profile's two contacts killed, the manual's Java example got no answer, though seven of nine peers served the result. A profile's first `quarry submit` exited with 69 in the same case.

**Found by** an independent tester (a model), on real processes.

**Cause.** Only the commands asked for other peers, and only for the next command's use. A client's gateways were fixed when it was made.

**Fix.** `GridClient` itself takes the sample, stores it, uses it at once, and renews it every six hours. The lab's clients keep to the gateways that they are given.

**Test.** `TroubleTest.theJavaClientOutlastsItsOnlyContact`. A test in `GridTest` that needs a client with one failing contact now starts it with an empty sample, since it would otherwise find a way round.

**Cost.** A Java program asks for the list of peers, and writes a small file in its profile. One that ends before the list has come remembers nothing.
