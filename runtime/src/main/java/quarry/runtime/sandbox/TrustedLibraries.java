package quarry.runtime.sandbox;

import java.util.regex.Pattern;

/**
 * The widely used libraries whose code is taken at its word: its {@code ==} and its tests of a
 * class only spare work, its {@code equals} and {@code compareTo} keep all that matters, and its
 * collections do what their interfaces say. Any other package may be the author's, and is read as
 * that.
 */
final class TrustedLibraries {
  private static final Pattern PACKAGES =
      Pattern.compile(
          "(org/(apache/commons|eclipse/collections|jgrapht|jheaps|hipparchus|apfloat|ejml|ojalgo"
              + "|roaringbitmap)|com/(google/common|carrotsearch/hppc)|it/unimi/dsi|gnu/trove"
              + "|cern/(colt|jet)|io/vavr|kotlin|scala)/");

  /** Their classes whose purpose is to tell equal objects apart. */
  private static final Pattern BY_IDENTITY =
      Pattern.compile("Identity|Same|/Equivalence$|/fastutil/.*Reference");

  private TrustedLibraries() {}

  static boolean include(String className) {
    return PACKAGES.matcher(className).lookingAt() && !BY_IDENTITY.matcher(className).find();
  }
}
