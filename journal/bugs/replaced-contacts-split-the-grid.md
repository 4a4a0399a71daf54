# Replacing all first contacts split the grid for half an hour

**How it showed.** Nine of 18 members left and joined again with new keys, the three first contacts among them. The newcomers met only each other, and for the five minutes that the run lasted neither half could read the other's jobs.

**Found by** the promise check, in `desertion`.

**Cause.** Old members look for the dead by their keys. They dialled a contact by its address only every 30 minutes, once it had answered.

**Fix.** When a contact is no longer listed, about 16 members dial its address again, ever more slowly.

**Test.** `DaemonTest.aFirstContactThatComesBackWithANewKeyIsMetAgain`.

**Cost.** A few dials to a contact that is away, and a logged `net_contacts_failed`. The gaps grow with its absence, to 30 minutes at most.
