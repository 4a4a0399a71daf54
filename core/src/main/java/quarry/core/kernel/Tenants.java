package quarry.core.kernel;

import java.util.List;
import quarry.core.identity.OwnerId;

/**
 * The researchers who have a worker on this machine. Two never share one, so a step of anyone else
 * first starts a process.
 */
public interface Tenants {
  /** Of workers that cost nothing to start or to keep. */
  Tenants FREE = () -> 0;

  /** About how much of a core's time it takes to start a worker and warm it up. */
  long startMs();

  /** The one whose worker was used longest ago is first. */
  default List<OwnerId> all() {
    return List.of();
  }

  default boolean has(OwnerId researcher) {
    return all().contains(researcher);
  }

  /** Whether the researcher has a worker that cannot run a step yet. */
  default boolean isStarting(OwnerId researcher) {
    return false;
  }

  /** Ends the researcher's worker, unless it has a step. */
  default void dismiss(OwnerId researcher) {}

  /** A core is idle, so a worker may be started now for whoever comes next. */
  default void startSpare() {}
}
