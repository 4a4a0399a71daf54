package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.JdkFields;
import quarry.runtime.sandbox.Ordered;

/**
 * The calls that lead from a collection or an array to one of its views, as a text like {@code
 * subList 2 5;reversed;}. With it a run that has the original makes the real view again.
 */
@SuppressWarnings({"unchecked", "NullAway", "JdkObsolete"}) // Keys may be null.
final class Route {
  static final String ENTRY = "entry;";
  static final String ENTRY_SET = "entrySet;";

  /** Leads nowhere: the copy may stand for the original, or for any object that is like that. */
  static final String ALIKE = "alike;";

  private static final int MAX_CHARS = 2000;
  private static final String RANGE = "range;";
  private static final String REVERSED = "reversed;";
  private static final Pattern WINDOW = Pattern.compile("subList \\d{1,9} \\d{1,9};");
  private static final Pattern REVERSE_VIEW = Pattern.compile(".*Reverse\\w*View(\\$Rand)?");
  private static final Pattern OTHER_VIEW_OF_MAP = Pattern.compile(".*(SetFromMap|\\dSeq\\w+)");

  /** A view's offset, or whether it is reversed. */
  private static final Map<Class<?>, MethodHandle> FIELDS =
      Map.ofEntries(
          getter(new ArrayList<>().subList(0, 0).getClass(), "offset"),
          getter(new LinkedList<>().subList(0, 0).getClass(), "offset"),
          getter(new LinkedHashMap<>().keySet().getClass(), "reversed"),
          getter(new LinkedHashMap<>().values().getClass(), "reversed"),
          getter(new LinkedHashMap<>().entrySet().getClass(), "reversed"));

  private Route() {}

  private static Map.Entry<Class<?>, MethodHandle> getter(Class<?> type, String name) {
    return Map.entry(type, JdkFields.getter(type, name));
  }

  /** From the {@linkplain Views#bottom bottom} to the view. Null if no known calls lead there. */
  static @Nullable String to(Object view) {
    if (Views.isLiveEntry(view)) {
      return view.getClass().getName().contains("Unmodifiable") ? null : ENTRY;
    }
    Object shown = Views.shownBy(view);
    return shown == null ? "" : then(to(shown), last(view, shown));
  }

  static @Nullable String then(@Nullable String first, @Nullable String second) {
    return first == null || second == null || first.length() + second.length() > MAX_CHARS
        ? null
        : first + second;
  }

  static boolean isWellFormed(String route) {
    return route.length() <= MAX_CHARS && route.chars().allMatch(c -> c >= ' ' && c <= 'z');
  }

  /** From the view that the first route leads to, to that of the second, if that is known. */
  static @Nullable String between(@Nullable String near, @Nullable String far) {
    if (near == null || far == null || !far.startsWith(near)) {
      return null;
    } else if (near.contains(RANGE)) {
      // A range of a range has the same route, with other bounds.
      return near.equals(RANGE) ? far : null;
    }
    return far.equals(near) ? null : far.substring(near.length());
  }

  /** Whether it is a linked set or map in reverse, whose copy would grow at the other end. */
  static boolean growsAtItsFront(Object view) {
    String name = view.getClass().getName();
    return name.startsWith("java.util.LinkedHash") && REVERSE_VIEW.matcher(name).matches();
  }

  /** The one call that gives the view. */
  static @Nullable String last(Object view, Object shown) {
    String name = view.getClass().getName();
    if (shown instanceof Object[]) {
      return "asList;";
    } else if (view instanceof TreeSet) {
      return "";
    } else if (Bounds.isSubMap(view)) {
      String order = Bounds.isDescending(view) ? REVERSED : "";
      return Bounds.of(view, null) != null
          ? order + RANGE
          : order.isEmpty() ? REVERSED + REVERSED : order;
    } else if (REVERSE_VIEW.matcher(name).matches()) {
      return REVERSED;
    } else if (field(view) instanceof Integer from) {
      return "subList " + from + " " + (from + ((List<?>) view).size()) + ";";
    } else if (view instanceof Map
        || !(shown instanceof Map)
        || OTHER_VIEW_OF_MAP.matcher(name).matches()) {
      return null;
    }
    return (name.contains("Entry") ? ENTRY_SET : view instanceof Set ? "keySet;" : "values;")
        + (Boolean.TRUE.equals(field(view)) ? REVERSED : "");
  }

  private static @Nullable Object field(Object view) {
    MethodHandle getter = FIELDS.get(view.getClass());
    getter = getter != null ? getter : FIELDS.get(view.getClass().getSuperclass());
    return getter == null ? null : JdkFields.read(getter, view);
  }

  /** What a route needs beside its text: an entry's key, or a range's bounds. A copy has it too. */
  static @Nullable Object argumentOf(Object view) {
    return view instanceof Map.Entry<?, ?> entry ? entry.getKey() : Bounds.of(view, null);
  }

  /** Throws one of the JDK's exceptions if the route does not fit the original. */
  static Object follow(Object original, String route, @Nullable Object argument) {
    Object view = original;
    for (String call : route.isEmpty() ? new String[0] : route.split(";", 0)) {
      String[] words = call.split(" ", -1);
      view =
          switch (words[0]) {
            case "asList" -> Ordered.asList((Object[]) view);
            case "subList" ->
                ((List<?>) view).subList(Integer.parseInt(words[1]), Integer.parseInt(words[2]));
            case "reversed" ->
                view instanceof SequencedMap<?, ?> map
                    ? map.reversed()
                    : ((SequencedCollection<?>) view).reversed();
            case "range" -> range(view, (Object[]) argument);
            case "keySet" -> ((Map<?, ?>) view).keySet();
            case "values" -> ((Map<?, ?>) view).values();
            case "entrySet" -> ((Map<?, ?>) view).entrySet();
            default -> throw new IllegalArgumentException("no such view");
          };
    }
    return view;
  }

  private static Object range(Object sorted, Object @Nullable [] bounds) {
    if (bounds == null) {
      throw new IllegalArgumentException("a range has no bounds");
    }
    return sorted instanceof NavigableSet<?> set
        ? Bounds.narrow((NavigableSet<Object>) set, bounds)
        : Bounds.narrow((NavigableMap<Object, Object>) sorted, bounds);
  }

  /** False if a change through one of these views of one original shows in none of the others. */
  static boolean overlap(List<@Nullable String> routes) {
    if (routes.size() < 2 || routes.stream().allMatch(ENTRY::equals)) {
      return false;
    } else if (!routes.stream().allMatch(it -> it != null && WINDOW.matcher(it).matches())) {
      return true;
    }
    List<int[]> windows =
        routes.stream()
            .map(it -> Arrays.stream(it.split("[ ;]", 0)).skip(1).mapToInt(Integer::parseInt))
            .map(ends -> ends.toArray())
            .sorted(Comparator.<int[]>comparingInt(ends -> ends[0]).thenComparingInt(e -> e[1]))
            .toList();
    for (int i = 1; i < windows.size(); i++) {
      if (windows.get(i)[0] < windows.get(i - 1)[1]) {
        return true;
      }
    }
    return false;
  }
}
