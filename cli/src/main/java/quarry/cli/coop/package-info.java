/** The commands that found, join and run a cooperative. */
package quarry.cli.coop;
