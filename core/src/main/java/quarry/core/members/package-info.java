/**
 * Who is in the grid. Gossip gives every peer the list, which holds the steady peers and as many
 * casual ones as are needed. Each other peer is known only to four listed registrars, and is looked
 * up or sampled on demand, so its coming and going costs the rest nothing.
 *
 * <p>Invariants: all of it is a hint, on which no safety rule rests. An entry is signed by its
 * peer. The entry of an unlisted peer never enters a list. A peer is alive in its own list unless
 * it is unlisted, and then nobody is registered with it. Nothing that an owner announces raises its
 * odds in a draw.
 */
package quarry.core.members;
