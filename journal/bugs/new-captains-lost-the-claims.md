# On a crowded grid, a game started again at most changes of captain

**How it showed.** In `lab run search --peers 10 --duration 60s`, on cores that were shared about four times over, `Reversi 22 2` had no result when the run ended. That happened in both runs after seats began to stay through a hand-over. One run of the code before ended all 30 jobs.

**Found by** that scenario, and then a log of each step with the range of the score.

**Cause.** There were three. An heir's half second counted from its birth, and its first step now waited behind other jobs. A captain whose steps were run again was replaced by a new one. A peer that got back the team that it had called, after its worker had gone, asked nobody for the claims.

**Fix.** The half second counts from the first request. A worker keeps its captain unless that has left its claims to another. A peer with no captain asks the loan's last holder.

**Test.** `HeirTest`, and in `TeamTest` the captain that begins again and the peer that gets its team back.

**Still open.** The one run after the fix met cores that were shared six times over, and three jobs did not end in time: two games and a `Lattice`. No value was wrong. One of those games kept its range through both changes of captain, and was in its proof.
The other lost a minute to the proof of a false guess, and began again. Near its end its range widened once more, which was not traced.
On ten cores that were shared about one and a half times over, two later runs at dd5342b7 ended all 30 jobs rightly, in 95 and 101 s (seeds 1 and 8123).
While a captain waits for its peer's core, its hands hold theirs and do nothing.
