/** The real process around the protocols: its data folder, log, metrics and start-up. */
package quarry.peer;
