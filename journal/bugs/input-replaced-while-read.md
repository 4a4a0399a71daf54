# An input that was replaced during a submission arrived cut or mixed

**How it showed.** A file of `100 20 3` was replaced by `100 20 30000` while the job compiled. The certified sum was 150.

**Found by** a model testing the clients, on real processes.

**Cause.** Sizes were noted at the listing, and each chunk was later read by opening the path anew.

**Fix.** `FileStamps` notes each file's identity, size and times at the listing, and compares them after the hashing. Any change is a refusal.

**Test.** `ChangedInputsTest`.

**Cost.** Two more looks at each file. A log that is still growing is refused as an input.
