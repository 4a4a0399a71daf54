/** A volunteer's commands, and the service that starts a peer at login. */
package quarry.cli.volunteer;
