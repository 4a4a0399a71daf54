package quarry.jdk;

/** The levels that a {@link Logger} ignores. */
public enum Level {
  OFF,
  SEVERE,
  WARNING,
  INFO,
  CONFIG,
  FINE,
  FINER,
  FINEST,
  ALL
}
