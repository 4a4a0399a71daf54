/**
 * Turns a job's tasks and values into bytes and back. Every object that passes from one run of the
 * job's code to another goes through here, inlined or not, so no job can tell where a task ran. The
 * invariants are these.
 *
 * <ul>
 *   <li>An object travels as itself, class for class, or its task fails at the line. {@code Kinds}
 *       lists the classes. A view takes its original along, and a tree keeps its shape.
 *   <li>What is frozen travels by number, and is never copied.
 *   <li>One object stays one object: {@code Holders} finds those that several tasks get, and {@code
 *       Labels} makes their copies one again.
 *   <li>No task leaves such an object changed, which {@code Watch} checks, so the copies stay
 *       alike.
 *   <li>One graph of objects has one encoding. Decoding a liar's bytes takes memory in proportion
 *       to their size, and runs job code only under the meter.
 *   <li>{@code PlainValues} reads every result that a release has stored, without the job.
 * </ul>
 */
package quarry.runtime.codec;
