/**
 * The HTTP API and the page, for the peer's own user.
 *
 * <p>Uploaded code is compiled and started in other processes, and never runs in the peer's.
 */
package quarry.peer.http;
