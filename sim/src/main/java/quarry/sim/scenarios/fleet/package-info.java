/** The headline scenario: volunteers' laptops with real sizes, links, churn and liars. */
package quarry.sim.scenarios.fleet;
