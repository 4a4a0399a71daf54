/**
 * All of the runtime that rewritten code calls: the meter, the barriers on frozen state, the state
 * of {@code PerTask} fields, and repeatable substitutes for the JDK's methods. A job's class loader
 * shows no other package of the runtime, and the job's own code cannot name this one.
 *
 * <p>Nothing that two tasks can reach may change. So state here belongs to one thread's {@code
 * Meter} and is dropped as a task begins, or is written only while the job loads. No result and no
 * charge may depend on an address, on the host, or on the tasks that ran before.
 */
package quarry.runtime.sandbox.support;
