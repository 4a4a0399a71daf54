/** The process that runs steps for a peer, and its side of their pipe. */
package quarry.runtime.worker;
