/**
 * Searches that the runtime owns: branch and bound, and scored games. What a worker has learnt, in
 * its {@link quarry.runtime.search.Memory}, may change the work of a step but never its result.
 * That follows from the task and the cut alone, or else a check gives no result at all.
 */
package quarry.runtime.search;
