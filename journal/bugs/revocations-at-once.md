# Revocations in a row lost other members' jobs

**How it showed.** Four `quarry revoke` commands in parallel, of four keepers, stranded four saved jobs of four for good. A plain loop over eight keepers lost 83 jobs of 200. Each command had status 0.

**Found by** an independent tester (a model), on real processes.

**Cause.** A revoked peer is dropped at once, so it cannot vote for its heir or serve a copy. The command neither waited for the hand-overs nor kept other revocations out.

**Fix.** Revocations from one folder take turns. Each first asks the peers that its profile knows for their seats beside a revoked keeper, and for results that are still being copied. It waits until there are none, for at most ten minutes after the last revocation.

**Test.** `RevocationTurnTest`, and `ArrearsTest` for the counts.

**Cost.** A new client request in protocol 3. The first revocation is as quick as before. A later one waits for the hand-overs: 5 to 51 s each with 200 jobs on a busy machine. A liar or a stranded job can make that ten minutes. It asks at most 32 peers, and two copies of the folder do not wait for each other.

**What failed.** A fixed gap of 5 s was too short for 200 jobs. Giving up after 30 s with no progress let a second tester lose a result of 61 MiB, whose heirs had 2 Mbit/s. Letting revoked peers vote until they are replaced was not tried, since it would keep a stolen key connected.
