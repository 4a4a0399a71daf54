/**
 * Saves jobs, decides their ends, keeps their results, and serves clients.
 *
 * <p>A job has one end, which a committee decides by Byzantine consensus. A keeper gives a receipt
 * or a vote only for what is on its disk. Every record proves itself from the job's ID, through
 * each change of committee.
 */
package quarry.core.keepers;
