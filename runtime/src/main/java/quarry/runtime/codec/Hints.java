package quarry.runtime.codec;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import quarry.runtime.sandbox.support.GuardedViews;

/** Tells an author what to write in place of an object that cannot travel. */
final class Hints {
  static final String WHAT_TRAVELS =
      "use records, lambdas, enums, arrays, the JDK's collections, optionals, strings and numbers";

  private Hints() {}

  static String insteadOf(Object object) {
    boolean isOwn = GuardedViews.unwrap(object).getClass().getClassLoader() != null;
    if (object instanceof Iterator) {
      return "pass on the collection and an index, or a list of the elements that are left";
    } else if (object instanceof Map.Entry) {
      return (isOwn ? "" : "it is a part of its map, so ") + "pass on Map.Entry.copyOf(entry)";
    } else if (!(object instanceof Collection || object instanceof Map)) {
      return WHAT_TRAVELS;
    } else if (isOwn) {
      return "copy it into one of the JDK's collections, or hold one in a record";
    } else if (Views.isRangeOfTree(object)) {
      return "it is a range of a sorted set or map, or a sorted set in reverse, so pass on a copy"
          + " such as new TreeSet<>(range), or the whole and its bounds";
    }
    return "it is a view that cannot be made again"
        + (object instanceof List ? ", as when its list has changed in size" : "")
        + ", so pass on a copy, or make the view in the task that uses it";
  }
}
