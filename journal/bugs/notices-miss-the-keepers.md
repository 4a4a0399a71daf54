# Disputes missed a job's keepers once their members started second machines

**Found by** a model tester, on real processes.

**How it showed.** Eight laptops kept a job, and their members each started a desktop. A sound machine contradicted two faulty ones, and the keepers decided the end 3 s later, with 82 of 120 elements false.

**Cause.** Notices went to the 16 machines that would be picked as keepers today. That pick has one machine for each member, and a seat stays with the machine that has it.
Late checks, audits, specimens, word that a job does not repeat, and a gateway's question before it shows parts all went the same way.

**Fix.** `KeeperMail` sends to those 16 at once, looks the job's record up as a client would, and sends to the seats that it had missed. It remembers the seats for a minute.
Passes of a specimen still go only to the guesses, since the whole grid may send them, and keepers ask for those that they lack.

**Cost.** One lookup a minute for each job about which a peer has such word.

**Test.** `HiddenKeepersTest`.
