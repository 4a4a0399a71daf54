package quarry.runtime.codec;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.BaseStream;
import quarry.runtime.sandbox.support.JobClassLoader;

/** Tells an author what to write in place of an object that cannot travel. */
final class Hints {
  static final String WHAT_TRAVELS =
      "use records, plain classes, lambdas, enums, arrays, the JDK's collections, optionals, strings and numbers";

  static final String FLATTEN =
      ": keep the parts in a list, and let them refer to each other by index";
  static final String KEYS_USE_PER_TASK =
      "the hashCode or equals of its keys uses a @PerTask field, which each task has anew: put that"
          + " state in the keys, or mark only the fields that change and not their class";
  static final String UNDECLARED =
      "a shared task gives it, though its declared type of value cannot hold it: declare the"
          + " type that it really gives";
  static final String OUTER_SUB_LIST =
      " changes the size of a subList, and was given another subList around it. The link between"
          + " the two cannot travel: pass on only the outer one, and make the inner one from it";

  static final String KEYS_THROW =
      "the hashCode or equals of one of its keys now throws: take a key out before you change it";
  static final String KEY_HAS_CHANGED =
      "one of its keys has changed since it was added: take a key out before you change it";
  static final String HASHING_WRITES =
      "the hashCode of its keys changes them each time, and they are hashed again where they"
          + " arrive: let hashCode only read, or fill a cache once";
  static final String KEYS_HAVE_MERGED =
      "two of its keys have become equal since they were added: take a key out before you change it";

  static final String KEYS_HASH_THEIR_TABLE =
      "the hashCode of its keys depends on the table itself: hash only fields that never change";

  private Hints() {}

  static TaskFailure cannotTravel(String what, String place, String hint) {
    return TaskFailure.mistake(what + place + " cannot travel between machines: " + hint);
  }

  static String objectOf(String className) {
    return "an object of the class " + className;
  }

  static String insteadOf(Object object) {
    boolean isOwn = JobClassLoader.defined(object.getClass());
    if (object instanceof Iterator) {
      return "pass on the collection and an index, or a list of the elements that are left";
    } else if (object instanceof Map.Entry) {
      return (isOwn ? "" : "it is a part of its map, so ") + "pass on Map.Entry.copyOf(entry)";
    } else if (!(object instanceof Collection || object instanceof Map)) {
      return insteadOfOther(object);
    } else if (isOwn) {
      return "copy it into one of the JDK's collections, or hold one in a record";
    } else if (Views.isRangeOfTree(object)) {
      return "it is a range of a sorted set or map, or a sorted set in reverse, so pass on a copy"
          + " such as new %s<>(range), or the whole and its bounds"
              .formatted(
                  object instanceof Map
                      ? "TreeMap"
                      : object instanceof Set ? "TreeSet" : "ArrayList");
    } else if (Views.showsOwnClass(object)) {
      return "it is a view of a collection class of the job's own, so pass on that collection, or a copy of the view";
    }
    return "it is a view that cannot be made again"
        + (object instanceof List ? ", as when its list has changed in size" : "")
        + ", so pass on a copy, or make the view in the task that uses it";
  }

  private static String insteadOfOther(Object object) {
    if (object instanceof RandomGenerator) {
      return "pass on a seed, and make the generator in the task that uses it";
    } else if (object instanceof BaseStream) {
      return "pass on its toList() or toArray()";
    } else if (JobClassLoader.defined(object.getClass())) {
      return "it extends a class of the JDK's that has fields, so pass on its data in a record";
    }
    return WHAT_TRAVELS;
  }
}
