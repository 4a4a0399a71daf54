package quarry.runtime.sandbox.support;

import java.math.MathContext;
import java.nio.Buffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
import quarry.api.BestMove;
import quarry.api.Solution;
import quarry.api.Witnessed;

/** What jobs get for {@code hashCode}: the JDK's value, unless that shows an address. */
public final class Hashes {
  private static final int ELEMENT_FUEL = 20;
  private static final int NUMBERING_FUEL = 200;

  private Hashes() {}

  public static int nextHash() {
    return Meter.current().nextHash();
  }

  /**
   * The number in an array's text. Within a task each array has its own, as in plain Java, so a key
   * that is made of such texts stands for one array. Its hash code cannot be that number: a table
   * may outlast the task.
   */
  static int shownNumberOf(Object array) {
    Meter meter = Meter.current();
    meter.charge(NUMBERING_FUEL);
    IdentityHashMap<Object, Integer> numbers = meter.frozen.shownArrays;
    if (meter.initialisers == null && !numbers.containsKey(array)) {
      if (meter.shownArrays == null) {
        meter.shownArrays = new IdentityHashMap<>();
      }
      numbers = meter.shownArrays;
    }
    return numbers.computeIfAbsent(array, _ -> meter.nextHash());
  }

  public static int hashCode(Object object) {
    return Identity.isPlainValue(object) || JobClassLoader.defined(object.getClass())
        ? object.hashCode()
        : inheritedHash(object);
  }

  /** The hash code that the JDK would give, with none that depends on an address. */
  public static int inheritedHash(Object object) {
    Meter meter = Meter.current();
    int depth = meter.enter(1);
    int hash = hashOfContents(object);
    meter.leave(depth);
    return hash;
  }

  private static int hashOfContents(Object object) {
    return switch (object) {
      case List<?> list -> hash(list.toArray());
      case Set<?> set -> sumOfHashes(set);
      case Map<?, ?> map -> sumOfHashes(map.entrySet());
      case Map.Entry<?, ?> entry -> hashOrZero(entry.getKey()) ^ hashOrZero(entry.getValue());
      case Optional<?> optional -> hashOrZero(optional.orElse(null));
      case Solution<?> s -> 31 * Double.hashCode(s.cost()) + hashOrZero(s.path());
      case BestMove<?> best -> 31 * best.score() + hashOrZero(best.move());
      case Attempt<?> a -> 31 * hashOrZero(a.value()) + hashOrZero(a.error());
      case Witnessed<?, ?> w -> 31 * hashOrZero(w.value()) + hashOrZero(w.witness());
      case Enum<?> constant when EnumHashes.isSettled(constant) -> constant.hashCode();
      case Identity.Plain _, Buffer _, BitSet _, MathContext _ -> object.hashCode();
      case OptionalInt _, OptionalLong _, OptionalDouble _ -> object.hashCode();
      case Locale _, Charset _, HexFormat _ -> object.hashCode();
      case Object time when Identity.isTime(time) -> time.hashCode();
      default -> {
        Meter.current().addressesHidden++;
        yield switch (object) {
          case Class<?> type -> Texts.getName(type).hashCode();
          case Enum<?> constant -> constant.name().hashCode();
          default ->
              object.getClass().isArray()
                  ? IdentityHashes.identityHashCode(object)
                  : IdentityHashes.given(0);
        };
      }
    };
  }

  /** For rewritten code: a collection of the job's own begins to work out its hash code. */
  public static int collectionBegins() {
    return Meter.current().addressesHidden;
  }

  /**
   * For rewritten code: it is done. If it holds something that the JDK hashes by address, an equal
   * collection of the JDK's has another hash code, and a table would not find the one by the other.
   */
  public static void collectionEnds(int before) {
    if (Meter.current().addressesHidden != before) {
      throw Guards.forbiddenHere(
          "hashes a collection class of the job's own that holds an array, or another object"
              + " without a hash code of its own; copy it with List.copyOf, or wrap the elements");
    }
  }

  public static int hashOrZero(@Nullable Object object) {
    return object == null ? 0 : hashCode(object);
  }

  public static int hash(@Nullable Object @Nullable [] elements) {
    if (elements == null) {
      return 0;
    }
    int hash = 1;
    for (Object element : elements) {
      Meter.current().tick(ELEMENT_FUEL);
      hash = 31 * hash + hashOrZero(element);
    }
    return hash;
  }

  public static int deepHashCode(@Nullable Object @Nullable [] elements) {
    if (elements == null) {
      return 0;
    }
    Meter meter = Meter.current();
    int depth = meter.enter(1);
    int hash = 1;
    for (Object element : elements) {
      meter.charge(ELEMENT_FUEL + Costs.bytes(element));
      hash = 31 * hash + deepHashOf(element);
    }
    meter.leave(depth);
    return hash;
  }

  private static int deepHashOf(@Nullable Object element) {
    if (element instanceof Object[] nested) {
      return deepHashCode(nested);
    }
    // The JDK hashes a primitive array by content, and adds 31 for the array around it.
    return element != null && element.getClass().isArray()
        ? Arrays.deepHashCode(new Object[] {element}) - 31
        : hashOrZero(element);
  }

  private static int sumOfHashes(Set<?> set) {
    int hash = 0;
    for (Object element : set) {
      Meter.current().tick(ELEMENT_FUEL);
      hash += hashOrZero(element);
    }
    return hash;
  }
}
