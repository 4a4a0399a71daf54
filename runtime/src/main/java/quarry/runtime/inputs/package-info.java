/**
 * What a job's code sees of its inputs.
 *
 * <p>Invariants: a read's result and its fuel follow from the tree and the call's arguments alone,
 * whatever is cached or has to be fetched. No lock is held while a read waits. The caches are
 * bounded, whatever the size of the inputs.
 */
package quarry.runtime.inputs;
