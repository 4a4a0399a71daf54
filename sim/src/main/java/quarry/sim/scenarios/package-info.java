/** The simulator's named runs. Each follows from its seed alone. */
package quarry.sim.scenarios;
