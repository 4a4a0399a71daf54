package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.GuardedViews;
import quarry.runtime.sandbox.support.JdkFields;
import quarry.runtime.sandbox.support.JdkViews;
import quarry.runtime.sandbox.support.JobClassLoader;

/**
 * Takes one of the JDK's views apart, into what it shows and the call that makes it of that, such
 * as {@code subList 2 5}. The same call on the copy of what it shows gives a real view again.
 */
final class Views {
  private static final String ENTRY_SET = "entrySet";

  private static final String REVERSED = "reversed";
  private static final Pattern REVERSE_VIEW = Pattern.compile(".*Reverse\\w*View(\\$Rand)?");
  private static final Class<?> DESCENDING_MAP = new TreeMap<>().descendingMap().getClass();
  private static final Class<?> SUB_MAP = DESCENDING_MAP.getSuperclass();
  private static final MethodHandle FROM_START = JdkFields.getter(SUB_MAP, "fromStart");
  private static final MethodHandle TO_END = JdkFields.getter(SUB_MAP, "toEnd");

  /** No public call makes a {@code subList} of a reversed list from the list that it shows. */
  private static final String REVERSED_PART = "reversedPart";

  private static final Class<?> REVERSED_LIST =
      new ArrayList<>().reversed().subList(0, 0).getClass();
  private static final MethodHandle IS_MODIFIABLE = JdkFields.getter(REVERSED_LIST, "modifiable");
  private static final MethodHandle NEW_REVERSED_LIST =
      JdkFields.makerOf(REVERSED_LIST).asType(MethodType.methodType(Object.class, Object.class));

  @SuppressWarnings("JdkObsolete") // Jobs may use it.
  private static final List<Object> SUB_LISTS =
      List.of(new ArrayList<>().subList(0, 0), new LinkedList<>().subList(0, 0));

  private static final Map<Class<?>, MethodHandle> OFFSETS = getters(SUB_LISTS, "offset");
  private static final Map<Class<?>, MethodHandle> PARENTS = getters(SUB_LISTS, "parent");
  private static final Map<Class<?>, MethodHandle> IS_REVERSED =
      getters(
          List.of(
              new LinkedHashMap<>().keySet(),
              new LinkedHashMap<>().values(),
              new LinkedHashMap<>().entrySet()),
          "reversed");

  private Views() {}

  private static Map<Class<?>, MethodHandle> getters(List<Object> samples, String field) {
    return samples.stream()
        .map(Object::getClass)
        .collect(Collectors.toUnmodifiableMap(type -> type, type -> JdkFields.getter(type, field)));
  }

  /** What the object is directly a view of, if anything. */
  static @Nullable Object shownBy(Object object) {
    Object inner = JdkViews.inside(GuardedViews.unwrap(object));
    return object instanceof TreeSet && inner instanceof TreeMap ? null : inner;
  }

  /** Where the chain of views ends, which is at the object itself if it is no view. */
  static Object bottom(Object object) {
    Object shown = shownBy(object);
    return shown == null ? object : bottom(shown);
  }

  /** Whether making or reading the view would run the job's code. */
  static boolean showsOwnClass(Object view) {
    return JobClassLoader.defined(bottom(view).getClass());
  }

  /** Whether it is or shows a {@code subMap}, a {@code descendingSet} or the like. */
  static boolean isRangeOfTree(Object object) {
    Object shown = shownBy(object);
    return SUB_MAP.isInstance(GuardedViews.unwrap(object))
        || (shown != null && isRangeOfTree(shown));
  }

  /**
   * The call that makes the view of what it shows, or null if none does. The JDK does not record
   * it, so it is inferred from the view's class and then proved by making the view again.
   */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable String callOf(Object view) {
    try {
      Object shown = shownBy(view);
      String call = shown == null ? null : likelyCall(view, shown);
      if (shown == null || call == null) {
        return null;
      }
      Object again = make(call, shown);
      return GuardedViews.unwrap(again).getClass() == GuardedViews.unwrap(view).getClass()
              && shownBy(again) == shown
              && call.equals(likelyCall(again, shown))
          ? call
          : null;
    } catch (ConcurrentModificationException | ClassCastException noSuchView) {
      return null;
    }
  }

  private static @Nullable String likelyCall(Object maybeGuarded, Object shown) {
    Object view = GuardedViews.unwrap(maybeGuarded);
    String name = view.getClass().getName();
    if (SUB_MAP.isInstance(view)) {
      boolean isWhole =
          (boolean) JdkFields.read(FROM_START, view) && (boolean) JdkFields.read(TO_END, view);
      return isWhole ? REVERSED : null;
    } else if (view.getClass() == REVERSED_LIST) {
      return REVERSED_PART + " " + JdkFields.read(IS_MODIFIABLE, view);
    } else if (REVERSE_VIEW.matcher(name).matches()) {
      return REVERSED;
    } else if (read(OFFSETS, view) instanceof Integer from) {
      return subList(from, view);
    } else if (view instanceof Collection && shown instanceof Map) {
      String call = name.contains("Entry") ? ENTRY_SET : view instanceof Set ? "keySet" : "values";
      return Boolean.TRUE.equals(read(IS_REVERSED, view)) ? call + " " + REVERSED : call;
    }
    return null;
  }

  private static String subList(int from, Object view) {
    return "subList " + from + " " + (from + ((List<?>) view).size());
  }

  private static @Nullable Object read(Map<Class<?>, MethodHandle> getters, Object view) {
    MethodHandle getter = getters.get(view.getClass());
    getter = getter != null ? getter : getters.get(view.getClass().getSuperclass());
    return getter == null ? null : JdkFields.read(getter, view);
  }

  /** Where a sublist starts in its list. Null for any other view. */
  static @Nullable Integer offsetOf(Object view) {
    return (Integer) read(OFFSETS, view);
  }

  /** The sublists that a sublist lies within, and that grow and shrink with it, innermost first. */
  static List<Object> parentsOf(Object view) {
    return Stream.iterate(
            read(PARENTS, view), Objects::nonNull, up -> read(PARENTS, Objects.requireNonNull(up)))
        .map(Objects::requireNonNull)
        .toList();
  }

  /** The parts of a sublist, as a view of one of its parents. */
  static List<@Nullable Object> partsWithin(Object parent, Object view) {
    int from =
        (int) Objects.requireNonNull(read(OFFSETS, view))
            - (int) Objects.requireNonNull(read(OFFSETS, parent));
    return Arrays.asList(subList(from, view), parent);
  }

  /** Throws one of the JDK's exceptions if the call does not fit. */
  static Object make(String call, Object shown) {
    String[] words = call.split(" ", -1);
    Object view =
        switch (words[0]) {
          case "subList" ->
              ((List<?>) shown).subList(Integer.parseInt(words[1]), Integer.parseInt(words[2]));
          case "keySet" -> ((Map<?, ?>) shown).keySet();
          case "values" -> ((Map<?, ?>) shown).values();
          case ENTRY_SET -> ((Map<?, ?>) shown).entrySet();
          case REVERSED_PART ->
              JdkFields.read(
                  NEW_REVERSED_LIST,
                  new Object[] {
                    (List<?>) Objects.requireNonNull(shown), Boolean.valueOf(words[1])
                  });
          case REVERSED -> shown;
          default -> throw new IllegalArgumentException("no such view");
        };
    if (!call.endsWith(REVERSED)) {
      return view;
    }
    return view instanceof SequencedMap<?, ?> map
        ? map.reversed()
        : ((SequencedCollection<?>) view).reversed();
  }
}
