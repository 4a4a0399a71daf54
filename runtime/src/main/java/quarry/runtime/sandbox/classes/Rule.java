package quarry.runtime.sandbox.classes;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tags of one line of the allow-list, whose header explains them. */
public record Rule(Map<String, String> tags, @Nullable String advice) {
  static final Rule API = parse("fuel=4 args");

  /**
   * Tags that only set a price, or serve freezing. Without any other, a call runs the JDK's method
   * as it is.
   */
  private static final Set<String> PRICE_TAGS =
      Set.of(
          "plain",
          "fuel",
          "this",
          "args",
          "result",
          "count",
          "cost",
          "search",
          "paired",
          "made",
          "ahead",
          "ends",
          "big",
          "scan",
          "over",
          "lazy",
          "stops",
          "fresh",
          "bits",
          "clock",
          "joins",
          "flattens");

  private static final int DEFAULT_FUEL = 10;

  static Rule parse(String text) {
    if (text.startsWith("no \"")) {
      return new Rule(Map.of(), text.substring("no \"".length(), text.length() - 1));
    }
    Map<String, String> tags = new HashMap<>();
    for (String tag : text.split(" ", -1)) {
      String[] nameAndValue = tag.split("=", 2);
      tags.put(nameAndValue[0], nameAndValue.length == 2 ? nameAndValue[1] : "");
    }
    return new Rule(tags, null);
  }

  public boolean has(String tag) {
    return tags.containsKey(tag);
  }

  public String text(String tag) {
    return tags.getOrDefault(tag, "");
  }

  public int number(String tag) {
    return Integer.parseInt(text(tag));
  }

  public int fuel() {
    return has("fuel") ? number("fuel") : DEFAULT_FUEL;
  }

  public boolean hasFixedPrice() {
    return Set.of("plain", "fuel").containsAll(tags.keySet());
  }

  public boolean leavesCallUnchanged() {
    return PRICE_TAGS.containsAll(tags.keySet());
  }
}
