/**
 * Reads WebAssembly's binary format: version 1.0 with the extensions that LLVM calls Lime1. The
 * bytes may be hostile, so reading takes time and memory in proportion to their number, and throws
 * nothing but {@link quarry.wasm.binary.BadModule}. Function bodies are checked as they are
 * translated.
 */
package quarry.wasm.binary;
