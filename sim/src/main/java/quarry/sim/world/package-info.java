/**
 * Simulated time, machines, networks and disks. One seed gives one run, on any number of threads.
 */
package quarry.sim.world;
