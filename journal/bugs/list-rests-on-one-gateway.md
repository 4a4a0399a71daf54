# One silent gateway left a researcher's list to a liar

**How it showed.** If the first gateway left a job out and the second was silent, `list` lacked that job and a name meant an older job, though honest gateways were in reach. An honest gateway answers only with the lines of b+1 holders, so it takes a liar or a partition.

**Found by** a model that read the code; a simulated test then showed it.

**Cause.** The client waited 1.4 s for a second opinion, and 2 s for a gateway before it asked the next. So it never asked a third.

**Fix.** It goes on, within its 8.5 s, while any gateway has neither answered, failed nor been found silent.

**Test.** `SecondOpinionTest`.

**Cost.** With a silent second gateway, `list` and a lookup by name take 2 to 5 s, where they took 1.4 s. A client that reaches only one gateway still believes it, as it must to work behind a firewall.
