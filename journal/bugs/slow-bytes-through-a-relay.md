# Slow bytes that came through a relay counted as the relay's

**How it showed.** Among peers that accept no connections, one on 600 kbit/s gave 504 for a value of 2.4 MB, after 7.4 MB had crossed its link. With the holders on such links, a read took 85 s and 62 MB.

**Found by** reading (a model), and then reproduced on real processes.

**Cause.** A download waits for a source whose bytes are arriving. Through a relay they bear no sender's name until the last has come, so the source seemed to fail, and was asked again.

**Fix.** A signed notice goes ahead of each long relayed message. Until the message comes, for up to 30 s, its sender counts as a slow one. The notice is no sign of life.
The two reads now give the value, in 51 s with 4.0 MB and in 30 s with 6.0 MB. Each figure is from one run.

**Test.** `RelayTest`.

**Cost.** One small frame and one more check of a signature for each relayed message of over 16 KiB. A message that is lost on the way is waited for, if no quicker source is known.
A relayed message is now signed by its hash, within protocol 3.
