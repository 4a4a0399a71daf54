/**
 * Brings idle cores and ready tasks together, shares the grid among researchers, and keeps each
 * peer on few jobs.
 *
 * <p>Every message is a hint, so a lost or false one costs only time. A thief asks for no more
 * tasks than it can start. Keeping a peer to few jobs is only a preference: a peer that stays idle
 * takes any job.
 */
package quarry.core.stealing;
