package quarry.peer.update;

import java.util.List;
import java.util.Optional;
import quarry.core.operator.Edition;
import quarry.peer.keys.Version;

/** Whether the operator has withdrawn a release, or may have. */
final class Withdrawals {
  private Withdrawals() {}

  /** Whether the grid's latest word is neither that release nor a later one. */
  static boolean covers(Version running, Optional<Edition> latest) {
    return latest
        .flatMap(it -> Version.parse(it.body().getVersion()))
        .filter(it -> !running.isAfter(it))
        .isEmpty();
  }

  /**
   * A grid that was restored has forgotten any stop since its backup. So what was published before
   * this peer's restoration counts only once most others run it.
   *
   * @param others the releases that they announce, with their platforms
   */
  static boolean mayBeForgotten(Edition edition, long restoredMs, List<String> others) {
    String prefix = edition.body().getVersion() + "-";
    return edition.body().getPublishedMs() < restoredMs
        && 2 * others.stream().filter(it -> it.startsWith(prefix)).count() <= others.size();
  }
}
