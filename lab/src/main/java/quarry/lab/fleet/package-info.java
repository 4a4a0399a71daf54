/** Starts, watches and sabotages a real run's processes. It signals only those that it started. */
package quarry.lab.fleet;
