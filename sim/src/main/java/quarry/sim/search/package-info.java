/** Compares ways for idle peers to find work, without the rest of a peer. */
package quarry.sim.search;
