/**
 * How a message finds its way: over a link, by dialling, or through a relay. The real transport and
 * the simulator's both extend these classes, and supply only their own links and frames.
 *
 * <p>Invariants: one link to each peer is in use. A message passes through at most one relay. What
 * another peer says of a way to it is tried in the background, and used only once a link shows the
 * right key, so a false address delays nothing that is meant for a third peer.
 */
package quarry.core.transport;
