# The differences that remain, and why

Each case of the corpus that still differs from plain Java was read against Java's specification.

| Case | Why it stays |
|---|---|
| Identity hash codes that collide, in texts and sums | `Object.hashCode` need not differ. [Only alike tasks or objects](identity-codes.md) now collide often |
| `CheckedDecimalKeys` | A hash set's order is open |
| `HashCloseKeysPutFirst`, `SharedProbeOfPlainTree` | An `equals` or `compareTo` with a tolerance breaks its contract |
| `WrapperValuesCached` | Two calls of `values()` need not give one view |
| `WriterQuotes` | Which `write` a `printf` calls is not specified |
| `SharedTasksThatLendInACycle` | Plain Java never ends |
| `CallsChangeTheirOwnNodes`, `NodeHoldsWhatTheProblemWraps` | The API promises each call of a search its own copy of the node |
