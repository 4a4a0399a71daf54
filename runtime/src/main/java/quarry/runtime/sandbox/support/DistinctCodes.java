package quarry.runtime.sandbox.support;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identity hash codes by which one task tells objects apart, as when it breaks a tie. Of the
 * objects with one {@linkplain IdentityHashes lasting code}, the first keeps it, and the others get
 * codes that hold only in this task. The task fails if another could notice that.
 */
public final class DistinctCodes {
  private static final int MAX_FIRSTS = 1 << 17;
  private static final int MAX_MOVED = 1 << 22;
  private static final int CODE_FUEL = 100;
  private static final Pattern DECIMAL = Pattern.compile("[0-9]{5,10}");
  private static final Pattern HEX = Pattern.compile("[0-9a-f]{5,8}(?![0-9a-f])");
  private static final String ADVICE = "; give each a number of its own, and compare those";
  private static final String TIE =
      "two objects that have the same identity hash code, as arrays, equal records and objects"
          + " from different tasks do in a job";

  /** The objects with one lasting code. */
  private static final class Tie {
    final Object first;
    int others;

    Tie(Object first) {
      this.first = first;
    }
  }

  private record Moved(Tie tie, int code) {}

  private final Map<Long, Tie> ties = new HashMap<>();
  private final IdentityHashMap<Object, Moved> moved = new IdentityHashMap<>();

  /** The codes that the job has got, and that another task may get for other objects. */
  private final Set<Long> local = new HashSet<>();

  private int tiesKept;

  /** Where the job got the first of the local codes. */
  private String place = "";

  /** The job is within a call whose code must be distinct. The next five describe that call. */
  boolean isWanted;

  private boolean mustLast;
  private boolean isLocal;
  private boolean isStored;
  private boolean mayBeCached;
  private @Nullable Object receiver;

  /** Codes may have decided an order. */
  private boolean hasOrdered;

  /** A code that holds only here may have been stored, so its object must be given no other. */
  private boolean hasStored;

  private DistinctCodes() {}

  /** For rewritten code: precedes such a call. A code that picks a bucket too must last. */
  public static void begin(
      @Nullable Object receiver,
      boolean mustLast,
      boolean orders,
      boolean isStored,
      boolean mayBeCached) {
    Meter meter = Meter.current();
    DistinctCodes codes = meter.compared == null ? new DistinctCodes() : meter.compared;
    meter.compared = codes;
    codes.isWanted = true;
    codes.mustLast = mustLast || Initialisers.areRunning();
    codes.isLocal = false;
    codes.isStored = isStored;
    codes.mayBeCached = mayBeCached;
    codes.receiver = receiver;
    codes.hasOrdered |= orders;
  }

  /** For rewritten code: the call has given this. */
  public static void end(int code) {
    DistinctCodes codes = Meter.current().compared;
    if (codes != null) {
      codes.isWanted = false;
      if (codes.isLocal && code != 0 && codes.local.size() < MAX_FIRSTS) {
        codes.place = codes.local.isEmpty() ? Places.here() : codes.place;
        codes.local.add((long) code);
      }
    }
  }

  /** The code that the job gets for an object that hashes by identity. */
  public static int of(Object object, int lasting) {
    DistinctCodes codes = Meter.current().compared;
    if (codes == null || object instanceof Enum || IdentityHashes.isSameByValue(object)) {
      return lasting;
    } else if (!codes.isWanted && codes.hasStored && codes.moved.containsKey(object)) {
      throw Guards.forbiddenHere(
          "hashes one of " + TIE + ", and the job has told them apart" + ADVICE);
    }
    return codes.isWanted ? codes.distinct(object, lasting) : lasting;
  }

  @SuppressWarnings("ReferenceEquality")
  private int distinct(Object object, int lasting) {
    if (ties.size() == tiesKept + MAX_FIRSTS) {
      ties.values().removeIf(tie -> tie.others == 0);
      tiesKept = ties.size();
    }
    // Unlike records collide by chance no more often than in plain Java.
    long key = object instanceof JobRecord record ? IdentityHashes.digestOf(record) : lasting;
    Tie tie = ties.computeIfAbsent(key, _ -> new Tie(object));
    if (tie.first == object) {
      isLocal |=
          (object.getClass().isArray() || Meter.current().hashes.mayAlsoBeAnothers(lasting))
              && !Frozen.holds(object);
      return lasting;
    } else if (mustLast || moved.size() == MAX_MOVED || Frozen.holds(object)) {
      throw Guards.forbiddenHere("tries to tell apart " + TIE + ADVICE);
    }
    isLocal = true;
    hasStored |= isStored || (mayBeCached && object != receiver);
    return moved.computeIfAbsent(object, _ -> move(object, lasting, tie)).code;
  }

  /** A record or a plain object may have arrived in a tree, so it stays near its place. */
  private static Moved move(Object object, int lasting, Tie tie) {
    Meter.current().charge(CODE_FUEL);
    int step = object instanceof JobRecord || object instanceof JobInstance ? 1 : 0x85EBCA6B;
    return new Moved(tie, (lasting + ++tie.others * step) & Integer.MAX_VALUE);
  }

  /**
   * Stops the task if it hands on a code that holds only here, or objects whose order may rest on
   * one.
   *
   * @param leaving gives a set that goes by identity
   */
  public static void requireNoneIn(
      Supplier<Set<Object>> leaving, Function<Object, Stream<?>> partsOf) {
    DistinctCodes codes = Meter.current().compared;
    if (codes == null || codes.local.isEmpty()) {
      return;
    }
    Set<Object> objects = leaving.get();
    if (codes.hasOrdered && codes.hasATieIn(objects)) {
      throw Guards.forbidden(
          codes.place + " tells apart, and its task then hands on, " + TIE + ADVICE);
    }
    Stream<?> all =
        Stream.concat(
            objects.stream(), objects.stream().flatMap(partsOf).filter(Number.class::isInstance));
    if (codes.hasACodeIn(all.flatMapToLong(DistinctCodes::numbersIn))) {
      throw Guards.forbidden(
          codes.place
              + " gets a code that its task hands on, so the job could take for one "
              + TIE
              + ADVICE);
    }
  }

  private boolean hasATieIn(Set<Object> objects) {
    Set<Tie> met = new HashSet<>();
    for (Object object : objects) {
      Moved one = moved.get(object);
      if (one != null
          && (!met.add(one.tie)
              || objects.contains(one.tie.first)
              || Frozen.holds(one.tie.first))) {
        return true;
      }
    }
    return false;
  }

  /** Among many codes and many numbers, a few are equal by chance. */
  private boolean hasACodeIn(LongStream numbers) {
    Set<Long> found = new HashSet<>();
    long count = 0;
    for (PrimitiveIterator.OfLong each = numbers.iterator(); each.hasNext(); count++) {
      long number = each.nextLong();
      if (local.contains(number)) {
        found.add(number);
      }
    }
    double byChance = (double) count * local.size() / Integer.MAX_VALUE;
    return found.size() > (byChance < 1e-6 ? 0 : 4 + 4 * byChance);
  }

  private static LongStream numbersIn(@Nullable Object part) {
    return switch (part) {
      case Integer number -> LongStream.of(number);
      case Long number -> halvesOf(number);
      case int[] numbers -> Arrays.stream(numbers).asLongStream();
      case long[] numbers -> Arrays.stream(numbers).flatMap(DistinctCodes::halvesOf);
      case String text -> LongStream.concat(spelled(DECIMAL, 10, text), spelled(HEX, 16, text));
      case null, default -> LongStream.empty();
    };
  }

  private static LongStream halvesOf(long number) {
    return LongStream.of(number >> Integer.SIZE, number << Integer.SIZE >> Integer.SIZE);
  }

  private static LongStream spelled(Pattern digits, int radix, String text) {
    return digits.matcher(text).results().mapToLong(it -> Long.parseLong(it.group(), radix));
  }
}
