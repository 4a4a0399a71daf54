package quarry.runtime.codec;

/** How an encoding refers to the job's classes. */
public enum Style {
  /** By name, with the components' names, so that a value can be read without the job's code. */
  VALUE,
  /** By number, so that a million small tasks fit in one step. */
  TASK,
  /**
   * Like {@link #VALUE}, with no more than {@code equals} sees: no identities, no kinds of list,
   * set or map, and no order of keys. A check vouches for a value in this style, or a liar could
   * choose among the values that it accepts.
   */
  CONTENTS
}
