/** What happens in each real scenario, which follows from its seed. */
package quarry.lab.script;
