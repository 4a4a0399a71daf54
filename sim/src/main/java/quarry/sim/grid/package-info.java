/** Whole peers and researchers on simulated machines. */
package quarry.sim.grid;
