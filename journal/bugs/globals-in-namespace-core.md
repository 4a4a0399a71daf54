# A global in a namespace named `core` escaped the check

**Found by** a model tester, who compared programs with their native builds.

**Seen.** The root set `core::scale`, and its tasks read the old value. So it was in a Rust file named `alloc.rs`, and with a name that begins with `quarry_`.

**Cause.** A library's data was told by its name.

**Fix.** It is told by the file that defines it: the archive, or the header in the debug information. For Rust, the map of the unoptimised build has the files.

**Test.** `namespace-core.cpp`, `named-like-the-sdk.c` and `alloc.rs` in `BoundaryTest`.
