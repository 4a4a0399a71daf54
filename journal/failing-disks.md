# A disk that fails is not a disk that is damaged

**Problem.** Three peers kept a finished job on one file server, which failed one read for each as they started (`ESTALE`). Each took its database for damaged and
began an empty one, and the result was gone. All three files passed `integrity_check` afterwards. The next such error would have overwritten them, and `doctor` said to delete them.

[The first design](damaged-disks.md) asked only what a damaged file does. It listed SQLite's read errors among the signs of damage, on the guess that a sector which cannot be read stays so.
Reading every call for the same mistake found eleven more places.

| A failed call passed for | Where | What followed |
|---|---|---|
| damaged | a read of `peer.db`, at the start or later | the database was set aside |
| damaged | a read of a payload | the file was deleted |
| damaged | a read of the charter, in `join` | an invitation's older charter replaced it |
| damaged | a read of `status` | the day's traffic began again at 0 |
| absent | `cooperative.key`, in `init`; `machine.key`, in `join` | a new key replaced it |
| absent | `peer.db` or `peer.lock`, in `leave` | the machine left without handing over |
| absent | an idempotency key's file | a second job |
| absent | `limits.txt`, `paused` | the volunteer's limits were lifted, and the next change wrote over them |
| restored | the stamp | the keeper stopped counting until it had caught up |
| original | the folder of stamps | a backup that an early release wrote went unnoticed |
| full | the drive's free space, which Java gives as 0 | caches and ledgers were dropped |
| empty | a read that ends early | a text file lost its last lines |

Most had one cause: `Files.exists` and `Files.isDirectory` say no on any error.

## Proving damage

Dropping the read errors from the list is not enough. SQLite turns `EIO` into `SQLITE_CORRUPT`, fills a short read with zeros and finds those corrupt, and the driver does not give `errno`.

| Option | Outcome |
|---|---|
| Believe only `CORRUPT` and `NOTADB` | Mends `ESTALE`, and leaves `EIO` |
| Check a copy | Needs as much room again, and the copy lies on the same failing disk |
| Check it in memory | A database may be 32 GiB |
| A file system layer of our own under SQLite | Exact, but it is native code for each platform |
| Never set anything aside | A volunteer's peer would stay down until someone looked |
| **The verdict must repeat eight times on fresh connections, and between them Java must read every page** | Chosen |

If reads fail at random, so that a whole pass succeeds with chance q, a round deceives with chance at most q(1 − q), which is 1/4 or less. Eight rounds make that 1 in 65,000 at the worst rate, and
even then the file is only renamed. A sound file pays nothing, since its first round passes. A sector that can never be read proves nothing: the peer does not start, says so, and leaves the file to a person.

Nothing is set aside while the peer runs. A read is tried three times. If it still fails, an event has been half handled, which no protocol was designed for, so the peer starts again in the same process and the start decides.
It also does so when its folder takes a new file and its connection takes no commit. That is how a remount shows, and SQLite's silent fall back to read-only when one `open` fails. While the whole disk refuses writes, the peer stays up and serves reads.

A payload is deleted only after two whole reads with the wrong hash. One that cannot be read must not count as a copy either, so the protocols are told that it is lost and fetch it again. The file stays, and is tried again after 1, 2, 4 and up to 32 s.

## Absence

`Presence` says no only after two `ENOENT`s. That was not enough: with four in a row, as from a folder that is unmounted for a moment, the sweep below had `limits.txt` read as empty. So a caller names a witness, a file or folder that must be there,
and it is looked at between the two. A peer also no longer saves its status into a folder that is gone, which made a new folder where the real one had to come back.

## Waiting

Nothing can break off a call that hangs in the kernel. `DiskWait` runs it on another thread, and gives up after 5 s for an HTTP reply and 20 s otherwise. A write that was given up may still happen, so a file's steps have a limit each, and
an abandoned sync never leads to the rename. An idempotency key is refused until its late write has ended. The log has a thread of its own, since the line may be that the disk hangs.

The peer's thread at first went on reading the database itself, on the guess that a restart would hang too. That is [wrong if only one call hangs](bugs/hung-read.md).

## The test

`DiskFaults` preloads a library that fails the n-th call on the test's folder, for every n. It covers SQLite's calls as well as Java's. The errors are `EIO`, `ESTALE`, `ENOSPC`, `EDQUOT`, `EROFS`, `EACCES`, `EMFILE`, `ENOLCK`, `ENOENT` and a
read of no bytes. Each lasts for one call, for four, for good, or for good on that kind of call alone. The code may throw, but what it says must be true, and afterwards everything must be there.
The usual run has 7,400 cases, in which seven of the errors take turns. `ALL_DISK_ERRORS=1` tries each at every call.

The harness's first version stopped at the first call whose failure ended the episode, and so ran 78 cases in place of 258. Only its own check on the number of cases showed that.

**Not covered.** A disk that returns wrong bytes without an error, the same eight times, is taken for damaged. Zeros have [rules of their own](bugs/disk-reads-zeros.md).
