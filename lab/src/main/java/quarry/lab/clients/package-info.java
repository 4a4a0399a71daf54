/**
 * The researchers of a real run, their jobs, and the plain programs that those are timed against.
 */
package quarry.lab.clients;
