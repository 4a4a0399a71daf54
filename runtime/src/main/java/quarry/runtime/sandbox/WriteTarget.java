package quarry.runtime.sandbox;

import java.io.Serializable;

/**
 * Objects that a task was given, and that code may write to.
 *
 * @param kind as {@link WritesBelow#kindOf} names it
 */
public record WriteTarget(Source source, Class<?> kind) implements Serializable {
  /** Stands among the targets of code that was not followed, and may so call any function. */
  public static final WriteTarget UNFOLLOWED = new WriteTarget(Source.RELAYED, Void.class);

  /**
   * What lies {@code depth} arrays or collections below that field of any object of that class.
   * With no field, it is such an object itself.
   */
  public record Source(String owner, String field, int depth) implements Serializable {
    /** This depth stands for all greater ones too. */
    public static final int MAX_DEPTH = 3;

    public static final Source ANYTHING = new Source("", "anything", 0);
    public static final Source STATIC = new Source("", "static", 0);

    /** What one of the JDK's functions may pass to or from the job's, if a task is given one. */
    public static final Source RELAYED = new Source("", "relayed", 0);

    Source deeper() {
      return owner.isEmpty() ? this : new Source(owner, field, Math.min(MAX_DEPTH, depth + 1));
    }
  }
}
