# All peers read new renewals within 30 s

**How it showed.** By arithmetic: 30,000 peers would ask for their shards at up to 3,000 a second, and turn to the three seeds while the holders still lacked them. A peer also kept an offer that a later edition had replaced by a shorter certificate. Neither was run on a grid.

**Found by** a model reading the operator's tools.

**Cause.** [The time for reading](each-renewal-redraws-the-turns.md) was fixed. Only a longer certificate replaced an offer.

**Fix.** `RenewalTurn` allows 0.1 s for each peer, from 30 s up to the edition's spread. That is at most 30 reads a second. A later edition does not put a reading off, and is read before any offer is taken.

**Test.** `RenewalTurnTest`.

**Cost.** Among 30,000 peers, a turn can come up to 50 minutes later, still within `--over`. A short `--over` hurries all peers whose shards have changed.
