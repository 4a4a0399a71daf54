# Loops of `Step.forward` starved other researchers

**How it showed.** With a loop on each core, another researcher's job got no CPU time for 200 s on one peer, and a ninth on four. Checks starved too, so a restart lost hundreds of unchecked steps.

**Found by** a model testing the core.

**Cause.** A step that cannot move to another peer was urgent, and went before checks, shares and priorities. Every step of a loop is one, and is queued before its core is given out.

**Fix.** A tail whose parent spawned nothing else takes an ordinary turn, as the first of its job. By its depth alone it starved behind a needless tree, as a model testing the fix showed. Joins stay urgent, since their tasks have waited their turn.

**Test.** `LoopsTest` and `LoopOrderTest`.

**Cost.** On busy cores a loop waits between its steps, and a step that its worker had begun may start again.
