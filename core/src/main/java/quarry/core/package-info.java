/**
 * The protocols, on one thread behind {@code kernel.Env}. Real peers and the simulator both drive
 * {@code Peer}.
 */
package quarry.core;
