# A peer announced whatever address its prober named

**How it showed.** One member could answer a dial-back with any address, and the peer gossiped it as its own.

**Found by** a review of release 0.2.0.

**Cause.** The answer was believed.

**Fix.** An address is believed at once only if it is the one that the link leaves from, with the peer's own port. Any other, as behind a forwarded port, needs the same word from two members, and so does a failure.

**Test.** `BlameTest.aPeerDoesNotAnnounceWhateverAddressOneMemberGivesIt`.

**Cost.** A peer behind a forwarded port takes 5 s longer to announce itself, and needs links to two members. A loan's tickets name keys and not addresses, so they can make a peer dial only what those members announce for themselves, at most 50 times a second in all. That is unchanged.
