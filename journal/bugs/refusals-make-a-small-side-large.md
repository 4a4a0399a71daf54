# Four faulty machines get an honest member shunned in a short split

**How it showed.** In a simulated grid of 24, a sound and a faulty machine differed while no other gave cores. Ten seconds later, four machines with the same bug were cut off together and got cores.
After a split of two minutes, an honest member was shunned in 9 of 10 seeds. [The earlier limit](../small-sides.md) was eight machines, or four for over 15 minutes.

**Found by** a model that wrote a test for that limit. Its control, with a split of 40 s, failed too.

**Likely cause.** A refusal counts as a reply from the first dissent on, so refusals from before the split make the small side seem large. With checks kept from the others until the split, four machines got nobody shunned in 4 seeds. No trace was read.

**Fix.** None yet.

**Test.** `KnownSplitsTest.norDoFourThatAreCutOffOnceTheOthersHaveRefusedToCheck` is expected to fail.
