package quarry.runtime.sandbox.support;

import static java.lang.StackWalker.Option.RETAIN_CLASS_REFERENCE;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * What jobs get for {@code System.identityHashCode}. All copies of an object must have one code,
 * and tasks know nothing of each other, so some objects collide that would not in plain Java.
 * Tables allow for that, so the author may use such a code only to make a {@code hashCode}.
 */
public final class IdentityHashes {
  private static final int MAX_NESTED_RECORDS = 8;
  private static final int PART_FUEL = 20;
  private static final int WALK_FUEL = 10_000;
  private static final int MAX_HELPERS = 8;
  private static final long MIX = 0x9E3779B97F4A7C15L;

  private IdentityHashes() {}

  public static int identityHashCode(@Nullable Object object) {
    int code = lastingCodeOf(object);
    return object == null || object instanceof Enum || isSameByValue(object) ? code : given(code);
  }

  /** For rewritten code too: this code stands for an object's identity. */
  public static int given(int code) {
    Meter.current().identityCodes++;
    return code;
  }

  /** For rewritten code: the author asks for a hash code. Returns what to give {@link #read}. */
  public static int reading() {
    return Meter.current().identityCodes;
  }

  /** For rewritten code: stops the task if identity has a part in that code. */
  public static int read(int before, int code) {
    if (reading() != before && !isForAHashCode()) {
      throw Guards.forbiddenHere(
          "reads an identity hash code outside a hashCode method. In a job, arrays, equal records"
              + " and objects from different tasks can have the same one: give each object a"
              + " number of its own, or use a HashMap");
    }
    return code;
  }

  private static boolean isForAHashCode() {
    Meter.current().charge(WALK_FUEL);
    return StackWalker.getInstance(RETAIN_CLASS_REFERENCE)
        .walk(frames ->
            frames
                .filter(it -> JobClassLoader.defined(it.getDeclaringClass()))
                .limit(MAX_HELPERS)
                .anyMatch(it -> it.getMethodName().equals("hashCode")));
  }

  /** Objects that have no word for it hash by their class, or by what cannot change in them. */
  static int lastingCodeOf(@Nullable Object object) {
    return switch (object) {
      case null -> 0;
      case Enum<?> constant -> constant.name().hashCode();
      case JobInstance own -> {
        if (own.quarry$word() == 0) {
          own.quarry$word(Hashes.nextHash());
        }
        yield own.quarry$word() & ~JobInstance.MAY_BE_FROZEN;
      }
      case JobRecord record -> codeOf(digestOf(record));
      default ->
          Identity.isPlainValue(object) || object instanceof Identity.Plain
              ? object.hashCode()
              : codeOf(mixed(0, Texts.getName(HashTables.getClass(object)).hashCode()));
    };
  }

  private static int codeOf(long digest) {
    return (int) (digest >>> 33);
  }

  private static long digestOf(JobRecord outermost) {
    Queue<JobRecord> records = new ArrayDeque<>(List.of(outermost));
    long digest = 0;
    for (int i = 0; i < MAX_NESTED_RECORDS && !records.isEmpty(); i++) {
      JobRecord record = records.remove();
      digest = mixed(digest, record.getClass().getName().hashCode());
      for (Object part : record.quarry$fields()) {
        Meter.current().tick(PART_FUEL);
        if (part instanceof JobRecord nested) {
          records.add(nested);
        } else {
          digest = mixed(digest, bitsOf(part));
        }
      }
    }
    return digest;
  }

  /** The class of another object of the JDK's may change when it travels. */
  private static long bitsOf(@Nullable Object part) {
    return switch (part) {
      case null -> 0;
      case Long number -> number;
      case Double number -> Double.doubleToLongBits(number);
      case Enum<?> _, JobInstance _, Identity.Plain _ -> lastingCodeOf(part);
      default -> Identity.isPlainValue(part) ? part.hashCode() : Costs.arrayLength(part);
    };
  }

  private static long mixed(long digest, long bits) {
    long product = (digest + bits + 1) * MIX;
    return (product ^ (product >>> 32)) * MIX;
  }

  /** Only for the table inside a job's {@code IdentityHashMap}, which never shows it. */
  public static int address(@Nullable Object object) {
    return object == null || isSameByValue(object)
        ? lastingCodeOf(object)
        : System.identityHashCode(object);
  }

  private static boolean isSameByValue(Object object) {
    return object instanceof Identity.Single
        || object instanceof GuardedView
        || Identity.isBox(object);
  }

  /** For rewritten code: follows the JDK's {@code clone}, which copies the hidden word too. */
  @SuppressWarnings("ReferenceEquality")
  public static Object cloned(Object original, Object copy) {
    if (copy != original
        && copy instanceof JobInstance made
        && original instanceof JobInstance from
        && made.quarry$word() == from.quarry$word()
        && !Frozen.holds(made)) {
      made.quarry$word(0);
    }
    return copy;
  }
}
