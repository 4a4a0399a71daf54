/**
 * A model of the real transport's links, relays and caps, with which it shares {@code
 * core.transport}.
 */
package quarry.sim.transport;
