/**
 * The files of a cooperative and of a member's profile: keys, invitations and contacts.
 *
 * <p>A file is replaced whole or not at all, and only its owner can read a private key.
 */
package quarry.peer.keys;
