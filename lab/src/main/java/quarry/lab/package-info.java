/** The {@code quarry lab} commands, which play scenarios on real processes or in the simulator. */
package quarry.lab;
