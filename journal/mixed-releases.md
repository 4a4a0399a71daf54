# Two releases in one grid share no work

**Problem.** Release 0.5.0 shared work with 0.4.0. That took fifteen branches on the other side's protocol, a list of voters that served nothing else, and ten known issues
that held only for the older runtime. It also froze every message about loans, checks and ledgers for a release.

| Option | Why not |
|---|---|
| Share work, with a branch for each change | the cost above, paid again in each release |
| Retire the earlier runtime at the upgrade | the least code, but every running job fails, and so does every researcher's older command |
| **Share work only within one protocol** | chosen |

**The rule.** `Message.work` and `Message.stealing` take new field numbers with the protocol, so each side ignores the other's as unknown. The specimens' bulletins have the protocol in their topic.
`Work` and `Stealing` get a view of the members that draws, ranks and neighbours only peers of this peer's protocol. Nothing else knows of releases.

Keepers still decide together. Each part's keepers lend the root within their part, and whichever certified outcome comes first is proposed to all. This needs no new argument: two peers may always work on one task, and an end is one decision.
A job of the earlier runtime goes on among the new peers, on the workers that they keep.

**What must stay fixed.** All that is in a job's record, since old keepers verify new outcomes. And for a job of the earlier runtime, one basis must give one answer in both releases, or an honest vote could be convicted.
So `Join` keeps one case for the attempts that only a 25.5 worker makes.

**A trap.** The narrowed view must not decide whether a peer is alone. At f = 0 the first peer to upgrade would have done without a witness, and the other keepers would have refused its facts. `Members.hasOtherThan` looks at the whole grid.

**Costs.** While both parts have a keeper of a job, both run it. Work that was lent or deposited in the old part is done again in the new. A job of the new runtime waits until one of its keepers has upgraded.
Peers of 0.5.0 do not have the narrowed view, so they draw new peers as checkers and wait for them in vain.

**Tests.** `MixedProtocolsTest` in the simulator, and `scripts/test-upgrade` on eight real peers that start as 0.5.0.
