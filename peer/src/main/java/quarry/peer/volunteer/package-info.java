/** Decides whether and how much this machine works, from its owner's limits, power and activity. */
package quarry.peer.volunteer;
