/**
 * Wires this peer together as holder, lender, home and checker, and has keepers' root tasks run.
 *
 * <p>Each member's loans take a bounded part of the peer. A keeper offers no outcome while a
 * dispute on it is open.
 */
package quarry.core.work;
