/**
 * The file system of programs and of Python: WASI's calls on files and folders, with Linux's
 * meaning. Each of the two has its own {@link quarry.wasm.files.Tree} of names.
 */
package quarry.wasm.files;
