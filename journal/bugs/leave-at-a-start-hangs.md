# `leave` hung if the peer was just starting

**How it showed.** By reading: a request that came just after the peer had locked its folder was never answered.

**Found by** an independent tester (a model), who read the code.

**Cause.** A starting peer drops a request to leave, which may be old.

**Fix.** It refuses the request, so the command says to try again.

**Test.** `DaemonTest.aRequestToLeaveFromBeforeTheStartIsRefused`.

**Cost.** None.
