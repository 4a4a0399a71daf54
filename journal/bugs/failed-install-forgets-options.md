# A failed `service install` forgot the service's options

**How it showed.** A typo in `limits.txt` failed an install over a working service. The next install had no `--dedicated` or `--listen`.

**Found by** an independent tester (a model), with a mock of systemd.

**Cause.** The clean-up deleted the options with the rest.

**Fix.** The earlier service's options are kept.

**Test.** `ServiceTest.aFailedInstallKeepsTheEarlierOptions`.

**Cost.** None.
