/**
 * Chooses which of this peer's answers are checked, and groups them into batches.
 *
 * <p>It decides only when an answer is certified. What a certificate needs is up to {@code checks}.
 */
package quarry.core.certification;
