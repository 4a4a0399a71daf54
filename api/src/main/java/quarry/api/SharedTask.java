package quarry.api;

/**
 * A task that turns up many times in one job, as in dynamic programming. A short one runs once on
 * each machine, and a long one once in the grid, as far as bounded memory allows. The job's value
 * is that of the plain recursion, in which a cycle fails unless something else decides it.
 *
 * <p>Tasks are equal if their class and contents are; {@code equals} is not asked. A record of
 * numbers with a number for its value is the fastest.
 *
 * @param <T> the type of the task's value
 */
public interface SharedTask<T> extends Task<T> {}
