/**
 * Makes a module a job: gives it the imports that {@code quarry.h} declares, and runs each task on
 * a fresh copy of the memory that its initialisation left. Steps, joins, cuts, inputs and the
 * worker's pipe are the Java runtime's, reached through {@link quarry.wasm.bridge.Call}.
 *
 * <p>A module, and the function and state of a task, may all be hostile. Each import is paid for in
 * fuel, and what the host holds for a task is bounded.
 */
package quarry.wasm.job;
