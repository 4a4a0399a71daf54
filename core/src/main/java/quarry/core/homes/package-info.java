/**
 * Stores and reads ledgers, by which a peer carries on the work of one that has vanished.
 *
 * <p>A home is only a cache: losing it costs time. It keeps each writer's ledger apart, and a
 * reader verifies every fact.
 */
package quarry.core.homes;
