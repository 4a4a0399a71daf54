/** The faults that the simulator can inject. */
package quarry.sim.faults;
