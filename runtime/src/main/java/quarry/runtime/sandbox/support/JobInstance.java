package quarry.runtime.sandbox.support;

/**
 * Added to each of a job's classes but the records, whose fields are all final. Such an object has
 * one hidden word: its identity hash code, or 0 until it has one, and {@link #MAY_BE_FROZEN}. Job
 * code cannot name these methods.
 */
public interface JobInstance {
  /** Set in each frozen object, and in its clones until their first write. */
  int MAY_BE_FROZEN = Integer.MIN_VALUE;

  int quarry$word();

  void quarry$word(int word);
}
