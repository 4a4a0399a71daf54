# Peers that were away kept the files that their owner had dropped

**How it showed.** Failed jobs' inputs can fill a researcher's share, and `cancel --drop-files` is the cure. A holder that was away at that moment kept the files for the whole retention, and went on answering "busy".

**Found by** the developers, who had listed it as a known issue.

**Cause.** The owner's word was sent once, and holders compared only the ranks of their records.

**Fix.** A holder says whether it keeps the files, and one that has the word passes it on.

**Test.** `EndedInputsTest.aHolderThatWasAwayDropsThemWhenItIsBack`.
