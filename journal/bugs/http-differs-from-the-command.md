# HTTP refused a folder's icon, and hid a conviction

**How it showed.** Python could not submit a folder with macOS's `Icon\r`. `/value` gave a value that rested on a convicted liar, with no sign.

**Found by** a model testing the clients, on real processes.

**Cause.** Inputs' names were checked like those of sources, which are written to disk. `/value` kept only the value.

**Fix.** An input may have control characters in its name. The header `Quarry-Convicted` names the members.

**Test.** `ApiTest.anInputMayBeNamedLikeAFoldersIcon` and `aResultNamesTheConvictedMembersThatItMayRestOn`.

**Cost.** None.
