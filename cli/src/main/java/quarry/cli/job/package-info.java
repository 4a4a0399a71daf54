/** A researcher's commands. */
package quarry.cli.job;
