/** Plain sequential solvers, which the search examples are measured against. */
package quarry.lab.solvers;
