/**
 * Carries word from a job's hosts to its keepers.
 *
 * <p>In a large grid a host gives a signed letter to two clerks, who send each keeper one bundle a
 * round for all jobs. Nobody trusts a clerk: the host goes on until a quorum of the keepers have
 * signed for its letter. See journal/clerks.md.
 */
package quarry.core.mail;
