# Situations from other volunteer grids' bug reports

Each was seen on 0.3.0.

| Fault | Cure, and why this one |
|---|---|
| Only a name's first address was dialled, so a laptop with only IPv6 never joined | Peers and clients try up to four in turn, of both families, within the old time limit. Racing them would be quicker, but names are dialled seldom |
| After Java was patched in place, no worker started | Children are forked. The default runs a helper of the JDK's, which checks its version |
| The kernel did not pick the worker when memory ran out, and systemd then stopped the peer | `oom_score_adj` is 1000 for every child, and the unit has `OOMPolicy=continue` |
| Alarms were absent from `/metrics` until they fired | They start at zero. A test holds the list to the manual |
| Prometheus's token could submit jobs | A second token, a hash of the first, opens only `/metrics` |
| Under a CPU quota the peer took its own work for other programs' | It reads `/proc/stat`, since the JDK then reports the cgroup |
| A second user's peer found port 7411 taken | A volunteer's takes any free port. A dedicated one still fails, since others may have its address |
| `doctor` called a sign-in page nonsense, and a dead `--advertise` address reachable | It names the page, and dials the address |
| A phone's hotspot was not noticed | The peer asks the system, hands its work over and leaves the network. Only pausing would still have cost its gossip. No real hotspot has been tried |
| Nothing warned of a profile on a network drive | `doctor` does |
