/**
 * Writes the classes that really run, anew from the parts that were checked: with fuel, call depth,
 * barriers on frozen state, and the substitutes for the JDK's methods.
 *
 * <p>The output follows from the jar alone, so every peer charges the same fuel. It calls only the
 * job, the allowed part of the JDK, the job API and {@code support}. Each handler first asks the
 * meter whether the task has been stopped, so no job can catch a stop.
 */
package quarry.runtime.sandbox.rewrite;
