# Each `renew` drew everyone's turn again

**How it showed.** Three members were renewed over 60 s, and then a fourth. None of the three had a certificate after 120 s. A later `--over 1s` would have restarted all waiting peers at once.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** Each edition carries all certificates, and a turn came from the latest edition's date and spread.

**Fix.** A renewal's certificate has its own date and spread. A peer reads each edition early, and keeps the earliest turn that it was given.

**Test.** `OperatorCommandsTest.aLaterRenewalChangesNobodyElsesTurn`.

**Cost.** About 15 bytes in each renewed certificate, and so in its votes. All peers fetch their shards of about 25 KB [sooner](all-peers-read-renewals-at-once.md).
