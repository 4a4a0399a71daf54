package quarry.api;

/**
 * A task that knows how much work it stands for, so that a job can show a true percentage. The root
 * task's {@link #work} is the total. A task that is {@linkplain Step#done done} without spawning
 * counts its own as finished. One that {@linkplain Step#forward forwards} to another such task
 * counts the difference.
 */
public interface Measured {
  /** The work of this task and all that it spawns, in any one unit: rows, leaves, an interval. */
  double work();
}
