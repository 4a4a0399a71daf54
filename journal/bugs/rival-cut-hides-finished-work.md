# A member could hide finished work from a recovery with another cut

**How it showed.** A member had a job's first step certified with a later cut, and kept writing that graph to the homes. After a blackout, nearly all finished work ran again: 3.3 to 3.7 times the sequential work in ten simulated runs, against 2.2.
The answer was right each time.

**Found by** a model that tested the cost of [preferring progress to the named holder](named-holder-outranks-progress.md). The figures are the same without that change.

**Cause.** A reader goes on from one graph of a task, and finds the work below it by that graph's tasks. Both graphs are true. If no holder was named, it takes the later one; if one was, a deeper graph still wins.
The member must wait for a crash or a blackout, since what a live holder hands over outranks both.

**Fix.** A reader that finds several graphs of a task first reads the homes of the other graphs' loans too. Those have the parts that a later cut names. Three seeds now take 2.2 to 2.3 times the work.
Reading them only after the work had begun gave 2.2 to 2.5.

Preferring progress did open one more way. A graph with one task fewer took the named holder's place with a lower rank, and any other cut could then replace it. It now keeps the rank.
`FactStoreTest.aGraphThatGoesOnFromTheNamedHoldersDoesNotOpenItsPlaceToAnotherCut` fails without that.

**What failed.** Preferring the graph with more tasks stopped an earlier cut, which did harm in 1 run of 20, and changed nothing against a later one. Nothing that is certified says which graph has the work below it:
in this job the holder's ledger has only a note that a task is lent, and anyone can write such a note.

**Test.** `RivalCutsTest.andItsFinishedWorkIsKept` fails without the fix.

**Cost.** Up to 0.8 s and 16 lookups, in a recovery that finds several graphs.

**Still open, from reading.** A later cut can open a task that has its outcome, and whose parts are gone. An earlier cut may not lead to the holder's tasks, and four rival graphs hide a fifth. Two cuts of a binary tree, on six seeds each, did no harm.
