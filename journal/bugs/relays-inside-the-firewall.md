# Peers kept relays inside their own campus firewall

**How it showed.** Three campuses of five machines, of which one on each could be dialled from outside. After a power cut the open ones came back 30 s late.
Then 10 to 12 of 12 saved jobs never ended, though every peer ran and listed every other.

**Found by** a model tester, with real peers in network namespaces.

**Cause.** A peer judged its relays only by whether it could dial them itself, so it kept two neighbours that no other campus could dial. A sender tried nothing
else. A peer with `--advertise` behind such a firewall had no relay at all.

**Fix.** Only the sender knows that a way is shut, so the sender searches. When it can dial neither a peer nor its relays, it asks a few peers that it does reach to offer
themselves to that peer, directly and through its relays. The peer announces one whose offer arrives as a spare relay, so one success serves every sender.
A spare chose itself, so a member gets one place, and senders use it only when the two drawn relays fail.

**Tests.** `CampusFirewallsTest`, whose four cases fail without the fix, and `SpareRelaysTest` for the bounds.

**Cost.** Messages sent before the search succeeds are lost, and the protocols send them again. A peer starts at most one search a second, of at most five small frames, also for
peers that have simply gone. It makes at most four offers a second, and keeps at most six more links. The link protocol has two new fields.

**Not chosen.** Preferring first contacts, advertised peers or other campuses as relays: none of these proves that a peer is open, and campus names are optional.
Denying "steady" to a peer that some member cannot dial: liars could then unseat honest keepers, and such a peer serves well through its relays.
