/**
 * Keys and certificates, and which member a machine belongs to.
 *
 * <p>All trust follows from the charter. A member has one vote, whatever the number of their
 * machines.
 */
package quarry.core.identity;
