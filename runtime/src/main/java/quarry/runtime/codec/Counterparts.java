package quarry.runtime.codec;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;

/**
 * Finds what a class has become in an edited version of its job. Lambdas and local classes are
 * named by numbers, which an edit changes. In doubt it throws {@link Malformed}.
 */
public record Counterparts(List<LambdaSite> from, List<LambdaSite> to) {
  public static @Nullable LambdaSite find(String className, List<LambdaSite> sites) {
    return sites.stream().filter(it -> it.className().equals(className)).findAny().orElse(null);
  }

  public String of(String className) {
    from.stream()
        .filter(it -> !it.isLambda() && (className + "$").startsWith(it.className() + "$"))
        .forEach(local -> mustBeSure(local, of(local).className().equals(local.className())));
    LambdaSite site = find(className, from);
    return site == null ? className : of(site).className();
  }

  /** Its place among like ones and its code must tell the same story. */
  private LambdaSite of(LambdaSite site) {
    List<LambdaSite> before = beside(site, from);
    List<LambdaSite> after = beside(site, to);
    List<LambdaSite> same = withCode(site, after);
    boolean keepsCount = before.size() == after.size();
    mustBeSure(
        site,
        keepsCount
            ? keepsItsPlace(site, before, after) && (!same.isEmpty() || !mayHaveMoved(site))
            : same.size() == 1 && (isWithin(before, after) || isWithin(after, before)));
    Malformed.unless(
        !site.captures().contains(LambdaSite.UNNAMED),
        "the task holds " + site.describe() + ", whose variables have no names without javac -g");
    return keepsCount ? after.get(before.indexOf(site)) : same.getFirst();
  }

  private static void mustBeSure(LambdaSite site, boolean isSure) {
    Malformed.unless(
        isSure,
        "the task holds %s, where like ones were edited too, moved, or added or removed. Mend it alone, and keep its parameters' names"
            .formatted(site.describe()));
  }

  /**
   * Whether another method has gained a like lambda. One that a lambda has gained comes with an
   * edit, unless it has this one's code or parameters.
   */
  private boolean mayHaveMoved(LambdaSite site) {
    return to.stream()
        .filter(it -> it.type().equals(site.type()))
        .filter(it ->
            !it.method().contains(".lambda$")
                || it.code().equals(site.code())
                || it.parameters().equals(site.parameters()))
        .anyMatch(it -> beside(it, to).size() > beside(it, from).size());
  }

  /** Two that were both edited may have changed places, unless their variables tell them apart. */
  private static boolean keepsItsPlace(
      LambdaSite site, List<LambdaSite> before, List<LambdaSite> after) {
    int place = before.indexOf(site);
    LambdaSite now = after.get(place);
    return now.code().equals(site.code())
        || (now.mayTakeTheValuesOf(site)
            && IntStream.range(0, before.size())
                .filter(i -> i != place && !before.get(i).code().equals(after.get(i).code()))
                .allMatch(i ->
                    Stream.of(before.get(i), after.get(i))
                        .allMatch(other ->
                            !other.mayTakeTheValuesOf(site)
                                || (captureAlike(site, now) && !captureAlike(site, other)))));
  }

  private static boolean captureAlike(LambdaSite one, LambdaSite other) {
    return Set.copyOf(one.captures()).equals(Set.copyOf(other.captures()));
  }

  private static List<LambdaSite> beside(LambdaSite site, List<LambdaSite> sites) {
    return sites.stream().filter(site::standsWith).toList();
  }

  private static List<LambdaSite> withCode(LambdaSite site, List<LambdaSite> sites) {
    return sites.stream().filter(it -> it.code().equals(site.code())).toList();
  }

  private static boolean isWithin(List<LambdaSite> some, List<LambdaSite> all) {
    return some.stream().allMatch(it -> withCode(it, some).size() <= withCode(it, all).size());
  }
}
