package quarry.core.keepers;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Disk;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.wire.KeptValue;
import quarry.wire.Motion;
import quarry.wire.Payload;

/**
 * Keeps the payloads of jobs' values, which a record only names. To everyone else they are a cache.
 * Here they are synced, and held again after a restart, for as long as the record is kept.
 */
final class Vault {
  private static final String TABLE = "keeper_values_1";

  /** What a value comes for, and how much of the room its researcher's others may fill by then. */
  enum Purpose {
    ENDING(4),
    COPY(6);

    private final int eighths;

    Purpose(int eighths) {
      this.eighths = eighths;
    }
  }

  /** While a job runs, this may be several outcomes' payloads, since any could be decided. */
  private record Kept(OwnerId owner, Set<Payload> payloads, Payloads.Hold hold) {}

  private final Context context;
  private final Store store;
  private final Map<Hash, Kept> kept = new HashMap<>();
  private final Map<OwnerId, Long> bytesByOwner = new HashMap<>();
  private final Set<Deposit> deposits = new HashSet<>();
  private long bytes;

  Vault(Context context, Store store) {
    this.context = context;
    this.store = store;
  }

  static List<Payload> payloadsOf(Motion motion) {
    return motion.getOutcome().getOutcome().getPayloadsList();
  }

  static long bytesOf(Collection<Payload> payloads) {
    return payloads.stream().mapToLong(Payload::getSize).sum();
  }

  /** After the store has loaded. */
  void start() {
    for (ByteString key : context.env().disk().keys(TABLE)) {
      KeptValue row = Store.read(context.env(), TABLE, key, KeptValue.parser());
      Entry entry = store.find(Hash.from(key));
      if (row == null || entry == null) {
        write(Hash.from(key), List.of(), _ -> {});
      } else {
        hold(entry.id, entry.owner, row.getPayloadsList());
      }
    }
  }

  /** Values share their room with running jobs' data: one researcher gets half, and all 3/4. */
  boolean isCrowded(int times) {
    long shareBytes = eighths(Purpose.ENDING.eighths);
    return bytesByOwner.values().stream().mapToLong(held -> Math.min(held, shareBytes)).sum()
        > eighths(5 + times);
  }

  /**
   * Whether a new job's data would fit, but not beside the values. The database minds only its own
   * size. Data that is too large even so is left to that, as it may be there already.
   */
  boolean keepsOut(long blobBytes) {
    long freeBytes = context.env().disk().freeBytes();
    return blobBytes > Math.max(0, freeBytes - bytes) && blobBytes <= freeBytes;
  }

  boolean exceedsShare(OwnerId researcher, int times) {
    return bytesFor(researcher) > eighths(Purpose.ENDING.eighths * times);
  }

  /** Whether the job could end here with a value of that size. */
  boolean hasRoom(Job job, long valueBytes) {
    return isWithinShare(job, Purpose.ENDING, 0) && valueBytes <= freeBytesFor(job);
  }

  /** Whether it could if the other job's value were let go. */
  boolean hasRoomWithout(Job other, Job job, long valueBytes) {
    long freedBytes = keptBytes(other.id());
    return isWithinShare(job, Purpose.ENDING, other.owner().equals(job.owner()) ? freedBytes : 0)
        && valueBytes <= freeBytesFor(job) + freedBytes;
  }

  private long freeBytesFor(Job job) {
    return roomBytes() - bytes + keptBytes(job.id()) - incomingBytes(job, _ -> true);
  }

  /** Whether it keeps any part of a value of the job. */
  boolean keeps(Hash id) {
    return kept.containsKey(id);
  }

  List<Hash> jobs() {
    return kept.keySet().stream().sorted().toList();
  }

  List<Payload> keptFor(Hash id) {
    Kept held = kept.get(id);
    return held == null ? List.of() : List.copyOf(held.payloads());
  }

  /** Whether these would outlast a power cut. */
  boolean has(Hash id, List<Payload> payloads) {
    Kept held = kept.get(id);
    return payloads.isEmpty()
        || (held != null
            && held.payloads().containsAll(payloads)
            && context.payloads().missingBytes(payloads) == 0);
  }

  /** Whether a file that was kept for the job has gone, or was damaged. */
  boolean hasLost(Hash id) {
    return !has(id, keptFor(id));
  }

  /** Fetches and keeps them. The callback runs once, and at once if there is nothing to try. */
  void put(
      Job job,
      List<Payload> payloads,
      Purpose purpose,
      List<PeerId> sources,
      Consumer<Boolean> done) {
    if (has(job.id(), payloads)) {
      done.accept(true);
    } else if (keeps(job.id()) || isWithinShare(job, purpose, 0)) {
      deposits.add(new Deposit(job, payloads, sources, done));
    } else {
      context.env().monitor().count("keepers_values_not_stored", 1);
      done.accept(false);
    }
  }

  /** Lets go of what the job's record does not need: all, if that is gone. */
  void tidy(Hash id) {
    Entry entry = store.find(id);
    Kept held = kept.get(id);
    if (held == null || (entry != null && !(entry.hasEnded() && entry.durable))) {
      return;
    }
    List<Payload> needed =
        entry == null ? List.of() : payloadsOf(store.record(entry).getEnd().getMotion());
    if (!held.payloads().equals(new HashSet<>(needed))) {
      hold(id, held.owner(), needed);
      write(id, needed, _ -> {});
    }
  }

  /** Lets go of a running job's value, on which no vote of this keeper may rest. */
  void release(Hash id) {
    hold(id, Objects.requireNonNull(kept.get(id)).owner(), List.of());
    write(id, List.of(), _ -> {});
  }

  /** The last value may pass the share, so that any value that fits the room can be kept. */
  private boolean isWithinShare(Job job, Purpose purpose, long freedBytes) {
    return bytesFor(job.owner()) - keptBytes(job.id()) + incomingBytes(job, job.owner()::equals)
        <= eighths(purpose.eighths) + freedBytes;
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
    return context.env().payloadDisk().roomBytes();
  }

  private long eighths(int count) {
    return roomBytes() / 8 * count;
  }

  private void hold(Hash id, OwnerId owner, List<Payload> payloads) {
    Kept before;
    if (payloads.isEmpty()) {
      before = kept.remove(id);
    } else {
      Kept now =
          new Kept(owner, new LinkedHashSet<>(payloads), context.payloads().hold(id, payloads));
      before = kept.put(id, now);
      account(now, 1);
    }
    if (before != null) {
      account(before, -1);
      before.hold().release();
    }
  }

  private void account(Kept held, int times) {
    long change = times * bytesOf(held.payloads());
    bytes += change;
    bytesByOwner.merge(held.owner(), change, (a, b) -> a + b == 0 ? null : a + b);
    context.env().monitor().gauge("keepers_value_bytes", bytes);
  }

  private void write(Hash id, List<Payload> payloads, Consumer<Boolean> done) {
    ByteString row =
        payloads.isEmpty()
            ? null
            : KeptValue.newBuilder().addAllPayloads(payloads).build().toByteString();
    context.env().disk().write(List.of(new Disk.Change(TABLE, id.bytes(), row)), done);
  }

  /** One value on its way in: fetched, then synced, then written down. */
  private final class Deposit {
    private final Job job;
    private final List<Payload> payloads;
    private final Consumer<Boolean> done;
    private final Payloads.Hold hold;

    Deposit(Job job, List<Payload> payloads, List<PeerId> sources, Consumer<Boolean> done) {
      this.job = job;
      this.payloads = payloads;
      this.done = done;
      hold = context.payloads().fetch(job.id(), payloads, sources, this::fetched);
    }

    private void fetched(Payloads.Fetched fetched) {
      if (fetched.missing().isEmpty()) {
        context.env().payloadDisk().syncNow(payloads, this::synced);
      } else {
        end(false);
      }
    }

    private void synced(boolean synced) {
      if (!synced || has(job.id(), payloads)) {
        end(synced);
        return;
      }
      Kept before = kept.get(job.id());
      List<Payload> all =
          Stream.concat(
                  before == null ? Stream.empty() : before.payloads().stream(), payloads.stream())
              .distinct()
              .toList();
      write(
          job.id(),
          all,
          written -> {
            if (written && !Objects.equals(kept.get(job.id()), before)) {
              // Another change has overtaken this row.
              synced(true);
            } else {
              if (written) {
                hold(job.id(), job.owner(), all);
                tidy(job.id());
              }
              end(written);
            }
          });
    }

    private void end(boolean stored) {
      deposits.remove(this);
      hold.release();
      if (!stored) {
        // Code and inputs that nobody uses take from the same disk.
        context.blobs().dropIdle();
        context.env().monitor().count("keepers_values_not_stored", 1);
      }
      done.accept(stored);
    }
  }
}
