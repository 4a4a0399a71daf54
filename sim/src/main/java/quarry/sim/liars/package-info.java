/** The lies that a simulated or real peer can be made to tell. */
package quarry.sim.liars;
