/** A job's record and the statements in it, which anyone can verify from the job's ID alone. */
package quarry.core.keepers.record;
