# A damaged database

**Problem.** With a damaged `peer.db`, a peer either did not start, or started and answered for results that it could not
read, while the others counted it as a holder.

| Option | Outcome |
|---|---|
| Skip the damaged rows | A keeper with its record and without its votes, or with a note and no record, is a state that no protocol was designed for |
| SQLite's `integrity_check` alone | It checks structure. Most of the file is values, where a flipped bit passes |
| **A checksum on each row, a full check at the start, and an empty disk on any damage** | Chosen. The protocols already recover from an empty disk, and the simulator tests that |

The check adds 0.7 s to a start for each GiB, when the file is in the page cache. Damage found while running stops the peer without a hand-over, and `quarry peer` starts it again in the same process.

`SqliteDiskTest` cuts the file, zeroes a sector, flips a bit, or changes a byte of the header: 4,000 trials each left every row or
none. The first version failed at trial 75. SQLite reads a wrong byte 18 as a later format and opens the file read-only, with
a clean `integrity_check`. A plain `SQLITE_ERROR` counts as damage only on opening, lest a bug in a later statement empty a sound disk.

Rows that release 0.1.0 wrote have no checksum, and get none: adding one would rewrite the file and prove nothing about earlier damage.
