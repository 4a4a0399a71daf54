# Rust's numbers changed between tasks and in results

**How it showed.** A `u64` and bytes over 127 printed as negative. A `Vec<i64>` that was read as `Vec<f64>` gave its raw bits.

**Found by** a model testing WebAssembly jobs.

**Cause.** The crate converted with `as`, and copied an array without asking its kind. Java's bytes are signed.

**Fix.** A large `u64` is a `BigInteger`, and bytes with one over 127 are shorts. An array of another kind is converted by elements. A number that does not fit, or a tuple of another length, fails the task.

**Test.** `BoundaryTest`, `unsigned.rs`, `other-kind.rs` and `narrowed.rs`.

**Cost.** Such bytes take twice the room, except as a state in C. A tag for unsigned bytes would avoid that, but every reader of values would have to learn it.
