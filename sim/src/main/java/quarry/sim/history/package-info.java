/**
 * What clients sent and got back, and the judge of it. A figure counts only if nothing was wrong,
 * lost or changed.
 */
package quarry.sim.history;
