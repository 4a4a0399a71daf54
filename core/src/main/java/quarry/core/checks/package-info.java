/**
 * Draws checkers, runs other peers' work again, and counts the votes.
 *
 * <p>A batch is signed before its checkers are asked, and never needs fewer than f + 1 members. A
 * checker votes only for what it has worked out itself. One member's checks get a bounded part of a
 * peer.
 */
package quarry.core.checks;
