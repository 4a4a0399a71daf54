package quarry.api;

/**
 * A task that turns up many times in one job, as in dynamic programming. Each machine keeps the
 * values that it has found, in bounded memory, and does not run an equal task again. The job's
 * value is that of the plain recursion.
 *
 * <p>Tasks are equal if their class and contents are; {@code equals} is not asked. A record of
 * numbers with a number for its value is the fastest.
 *
 * @param <T> the type of the task's value
 */
public interface SharedTask<T> extends Task<T> {}
