/** Builds a job's module with the user's own compiler, and adds the checks that its tasks need. */
package quarry.wasm.toolchain;
