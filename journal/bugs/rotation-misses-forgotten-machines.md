# A rotation missed a confirmed revocation

**How it showed.** Three of eight peers confirmed a revocation while five were off. Then those three went off, the five came back, and the operator's folder was restored.
Plain `rotate` exited with 0. With all eight on again, the revoked member was let in. The three kept the revocation, and the operator's next command warned of it.

**Found by** a model tester, on real processes.

**Cause.** Three silent [witnesses](../witnesses.md) stop a rotation, but three silent machines can count as fewer:

- An always-on member counts as heard when any of their machines answers, though another one confirmed.
- With under three always-on members, one volunteer's machines confirm as three, and are silent as one unless the profile remembers them.
- An old copy of the folder does not miss members who were invited after it was made.

**Fix.** Each peer already keeps up to 48 others on disk, steady ones first, to find the grid again. `rotate` now asks for those too, so a machine that an answering peer has met is a witness, whatever the folder and the profile lack.
If it is silent it counts, though another machine of its member answers.

| Option | Why it lost |
|---|---|
| Name the witnesses' machines in the charter | Peers that slept through the first change have no list, and that is the case above |
| Have a majority of the members confirm | A member's second machine still answers for the first, and later members can be a majority |
| Have a rotation hear every witness | Then one lost machine makes `--few-peers` a habit, and forgotten machines still do not count |

**Cost.** A machine that was replaced without `quarry leave` stays a silent witness until its remembered certificate expires, or its key is revoked. Three of those make `rotate` need `--few-peers`, and so do two of the first three always-on members, though their new machines answer.

**Still open.** The three may have joined while all who now answer were off, and be of members whom the folder lacks or who answer by another machine. Then nothing that the command can reach has ever heard of them.
A grid with over 48 such peers, and too small to save its list, may also forget one. Peers of 0.6.0 do not tell whom they remember.

**Tests.** `CommandOrdersTest.andThoughAllThreeJoinedAfterTheBackupAndOnlyOtherPeersRememberThem`, on real peers. `WitnessesTest` has the three cases, whose peers now list what they remember, and `andThoughNobodyElseHasEverMetThem`, which is expected to fail.
