/**
 * Renews the loans of tasks, and starts a backup when a holder is late.
 *
 * <p>A lender keeps what it has lent, so it can always lend again. A loan is a lease, and ends
 * unless it is renewed.
 */
package quarry.core.loans;
