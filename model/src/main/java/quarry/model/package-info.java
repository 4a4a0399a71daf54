/**
 * Tasks, outcomes and graphs as bytes, which the protocols and the runtimes share.
 *
 * <p>Anything here may come from a liar, so parsing is bounded, and bad input throws {@code
 * Malformed}.
 */
package quarry.model;
