/**
 * A signed job, and who may vote on its tasks.
 *
 * <p>All of it follows from the signed bytes, which the job's ID names.
 */
package quarry.core.job;
