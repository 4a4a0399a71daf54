/**
 * Moves payloads between peers. A fetch asks the holders that it was told of. When many want the
 * same bytes, the holders refer them to each other, and they trade the rarest parts first.
 *
 * <p>Invariants: every part is checked before it counts. A part is asked of one source at a time.
 * The windows count exactly the parts that are asked for or being written. Whatever a peer says of
 * who has what is a hint, and costs bounded memory and time.
 */
package quarry.core.transfer;
