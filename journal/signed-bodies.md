# Signed bodies that outlive a release

**Problem.** A peer [drops unknown fields](passing-on.md), and hashes a signed body after parsing it. So a submission with one new field has
another ID at a peer of the release before, and its signature fails there. The same holds for charters, certificates, cards and announcements.
No later release could add a field to any of them without splitting the grid.

| Option | Why not, or why |
|---|---|
| Keep unknown fields inside signed bodies | Brings back the nested groups. And bytes that are opaque to this release can be a broken message to the next, so an honest old peer that passes them on breaks its link to a new one |
| Carry each body as `bytes`, and parse it apart | This was the plan, and it works. But 184 lines in 95 files read or build a body, and each would parse again or need a cache: a name or an expiry is read from a credential in every draw. The signer also picks the encoding, so one content has many IDs, and repeated or overlong fields are padding that must be kept |
| Add signed fields only once the charter's `oldest_protocol` allows | Needs no mechanism, but a field that old peers could safely ignore would wait for the last of them. Exports would also stop verifying in older releases |
| **One field of plain bytes in each body, `additions`** | Chosen. Only the part that this release cannot know travels as bytes. It took five fields and six checks of size |

A later release defines a message for a body's new fields, and puts its bytes in `additions`. It parses them with `Incoming` after the signature has
been checked, so bad ones spoil that body and no link.

- **Old IDs and signatures hold,** since an empty field is not written.
- **One job has one ID and one encoding.** The ID is still the hash of the body as this release writes it, so fields that are repeated, reordered or unknown vanish
  on entry. `additions` is hashed as it is. Other additions make another job, which only the owner can sign.
- **Nothing nests,** since nobody here parses those bytes. Each kind has a cap: 128 bytes in a certificate or an announcement, 256 in a card, and 16 KiB in a
  job or a charter. Four certificates of the largest size with full additions passed the 6 KiB of an entry by arithmetic, so that limit is now 8 KiB.

The price is a rule that a person could forget: a new field must not go straight into the body. `SignedBodiesTest` pins the field numbers of every message that is
hashed, and of all that those contain, and fails with that advice.

## Everything that is hashed or signed after parsing

| Message | Decision |
|---|---|
| submission, charter, member certificate, job card, announcement | Has `additions`. Others verify, store and pass these on without needing all of their meaning |
| `Blob`, `Task`, `Roll`, `Succession` inside those | Fixed. What is new about them goes in the outer body's additions |
| `Graph`, `Outcome`, `Payload` in a fact | Fixed. Every holder, home and keeper must resolve a graph alike, so ignoring a field would be wrong. A runtime extends a task's body and its values, which are bytes already. [Tiles](tiles.md) added fields along with protocol 4; they are unset in all older data, so its hashes hold |
| `CheckItem`, the facts in it, and `Basis` | Fixed. A checker that ignored part of its question would sign a basis that it had not been given, and honest votes on one basis must agree |
| `Seating`, and the credentials in it | Fixed, for the same reason: all must count a quorum alike. The certificates inside have their additions |
| a machine's key, receipts, ballots, timeouts, cancellations, verdicts of death | Signed as separate values under a purpose string. A new statement takes a new purpose |
| relayed messages, bulletins, proofs of lies | Bytes already |
| a keeper's `Stand` | Hashed only to notice a repeat, on one peer |

A fixed message changes with a new protocol, and is used once the charter's `oldest_protocol` has reached it.

Additions are outside a job's scope, from which task IDs come. So they must never change a task's result: that belongs in the code, the root or the runtime's name.
A field that old peers must not ignore also waits for `oldest_protocol`.

An operator's folder that catches up takes the additions of whichever charter is newer. Otherwise an old copy would sign them away.
