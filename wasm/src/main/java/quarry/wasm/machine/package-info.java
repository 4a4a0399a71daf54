/**
 * All that translated code calls, beside a few intrinsics of {@code java.lang}. A module's memory
 * is one {@code byte[]}, so the JVM itself checks every access. Nothing here depends on the
 * machine, the clock or what the JIT has compiled.
 */
package quarry.wasm.machine;
