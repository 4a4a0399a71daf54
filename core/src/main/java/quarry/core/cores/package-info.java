/**
 * Runs steps and checks from one queue, within the peer's cores and the workers' heap.
 *
 * <p>No core idles while there is a step that it may run. A lack of memory delays a task, and is
 * never its outcome.
 */
package quarry.core.cores;
