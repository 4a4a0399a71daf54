/** One keeper's part in one committee, which decides the job's end or the next committee. */
package quarry.core.keepers.consensus;
