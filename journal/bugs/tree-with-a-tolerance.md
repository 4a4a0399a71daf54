# A tree whose comparator has a tolerance answers otherwise once it has travelled

**How it showed.** A `TreeMap` of roots that counts keys within 0.001 as equal merged them into other entries after it had passed between tasks. Every peer agrees.

**Found by** an independent tester (a model), on real processes.

**Cause.** A tree arrives balanced anew, and a key that is near two entries finds whichever lies first on its path.

**Fix.** None. Such a comparator breaks its contract, so Java does not say what the tree does, and the manual now lists the difference. No check at arrival can tell, since only a later key shows it. To send the tree's shape would change the stored encoding, and give equal maps different bytes.

**Test.** `KnownDifferencesTest` is expected to fail.

**Cost.** None.

**Later.** Release 0.4.0 mends this: [a tree keeps its shape](../travel.md).
