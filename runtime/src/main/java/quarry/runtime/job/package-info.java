/**
 * Turns a user's sources into a job, and runs one on this machine. The same sources and arguments
 * give the same bytes.
 */
package quarry.runtime.job;
