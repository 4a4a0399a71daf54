/**
 * All that a job sees. A job is a tree of {@link quarry.api.Task tasks}; each runs to a {@link
 * quarry.api.Step}, which is a value or says what to run next.
 *
 * <h2>What can travel</h2>
 *
 * <p>Tasks, their values and whatever a continuation captures move between machines. They may be
 * made of primitives and their boxes, strings, arrays, enums, records, lambdas, the JDK's
 * collections and comparators, optionals, {@code BigInteger}, {@code BigDecimal} and null. Whoever
 * receives one gets its own copy, with the same classes, the same order, and one object wherever
 * there was one. A task fails if it leaves an array or a collection changed that another task holds
 * too, since that one would not see the change.
 */
package quarry.api;
