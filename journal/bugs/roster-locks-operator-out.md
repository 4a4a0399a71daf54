# A large roster locked the operator out of the root key

**How it showed.** With 200,000 members and one rotation, `cooperative.key` had 69 MB, and no command would read it.

**Found by** a model testing access, on real processes.

**Cause.** Reading had a limit of 64 MB, and writing had none. Likewise, a charter could outgrow a bulletin, and a shard of renewals the one chunk in which peers look.

**Fix.** Each kind of file has one limit for both, which is 512 MB here, so such a folder opens again. No oversized charter is signed, and shards are split until they fit.

**Test.** `LargeFilesTest` and `PublishedRenewalsTest`.

**Cost.** None.
