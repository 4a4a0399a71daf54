package quarry.core.keepers.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.core.payloads.Pins;
import quarry.model.Hash;
import quarry.wire.Payload;

/**
 * Reads all that is pinned after a start and once a day, a job at a time. A result may go unread
 * for weeks, and its damaged copies must not count all that time.
 */
public final class Scrubber {
  private static final long ROUND_MS = 24 * 3_600_000;

  private final KeeperContext keeperContext;
  private final ValuePins valuePins;
  private final Consumer<Hash> damaged;
  private final Deque<Hash> due = new ArrayDeque<>(0);
  private final Set<Hash> unread = new HashSet<>();

  public Scrubber(KeeperContext keeperContext, ValuePins valuePins, Consumer<Hash> damaged) {
    this.keeperContext = keeperContext;
    this.valuePins = valuePins;
    this.damaged = damaged;
    keeperContext.blobs().onLoss(damaged);
  }

  /** After the vault has started. */
  public void start() {
    unread.addAll(jobs());
    round();
  }

  /** Whether the job's payloads are from before this start, and have yet to be read. */
  public boolean doubts(Hash id) {
    return unread.contains(id);
  }

  private void round() {
    due.addAll(jobs());
    readNext();
  }

  private void readNext() {
    Hash id = due.poll();
    if (id == null) {
      keeperContext.env().clock().after(ROUND_MS, this::round);
      return;
    }
    List<Payload> payloads = pins().flatMap(pins -> pins.of(id).stream()).toList();
    keeperContext.env().payloadDisk().check(payloads, () -> read(id));
  }

  private Stream<Pins> pins() {
    return keeperContext.payloads().allPins().stream();
  }

  private List<Hash> jobs() {
    return pins().flatMap(pins -> pins.jobs().stream()).distinct().toList();
  }

  private void read(Hash id) {
    unread.remove(id);
    if (valuePins.hasLost(id)) {
      keeperContext.env().monitor().guard(() -> damaged.accept(id));
    }
    readNext();
  }
}
