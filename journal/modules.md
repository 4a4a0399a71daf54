# A small client, and a peer that names no runtime

The Java client lay in `peer`, so its users depended on Netty, SQLite, the HTTP server and the sandbox. And `peer` could name any class of
`runtime`, although it holds the keys and must never load job code.

A graph of which classes name which showed that few edges held each knot.

| Edge | Cut |
|---|---|
| `GridClient` to `Daemon` | `LocalPeer`, an interface of one method |
| `FrameDecoder` to Netty | the peer passes in `DirectRoom`. The client already kept its frames in the heap |
| `Draft` to `JobPackage`, and so to the compiler and the sandbox | the interface `PreparedJob` |
| `PlainValues` to the sandbox, through five helpers and constants | each moved to the side that it belongs to, but for four lines that size a number |
| `peer` to the worker's flags, main classes and exit statuses | the service `InstalledRuntime`, and the constants in `ChildProtocol` |

| Choice | Chosen | Why not the other |
|---|---|---|
| Put what is shared in `model`, or in a new module | a new one, `contract` | `core` would see the codec, and could look inside values |
| Give moved classes new packages, or keep them | keep | the manuals' programs name them, and the codec's two halves would need public members. So some packages span two jars, which rules out Java's module path, as `quarry.wire` already did |
| Guard the peer's border by ArchUnit, or by Maven's scope | `runtime` scope | the compiler then refuses at the line, and the peer's tests can still prepare jobs |

The peer's process still loads a few classes of `runtime` through the service, for flags and names, and the release is still one jar. To end
that, the build could write those answers to a file, and the starter could move a large root into the inputs.

Preparing a job runs its constructor in the sandbox, so a program that does so needs `quarry-runtime` beside the client.
