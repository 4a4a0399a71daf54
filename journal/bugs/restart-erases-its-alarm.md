# The gravest alarms erased themselves

**How it showed.** A failed read of `peer.db` restarted the peer, and `quarry alarms` then had nothing for that machine. And no Prometheus rule fired for an alarm that was raised at a start, since `increase` does not count a series' first value.

**Found by** three models: two testers on real processes, and one that read the code.

**Cause.** The alarms' times were part of `Metrics`, which each restart makes anew. The rules watched counters.

**Fix.** The times belong to the process, since the disk may be what has failed, and are saved in `status`. `/metrics` exports them, and the rules alert on their age. `quarry alarms` names each machine, and not only its member.

**Tests.** `SelfRestartTest.theAlarmOutlastsTheRestartAndTheProcess`, and `scripts/alerts-test.yml`, which CI runs with `promtool`.
