/**
 * What a job gets in place of some classes of the JDK, whose own code depends on threads, addresses
 * or the collector. Each behaves as the JDK's may on one thread with endless memory.
 *
 * <p>The runtime never calls these. They are loaded as a library of the job, and are checked,
 * metered and frozen like any other, so a mistake here cannot break the sandbox. Any change needs a
 * new runtime version.
 */
package quarry.jdk;
