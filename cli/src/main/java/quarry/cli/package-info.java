/**
 * The {@code quarry} command: its options, output and exit statuses. With {@code --json}, standard
 * output is one object.
 */
package quarry.cli;
