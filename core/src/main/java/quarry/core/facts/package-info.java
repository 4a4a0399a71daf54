/**
 * Signs and verifies what tasks come to, and the proofs of lies.
 *
 * <p>A fact is certified by f + 1 members of its job's electorate, and is then true wherever it
 * came from. A peer signs only what follows from its own steps and certified facts, never from a
 * hint.
 */
package quarry.core.facts;
