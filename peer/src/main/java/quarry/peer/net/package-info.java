/**
 * TLS links between peers, with relays for those that cannot be dialled.
 *
 * <p>A message is delivered only under the key that sent it, and each member's use of links and
 * buffers is capped.
 */
package quarry.peer.net;
