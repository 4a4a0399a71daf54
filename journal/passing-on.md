# What a peer may pass on

**Problem.** A member put 94 nested unknown protobuf groups in their credential. Protobuf keeps unknown fields and parses up to
100 levels, so the hello passed, and every deeper message that quoted the credential broke its link. No signature covers
the outside of a credential, a charter, a vote or a proof, so anyone could do the same to anyone's.

| Option | Why not, or why |
|---|---|
| A lower limit on depth | Every receiver has the same limit, so the largest depth that passes still fails one level further in |
| Check each kind of signed thing for unknown fields | Facts and votes already had two such checks, for size. `PassingOnTest` counts over 300 places in a frame where a message can stand |
| Refuse groups, keep other unknown fields | Needs a reflective walk of every message. Padding remains, and so do bytes that are opaque to this release and a broken message to the next |
| Skip a frame that cannot be parsed, and keep the link | The honest news in that frame is still lost, each time |
| **Drop unknown fields on entry** | Chosen. The parser does it at no cost, and what is left is only what this release can write |

The price: a new field inside a signed body now needs a new protocol version, and a signed field can never be removed.

One known message, `Progress`, nests in itself. Hosts trim it, but a gateway hands a keeper's to its client as it is, and one that
came through a relay was parsed a level shallower than the client parses it. So peers stop at 32 levels, and clients at 64.
A test walks the schema and fails if another message starts to nest.
