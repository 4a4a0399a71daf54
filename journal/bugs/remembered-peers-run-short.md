# A client forgot good peers for a short list

**How it showed.** By reading: a gateway that was new, cut off or lying could replace the remembered peers with a few or none, for six hours. Where one peer in five can be dialled, 3% of the samples of 16 had no such peer.

**Found by** an independent tester (a model), as a lead.

**Cause.** Each sample replaced the last, held only steady peers, and counted as fresh however short it was. One bad entry voided them all.

**Fix.** The client keeps 48. A new list displaces at most half of them, and unsteady peers with an address fill any room that is left. A sample that is not full is renewed after a minute. A running client takes a new key for a known address, and a new address for a known key.

**Test.** `PeerSampleTest`, and `TroubleTest.aShortSampleOfPeersIsSoonRenewedAndLosesNone`.

**Cost.** In a grid with under 48 addresses a client asks for the list once a minute, and keeps the addresses of peers that have left.
