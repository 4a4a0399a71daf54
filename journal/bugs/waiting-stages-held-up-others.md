# Waiting stages held up every pipeline

**How it showed.** On an idle grid with 100 waiting stages, another stage started half a minute after its input had ended. One with 20 inputs had not started after two minutes.

**Found by** two model testers on real processes, and a model reviewer.

**Cause.** A keeper polled for all its waiting jobs through one queue of eight places, and each "not yet" held its place for over a second.

**Fix.** Each awaited job has one watch, which its keepers wake. See [the design](../stages.md).

**Tests.** `StagesTest.aCrowdOfWaitingStagesCostsWhatOneDoesAndDelaysNoOther`, `itHearsOfAnEndAtOnceAfterAllTheInputsKeepersHaveChanged` and `itStartsThoughEveryWordOfTheEndIsLost`.
