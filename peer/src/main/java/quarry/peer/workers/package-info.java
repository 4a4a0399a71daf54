/**
 * Starts, feeds and ends the confined processes that run job code.
 *
 * <p>A worker has no keys. If it dies, its steps run again, and none gets an outcome from that.
 */
package quarry.peer.workers;
