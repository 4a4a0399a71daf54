/** Synthetic jobs, whose right answers are known without running them. */
package quarry.sim.jobs;
