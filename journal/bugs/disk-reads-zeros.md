# A disk that read zeros lost sound data

**How it showed.** With reads that gave zeros and no error for a while, a peer came back with an empty database, or without a kept payload.

**Found by** a model reading the disk's code. Tests with a preloaded library then showed five ways.

| Zeros in | Cause | Fix |
|---|---|---|
| SQLite's lists of pages | It changed them unchecked, and the next start set the file aside | `Rebuild` copies the rows, if the table and its index agree and every checksum holds |
| the log, at a checkpoint | It copied them into the file, and dropped the log | `Checkpoints` verifies the log before and the copy after. No connection moves the log by closing |
| a row's last page, as the file shrank | It moved the page as it was read | All rows are checked before that commits |
| the log or the file, at a start | It took the log for ended, or the file was set aside at once | A start waits up to 30 s for zeros to pass. A log with a lasting gap is kept aside, and the peer counts as restored |
| a synced payload | Two reads found it wrong, so it was deleted | It counts as unreadable: it is fetched again, stays, and is tried again |

A trial write is now read back, so such a peer gives its seats up. On real processes, a minute of zeros still cost every peer its log.
So a start now fails, and leaves everything as it is, while that trial fails, or the log has a gap and the file is all zeros.

**Options that lost.** SQLite's own page checksums need native code that the driver lacks, and a file that 0.4.0 would spoil. A second copy of all rows would double what the database takes of a volunteer's limit.

**Test.** `FailingDiskTest`: `SilentZeros` and the four scripts named `Zeros...`.

**Cost.** A checkpoint reads its pages twice more. Shrinking reads the whole file, so it waits until a sixteenth is free. Lasting zeros delay a start by 30 s.

**What stays.** Zeros in only a part of a page of rows or keys can still be written back, and until the next start can hide a row. That start then sets the file aside, as it does if zeros in that file alone outlast its wait. Either counts as one lost or old disk.
