# Peers of 0.6.0 and 0.7.0 read each other's messages about work

**Found** by a tester, before the release, who compared `message.proto` with that of 0.6.0.

**How it showed.** Eight real peers of 0.6.0 were upgraded in three stages, under 86 short jobs. All eight logged `peer_messages_malformed`, 168 times in all: "a verdict is on something else".
That raises an alert, for which the manual suggests a revocation. `scripts/test-upgrade` fails on such a line. No answer was wrong.

**Cause.** `Message.work` and `Message.stealing` must take [new numbers with each protocol](../mixed-releases.md), and protocol 7 had kept those of 6. The narrowed view keeps a peer from picking one of the other release,
but an upgraded peer is still known to those who worked with it. So checks crossed, whose votes and warrants had changed in between. `MixedProtocolsTest` could not see it, since its network drops what crosses.

**Fix.** New numbers. The same run then logged no such line, and its jobs took about as long. `scripts/test-upgrade` passes, from a portable 0.6.0 built without Python.

**Test.** `FieldNumbersTest` has each protocol's numbers, so it fails when the protocol is raised without them.
