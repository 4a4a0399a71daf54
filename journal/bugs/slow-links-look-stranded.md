# `status` called a live job stranded while large values crossed slow links

**How it showed.** With six peers on 2 Mbit/s and a value of 4.8 MB, 28 of 174 answers said "stranded" and advised a resumption, which was then allowed.

**Found by** an independent tester (a model), on real processes with shaped links.

**Cause.** A keeper that had not answered within 1.7 s counted as gone.

**Fix.** The word is used only if the silent keepers that the member list has as alive would not make a quorum either. Otherwise `status` says that they are late.
Those behind a [crowded link](sender-on-a-slow-link-is-taken-for-dead.md) also count against a resumption.

**Test.** `SlowLinksTest`.

**Cost.** "Stranded" appears only once the keepers have been declared dead. A keeper that is mute on purpose, and says that its link is crowded, can bar the resumption of a job that has
lost three others, as it could by answering and never voting. There is one new field within protocol 3.
