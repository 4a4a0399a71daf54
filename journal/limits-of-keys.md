# What a stolen key or a bad release can still do

A rotation now [ends a thief's power to publish releases](bugs/thiefs-release-key-outlasts-a-rotation.md). These remain. The options were weighed on paper.

## An old root key can sign votes

Members' keys derive from the root key, and signatures are deterministic. So a thief can make any earlier member's invitation, byte for byte.
A machine that joins with it shows a peer exactly what the member's own new laptop would. No rule can admit one and refuse the other, and f + 1 such members certify any value.

The only cure is a secret that the thief lacks, given to each member outside the grid. That is a new invitation for everyone, as in [a new cooperative](../docs/operating.md#after-a-theft).

| Option | Why it lost |
|---|---|
| List the earlier members in the rotated charter | It stops invented names, and the thief uses true ones. 30,000 do not fit in 16 KiB of additions, and a restored folder would shut out all whom it had missed |
| Renew everyone under the new key, and then let old certificates expire | The renewals are for the same members' keys, so the thief fetches them too. Sleeping machines of 0.4.0 would be locked out |
| Give new keys to the machines that the grid lists | A thief's machines are listed too. Most laptops, and researchers with no peer, are not |
| Draw members' keys at random | The folder must store them to write an invitation again, so they are stolen with it. It would not help any present member |

`RotationTest.aMembershipThatARetiredKeySignsIsRefused` is expected to fail.

A peer that has not heard of the rotation still obeys the old key, and runs what it publishes. It knows nothing that tells the thief from the operator.

## A bad release spreads until it is stopped

A release that does not join the grid and start a worker is given up on each peer, and so is [one that is stopped during its trial](bugs/withdrawn-release-runs.md).
After that, only the new program runs there, and no test shows that a program will stay right.

| Option | Why it lost |
|---|---|
| Halt on peers' reports of failure | Liars could hold back the fix of the hole that they use |
| Go on only while enough peers announce the new release | It catches only a release that vanishes. Machines that decline updates, or whose platform has no archive, would halt a sound one |
| Go back at any later crash | The release may have changed the data folder by then, and a job that crashes peers could bring an old hole back |

The stages bound the harm instead: about 1% of peers in the first five hours.
