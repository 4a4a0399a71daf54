package quarry.lab.peer;

import quarry.core.identity.Identity;

/** The names of a fleet's campuses, which have numbers. */
public final class Campuses {
  private static final String PREFIX = "campus-";

  private Campuses() {}

  public static String name(int index) {
    return PREFIX + index;
  }

  static int indexOf(Identity member) {
    return Integer.parseInt(member.campus().substring(PREFIX.length()));
  }
}
