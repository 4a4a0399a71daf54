/** The commands that run a peer, a local grid or the demo. */
package quarry.cli.grid;
