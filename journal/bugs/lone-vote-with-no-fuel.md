# One liar held the end of nearly every long job for minutes

**How it showed.** In the drain of the simulated fleet of 1,000, over a dozen jobs at once had their results, and waited for up to seven minutes "for an audit or a dispute". One member had told the keepers of nearly all those votes, and had not been convicted in 17 minutes.

**Found by** a model tracing that drain.

**Cause.** No vote covers an item's bound on fuel, and the liar's items claimed none. A keeper runs such an item without the bound, and found the vote false. But it put the item to its panel with the liar's bound, so every checker ran out of fuel and gave no vote.
The dispute then held the end for eight steps. A peer that differed on a specimen made the same mistake.

**Fix.** If its own run took more than the item allows, a peer gives its panel the fuel and time of that run. With that liar among 16 peers, a job took 152 to 158 simulated seconds on three seeds, against 273 to 291.

**Test.** `LoneVotesTest`.

**Cost.** None without a liar. One who leaves the item out, or sends only items that are too long to run, still holds the end and is not convicted.
