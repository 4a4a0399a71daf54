# A restart lost most of a loop's certified work

**How it showed.** Two peers ran a loop of `Step.forward`, were stopped one after the other, and started again. 398 finished tasks became 128, though the homes had 200 more certified links.

**Found by** a model testing the core, on real processes.

**Cause.** After a hand-over, the loop goes on from the old holder's last step while that is still a hint. A ledger listed that link by its holder alone. With the holder gone, the step ran again and was cut elsewhere, so it led to none of the later links.

**Fix.** A note of a holder has the cut that the holder made, and whoever finds that holder gone runs the step to the same cut.

**Test.** `HintedLinksTest`.

**Cost.** About ten bytes in such a note. A home that runs 0.4.0 drops them.
