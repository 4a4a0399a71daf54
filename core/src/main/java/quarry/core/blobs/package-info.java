/**
 * Keeps a job's code on this peer's disk, as chunks that are named by hash.
 *
 * <p>No chunk is stored or used unless it has its hash, and a job's chunks stay while anything here
 * holds the job.
 */
package quarry.core.blobs;
