/**
 * Decides where each needed task is, and takes it up again when its holder fails.
 *
 * <p>Until there is sound evidence of its outcome, each needed task is ready, running or lent.
 */
package quarry.core.placement;
