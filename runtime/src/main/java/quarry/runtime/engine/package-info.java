/**
 * Runs a task and its subtree until it is cut, which is one step.
 *
 * <p>A step's result follows from its task and its cut alone, and a job's value is the same under
 * every cut.
 */
package quarry.runtime.engine;
