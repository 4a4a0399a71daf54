package quarry.core.keepers.storage;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.payloads.Payloads;
import quarry.core.payloads.Pins;
import quarry.model.Hash;
import quarry.wire.Payload;

/**
 * Pins the payloads of jobs' values, which a record only names, for as long as the record is kept.
 * It shares their room among researchers.
 */
public final class ValuePins {
  private static final String TABLE = "keeper_values_1";

  /** What a value comes for. */
  public enum Purpose {
    ENDING,
    COPY
  }

  private record Kept(OwnerId owner, long bytes) {}

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;

  /** While a job runs, its pin may have several outcomes' payloads, since any could be decided. */
  private final Pins pins;

  private final Map<Hash, Kept> kept = new HashMap<>();
  private final Map<OwnerId, Long> bytesByOwner = new HashMap<>();
  private final Set<Deposit> deposits = new HashSet<>();
  private long bytes;

  public ValuePins(KeeperContext keeperContext, RecordStore recordStore) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    pins = keeperContext.payloads().valuePins(TABLE);
  }

  public static long bytesOf(Collection<Payload> payloads) {
    return payloads.stream().mapToLong(Payload::getSize).sum();
  }

  /** After the store has loaded. */
  public void start() {
    for (Hash id : pins.jobs()) {
      Entry entry = recordStore.find(id);
      if (entry == null) {
        pins.release(id);
      } else {
        recount(id, entry.owner);
      }
    }
  }

  /** Values share their room with running jobs' data: one researcher gets half, and all 3/4. */
  boolean isCrowded(int times) {
    long shareBytes = shareBytes(Purpose.ENDING);
    return bytesByOwner.values().stream().mapToLong(held -> Math.min(held, shareBytes)).sum()
        > eighths(5 + times);
  }

  /**
   * Whether a new job's data would fit, but not beside the values. Files mind only their own size.
   * Data that is too large even so is left to that, as it may be there already.
   */
  boolean keepsOut(long blobBytes) {
    long freeBytes =
        keeperContext.payloads().limitBytes() - keeperContext.payloads().heldFileBytes();
    return blobBytes > Math.max(0, freeBytes - bytes) && blobBytes <= freeBytes;
  }

  boolean exceedsShare(OwnerId researcher, int times) {
    return bytesFor(researcher) > shareBytes(Purpose.ENDING) * times;
  }

  /** Whether the job could end here with a value of that size. */
  public boolean hasRoom(Job job, long valueBytes) {
    return isWithinShare(job, Purpose.ENDING, 0) && valueBytes <= freeBytesFor(job);
  }

  /** Whether it could if the other job's value were let go. */
  public boolean hasRoomWithout(Job other, Job job, long valueBytes) {
    long freedBytes = keptBytes(other.id());
    return isWithinShare(job, Purpose.ENDING, other.owner().equals(job.owner()) ? freedBytes : 0)
        && valueBytes <= freeBytesFor(job) + freedBytes;
  }

  private long freeBytesFor(Job job) {
    return roomBytes() - bytes + keptBytes(job.id()) - incomingBytes(job, _ -> true);
  }

  /** Of all the values that it keeps. */
  long bytes() {
    return bytes;
  }

  /** Whether it keeps any part of a value of the job. */
  public boolean keeps(Hash id) {
    return kept.containsKey(id);
  }

  public List<Payload> keptFor(Hash id) {
    return pins.of(id);
  }

  /** Whether these would outlast a power cut. */
  public boolean has(Hash id, List<Payload> payloads) {
    return pins.covers(id, payloads);
  }

  /** Whether a file that was kept for the job has gone, or was damaged. */
  public boolean hasLost(Hash id) {
    return keeps(id) && !pins.isWhole(id);
  }

  /** Fetches and keeps them. The callback runs once, and at once if there is nothing to try. */
  public void put(
      Job job,
      List<Payload> payloads,
      Purpose purpose,
      List<PeerId> sources,
      Consumer<Boolean> done) {
    if (has(job.id(), payloads)) {
      done.accept(true);
    } else if (keeps(job.id()) || isWithinShare(job, purpose, 0)) {
      deposits.add(new Deposit(job, payloads, purpose, sources, done));
    } else {
      keeperContext.env().monitor().count("keepers_values_not_stored", 1);
      done.accept(false);
    }
  }

  /** Lets go of what the job's record does not need: all, if that is gone. */
  public void tidy(Hash id) {
    Entry entry = recordStore.find(id);
    Kept held = kept.get(id);
    if (held == null || (entry != null && !(entry.hasEnded() && entry.durable))) {
      return;
    }
    List<Payload> needed =
        entry == null
            ? List.of()
            : Chain.payloadsOf(recordStore.record(entry).getEnd().getMotion());
    if (!new HashSet<>(pins.of(id)).equals(new HashSet<>(needed))) {
      pins.retain(id, needed);
      recount(id, held.owner());
    }
  }

  /** Lets go of a running job's value, on which no vote of this keeper may rest. */
  public void release(Hash id) {
    pins.release(id);
    recount(id, Objects.requireNonNull(kept.get(id)).owner());
  }

  /** The last value may pass the share, so that any value that fits the room can be kept. */
  private boolean isWithinShare(Job job, Purpose purpose, long freedBytes) {
    return bytesFor(job.owner()) - keptBytes(job.id()) + incomingBytes(job, job.owner()::equals)
        <= shareBytes(purpose) + freedBytes;
  }

  /**
   * How much a researcher's other values may fill when one comes. A copy's job has passed that test
   * already, and the files that have come since must not make it fail now.
   */
  private long shareBytes(Purpose purpose) {
    return switch (purpose) {
      case ENDING -> eighths(4);
      case COPY -> keeperContext.env().payloadDisk().roomBytes() / 8 * 6;
    };
  }

  /** Of the values on their way in for other jobs. */
  private long incomingBytes(Job job, Predicate<OwnerId> whose) {
    return bytesOf(
        deposits.stream()
            .filter(it ->
                !it.job.id().equals(job.id()) && !keeps(it.job.id()) && whose.test(it.job.owner()))
            .flatMap(it -> it.payloads.stream())
            .distinct()
            .toList());
  }

  private long keptBytes(Hash id) {
    return bytesOf(keptFor(id));
  }

  private long bytesFor(OwnerId researcher) {
    return bytesByOwner.getOrDefault(researcher, 0L);
  }

  private long roomBytes() {
    return Math.max(
        0,
        keeperContext.env().payloadDisk().roomBytes() - keeperContext.payloads().heldFileBytes());
  }

  private long eighths(int count) {
    return roomBytes() / 8 * count;
  }

  /** After a change to the job's pin. */
  private void recount(Hash id, OwnerId owner) {
    Kept before = kept.remove(id);
    if (before != null) {
      account(before, -1);
    }
    if (pins.has(id)) {
      Kept now = new Kept(owner, keptBytes(id));
      kept.put(id, now);
      account(now, 1);
    }
  }

  private void account(Kept held, int times) {
    long change = times * held.bytes();
    bytes += change;
    bytesByOwner.merge(held.owner(), change, (a, b) -> a + b == 0 ? null : a + b);
    keeperContext.env().monitor().gauge("keepers_value_bytes", bytes);
  }

  /** One value on its way in: fetched, then pinned. */
  private final class Deposit {
    private final Job job;
    private final List<Payload> payloads;
    private final Consumer<Boolean> done;
    private final Payloads.Hold hold;

    Deposit(
        Job job,
        List<Payload> payloads,
        Purpose purpose,
        List<PeerId> sources,
        Consumer<Boolean> done) {
      this.job = job;
      this.payloads = payloads;
      this.done = done;
      hold =
          purpose == Purpose.COPY
              ? keeperContext.payloads().fetchResult(job.id(), payloads, sources, this::fetched)
              : keeperContext.payloads().fetch(job.id(), payloads, sources, this::fetched);
    }

    private void fetched(Payloads.Fetched fetched) {
      if (fetched.missing().isEmpty()) {
        pins.add(job.id(), payloads, this::pinned);
      } else {
        end(false);
      }
    }

    private void pinned(boolean pinned) {
      recount(job.id(), job.owner());
      tidy(job.id());
      end(pinned);
    }

    private void end(boolean stored) {
      deposits.remove(this);
      hold.release();
      if (!stored) {
        keeperContext.env().monitor().count("keepers_values_not_stored", 1);
      }
      done.accept(stored);
    }
  }
}
