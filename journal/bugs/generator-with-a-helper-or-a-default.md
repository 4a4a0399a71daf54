# A generator hid behind a helper, or a default seed

**Found by** a model tester, with `quarry run` beside 0.6.0 and plain Java. 0.6.0 missed both too.

**How it showed.** Every task drew the same number from `x = after(x)`, where `after` multiplies by 48271, and from a `next` that begins with `if (s == 0) s = 5`.

**Cause.** A helper counted only if it mixed bits as a hash function does. Any assignment counted as a seed.

**Fix.** A helper that multiplies its argument by an odd number above 4 counts as the product itself would. Even factors are left out, since sizes are rounded with them. A constant that a field gets just after a test of that field is no seed. A helper that is given its factor is still missed.

**A wrong guess.** At first that constant was no assignment at all. But ISAAC resets its index so, and is known by that.

**Test.** The cases of `after`, `rounded`, `Guarded` and `Stock` in `GeneratorsTest`.
