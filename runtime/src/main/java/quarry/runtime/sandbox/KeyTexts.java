package quarry.runtime.sandbox;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What rewritten code calls before it puts an object's text into a memo's key. A text is telling if
 * no other object of that shape has it.
 */
public final class KeyTexts {
  private static final int PART_FUEL = 4;
  private static final int MAX_NESTING = 64;

  /** What the JDK and records put between the texts of their parts. */
  private static final String SEPARATOR = ", ";

  private KeyTexts() {}

  public static void shown(@Nullable Object object, String place) {
    check(object, 0, false, place);
  }

  public static void elementsShown(@Nullable Object @Nullable [] array, String place) {
    check(array == null ? null : Arrays.asList(array), 0, false, place);
  }

  public static void deeplyShown(@Nullable Object @Nullable [] array, String place) {
    check(array, 0, true, place);
  }

  private static void check(
      @Nullable Object object, int nesting, boolean showsArrays, String place) {
    Meter meter = Meter.current();
    if (object == null
        || (object instanceof Number && Identity.isPlainValue(object))
        || Statics.isInitialising()
        || meter.statics.keyClasses.trusted.contains(object.getClass().getName())) {
      return;
    }
    meter.tick(PART_FUEL);
    Collection<? extends @Nullable Object> parts =
        object instanceof Object[] elements
            ? Arrays.asList(elements)
            : object instanceof Enum ? List.of() : KeyClasses.partsOf(object);
    if (nesting > MAX_NESTING || !isTelling(object, nesting, showsArrays, parts)) {
      Statics.own(meter)
          .blame(
              place
                  + " makes the key of a static memo table from the text of a "
                  + (object.getClass().isArray()
                      ? "nested array"
                      : Texts.getName(object.getClass()))
                  + ", which another could have too, and no task sees what another leaves in the"
                  + " table. Use a record or a list of the parts as the key");
      return;
    }
    // The job's own toString may show an array's elements, and was proved to if it has one.
    boolean isProved = JobClassLoader.defined(object.getClass()) && hasOwnText(object, meter);
    for (Object part : parts) {
      if (meter.own == null || !meter.own.isBlamed()) {
        check(part, nesting + 1, isProved || (showsArrays && object instanceof Object[]), place);
      }
    }
  }

  private static boolean hasOwnText(Object object, Meter meter) {
    return meter.statics.keyClasses.ownText.contains(object.getClass().getName());
  }

  private static boolean isTelling(
      Object object,
      int nesting,
      boolean showsArrays,
      Collection<? extends @Nullable Object> parts) {
    if (object.getClass().isArray()) {
      return showsArrays;
    }
    return switch (object) {
      case String _, StringBuilder _ -> standsApart(object.toString(), nesting);
      case Enum<?> constant ->
          Statics.own(Meter.current()).misses.keys.isTelling(constant, KeyTexts::haveTheirOwnTexts);
      case JobRecord _, JobObject _ ->
          Meter.current().statics.keyClasses.telling.contains(object.getClass().getName());
      case Collection<?> _ -> parts.size() != 1 || !"".equals(parts.iterator().next());
      case Map<?, ?> map ->
          map.keySet().stream().noneMatch(key -> key instanceof String text && text.contains("="));
      case Map.Entry<?, ?> entry -> !(entry.getKey() instanceof String text && text.contains("="));
      default ->
          object instanceof Optional
              || object instanceof BitSet
              || StaticCopier.isImmutableLeaf(object);
    };
  }

  private static boolean haveTheirOwnTexts(Class<?> type) {
    Set<String> texts = new HashSet<>();
    return Arrays.stream(type.getEnumConstants())
        .map(Object::toString)
        .allMatch(text -> text != null && standsApart(text, 2) && texts.add(text));
  }

  /** Whether it can be told where the text ends, among so many brackets. */
  private static boolean standsApart(String text, int nesting) {
    return nesting == 0
        || (!text.contains(SEPARATOR)
            && (nesting == 1 || text.length() == 1 || !(text.endsWith("]") || text.endsWith("}"))));
  }
}
