/**
 * All that the protocols know of the world: clock, network, disk and workers.
 *
 * <p>They use it from one thread. Messages may be lost, repeated or reordered, and no result
 * depends on a duration.
 */
package quarry.core.kernel;
