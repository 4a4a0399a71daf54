package quarry.runtime.job;

/** The names of this release's runtimes: a language, a hyphen and the {@link #VERSION}. */
public final class Runtimes {
  /** Changes whenever the encoding, the fuel or the limits do, for Java or any other language. */
  public static final int REVISION = 7;

  /**
   * {@code 25.7} is revision 7 on JDK 25. Another feature release may sort with other comparisons,
   * or know other characters.
   */
  public static final String VERSION = Runtime.version().feature() + "." + REVISION;

  /** What a Java job pins. */
  public static final String JAVA = "java-" + VERSION;

  private Runtimes() {}

  /** Whether this release, on this JDK, can use work that was done under that runtime. */
  public static boolean isCurrent(String runtime) {
    return runtime.endsWith("-" + VERSION);
  }
}
