/**
 * Submits, follows, lists and cancels jobs, through any peer.
 *
 * <p>No gateway is trusted: only the keepers' signatures show that a job is saved or has ended. A
 * profile that has seen a job's end never shows another.
 */
package quarry.core.client;
