# A sound backup was set aside as damaged

**How it showed.** A backup of stopped peers was unpacked over their folders after a crash. Each peer began an empty database.

**Found by** a model testing backups, on real processes.

**Cause.** The backup had no write-ahead log, so the later one stayed, and SQLite wrote it into the older file.

**Fix.** Before anything opens the file to write, a peer reads its stamp without the log. If it is a backup beside a later stamp, the pair is checked read-only. A log that spoils it is set aside. One that fits stays, and the database counts as restored all the same, since a mixture could pass the check.

**Test.** `StampsTest.aBackupThatIsUnpackedOverACrashedFolderOpensAndIsNoticed`.

**Cost.** One more read at a start after a crash. A backup from before 0.3.0 has no stamp, and still needs an empty folder.
