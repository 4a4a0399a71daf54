# In Rust, a file read as empty

**How it showed.** `std::fs::read("k.txt").unwrap_or_default()` gave no bytes, where the manual promised a trap.

**Found by** a model testing WebAssembly jobs.

**Cause.** On `wasm32-unknown-unknown` the library calls no import, and returns an error itself.

**Fix.** A first compilation without inlining lists what the job can reach, and a job that uses files, sockets, processes or standard input is refused. Making the linker wrap those functions, so that only a real call traps, failed: most are generic, and leave no symbol.

**Test.** `BoundaryTest`, `file.rs`, `exists.rs` and `standard-input.rs`, and `ToolchainTest` for Cargo's dependencies. A module that Quarry did not build needs `--unchecked`.

**Cost.** One more run of rustc. A job that has such a call and never makes it is refused too.
