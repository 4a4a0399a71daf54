package quarry.core.payloads;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Env;
import quarry.core.kernel.Invariant;
import quarry.core.kernel.PayloadDisk;
import quarry.core.kernel.Repeater;
import quarry.model.Hash;
import quarry.wire.Payload;

/** Which payloads this peer remembers and keeps, and for how long. */
final class Cache implements PayloadDisk.Listener {
  /** Most payloads are spent sooner, and never cost a sync. */
  private static final long SYNC_AFTER_MS = 5000;

  private static final long SYNC_EVERY_MS = 1000;

  /** A job that has not been heard of for this long has probably ended. */
  private static final long QUIET_MS = 600_000;

  private static final long SWEEP_MS = 60_000;

  /** The payloads of quiet jobs may fill a quarter of the room, in case one is resumed. */
  private static final int QUIET_SHARE = 4;

  // These bound the memory for payloads that nothing holds.
  private static final int MAX_SPARE = 1 << 18;
  private static final int MAX_HEARD_OF = 1 << 15;

  /** What is needed may take so many times the room of the rest, where new values first land. */
  private static final int NEEDED_PER_SPARE = 7;

  /** A value that was dropped is missed within this long. */
  private static final long OVERFULL_MS = 300_000;

  private record Fresh(Entry entry, long dueMs) {}

  private final Env env;
  private final PayloadDisk disk;
  private final Consumer<Entry> onMade;
  private final Consumer<Payload> onLoss;
  private final Map<Payload, Entry> entries = new HashMap<>();
  private final Map<Hash, Interest> interests = new HashMap<>();

  // The entries that nothing holds, the least recently used first.
  private final SequencedSet<Entry> spare = new LinkedHashSet<>();
  private final SequencedSet<Entry> needed = new LinkedHashSet<>();
  private final SequencedSet<Entry> heardOf = new LinkedHashSet<>();

  private final Queue<Fresh> unsynced = new ArrayDeque<>();
  private long diskBytes;
  private long spareBytes;
  private long neededBytes;

  /** The whole sizes of what is held, and is here or on its way. */
  private long claimedBytes;

  /** The part of those that is jobs' code and inputs, and no result too. */
  private long claimedFileBytes;

  /** The part that is both, as a later job reads a result. */
  private long resultFileBytes;

  private long startedMs;
  private final Repeater sweeps;
  private final Repeater syncs;

  Cache(Env env, Consumer<Entry> onMade, Consumer<Payload> onLoss) {
    this.onMade = onMade;
    this.onLoss = onLoss;
    this.env = env;
    disk = env.payloadDisk();
    sweeps =
        new Repeater(
            env.clock(),
            () -> SWEEP_MS,
            () -> !entries.isEmpty() || !interests.isEmpty(),
            this::sweep);
    syncs = new Repeater(env.clock(), this::untilNextSyncMs, () -> !unsynced.isEmpty(), this::sync);
    env.monitor().watchInvariants(this::checkInvariants, entries::size);
  }

  void start() {
    startedMs = env.clock().nowMs();
    List<PayloadDisk.Found> all = new ArrayList<>(disk.start(this));
    all.sort(Comparator.comparingLong(PayloadDisk.Found::writtenMs));
    for (PayloadDisk.Found found : all) {
      Entry entry = entry(found.payload());
      setHere(entry);
      entry.usedMs -= Math.max(0, env.clock().wallMs() - found.writtenMs());
    }
    // Not before the keepers have taken up their holds.
    env.clock().after(0, this::trim);
  }

  @Nullable Entry find(Payload payload) {
    return entries.get(payload);
  }

  Interest interestOf(Hash job) {
    Interest interest = interests.computeIfAbsent(job, _ -> new Interest());
    interest.heardMs = env.clock().nowMs();
    sweeps.keepGoing();
    return interest;
  }

  Entry named(Payload payload, Interest by) {
    Entry entry = entry(payload);
    entry.interest = by;
    touch(entry);
    while (heardOf.size() > MAX_HEARD_OF) {
      remove(heardOf.getFirst());
    }
    return entry;
  }

  void touch(Entry entry) {
    change(entry, () -> {});
  }

  /** Counts one more who needs it, or one less. */
  void need(Entry entry, int change) {
    if (entry.needs == 0 || entry.needs + change == 0) {
      change(entry, () -> entry.needs += change);
    } else {
      entry.needs += change;
    }
  }

  /** Makes a change to whether an entry is held, here or on its way, and keeps the books. */
  void change(Entry entry, Runnable change) {
    claim(entry, -1);
    spareBytes -= spare.remove(entry) ? entry.payload.getSize() : 0;
    neededBytes -= needed.remove(entry) ? entry.payload.getSize() : 0;
    heardOf.remove(entry);
    change.run();
    claim(entry, 1);
    entry.usedMs = env.clock().nowMs();
    if (entry.holds > 0) {
      return;
    } else if (entry.here && entry.needs > 0) {
      needed.add(entry);
      neededBytes += entry.payload.getSize();
    } else if (entry.here) {
      spare.add(entry);
      spareBytes += entry.payload.getSize();
    } else if (entry.needs == 0) {
      heardOf.add(entry);
    }
  }

  /**
   * Files outrank cached values, and may take all that held ones leave of the owner's limit. A
   * saved result fits after them if it would have fitted before them.
   */
  boolean hasRoomFor(Entry entry) {
    long bytes = claimedBytes + entry.payload.getSize();
    if (entry.isFile()) {
      return bytes <= limitBytes();
    }
    return bytes <= disk.roomBytes()
        || (entry.resultHolds > 0
            && bytes <= limitBytes()
            && bytes - claimedFileBytes <= disk.roomBytes());
  }

  long limitBytes() {
    return Math.min(env.disk().freeBytes(), disk.driveBytes());
  }

  long resultFileBytes() {
    return resultFileBytes;
  }

  long claimedFileBytes() {
    return claimedFileBytes;
  }

  /** Room is made as bytes come, so that a false name costs the cache nothing. */
  void grow(Entry entry, long bytes) {
    setDiskBytes(entry, Math.min(entry.payload.getSize(), entry.diskBytes + bytes));
    trim();
  }

  void arrived(Entry entry) {
    if (entry.here) {
      touch(entry);
      return;
    }
    setHere(entry);
    unsynced.add(new Fresh(entry, env.clock().nowMs() + SYNC_AFTER_MS));
    syncs.keepGoing();
  }

  /** Deletes its bytes, and remembers who else has them. */
  void discard(Entry entry) {
    if (entry.here) {
      disk.delete(entry.payload);
    } else {
      disk.abandon(entry.payload);
    }
    change(entry, () -> entry.here = false);
    setDiskBytes(entry, 0);
  }

  @Override
  public void made(Payload payload) {
    Entry entry = entry(payload);
    arrived(entry);
    onMade.accept(entry);
    // Its hold comes with the step's report.
    trimTo(disk.roomBytes(), entry);
  }

  @Override
  public void lost(Payload payload) {
    Entry entry = entries.get(payload);
    if (entry != null && entry.here) {
      env.monitor().event("payloads_damaged", Hash.from(payload.getHash()).toString());
      discard(entry);
      onLoss.accept(payload);
    }
  }

  @Override
  public void roomShrank() {
    trim();
  }

  @Override
  public void makeRoom(long bytes) {
    trimTo(diskBytes - bytes, null);
  }

  void evictSpareFiles() {
    spare.stream().filter(entry -> entry.wasFile).toList().forEach(this::discard);
  }

  void trim() {
    trimTo(disk.roomBytes(), null);
  }

  private void trimTo(long bytes, @Nullable Entry newest) {
    while (diskBytes > bytes || spare.size() > MAX_SPARE) {
      boolean hasSpare = !spare.isEmpty() && !spare.getFirst().equals(newest);
      boolean takesNeeded =
          spare.size() <= MAX_SPARE && (!hasSpare || neededBytes > NEEDED_PER_SPARE * spareBytes);
      Entry next = takesNeeded ? oldestOfLargestJob(newest) : null;
      if (next != null) {
        env.monitor().count("payloads_evicted_though_needed", 1);
        if (next.interest != null) {
          next.interest.overfullUntilMs = env.clock().nowMs() + OVERFULL_MS;
        }
      } else if (hasSpare) {
        next = spare.getFirst();
      } else {
        return;
      }
      env.monitor().count("payloads_evicted", 1);
      discard(next);
    }
  }

  /** Of what is needed, so that a job that overfills the cache loses only its own values. */
  private @Nullable Entry oldestOfLargestJob(@Nullable Entry except) {
    Map<@Nullable Interest, Long> bytes = new LinkedHashMap<>();
    needed.forEach(entry -> bytes.merge(entry.interest, entry.payload.getSize(), Long::sum));
    long most = bytes.values().stream().max(Long::compare).orElse(0L);
    return needed.stream()
        .filter(entry -> bytes.getOrDefault(entry.interest, 0L) == most && !entry.equals(except))
        .findFirst()
        .orElse(null);
  }

  private Entry entry(Payload payload) {
    Entry entry = entries.computeIfAbsent(payload, Entry::new);
    sweeps.keepGoing();
    return entry;
  }

  private void claim(Entry entry, int times) {
    if (entry.holds > 0 && (entry.here || entry.arrival != null)) {
      claimedBytes += times * entry.payload.getSize();
      if (entry.isFile() && entry.resultHolds > 0) {
        resultFileBytes += times * entry.payload.getSize();
      } else if (entry.isFile()) {
        claimedFileBytes += times * entry.payload.getSize();
      }
    }
  }

  private void setHere(Entry entry) {
    change(entry, () -> entry.here = true);
    setDiskBytes(entry, entry.payload.getSize());
  }

  private void setDiskBytes(Entry entry, long bytes) {
    diskBytes += bytes - entry.diskBytes;
    entry.diskBytes = bytes;
    env.monitor().gauge("payloads_disk_bytes", diskBytes);
  }

  private void remove(Entry entry) {
    if (entry.here) {
      discard(entry);
    }
    heardOf.remove(entry);
    entries.remove(entry.payload);
  }

  private long untilNextSyncMs() {
    return Math.max(SYNC_EVERY_MS, unsynced.element().dueMs - env.clock().nowMs());
  }

  private void sync() {
    while (!unsynced.isEmpty() && unsynced.element().dueMs <= env.clock().nowMs()) {
      Entry entry = unsynced.remove().entry;
      if (entry.here) {
        disk.sync(entry.payload);
      }
    }
  }

  private void sweep() {
    long nowMs = env.clock().nowMs();
    interests.values().removeIf(interest -> isQuiet(interest, nowMs));
    long retentionMs = env.trust().charter().getBody().getRetentionMs();
    long leftBytes = disk.roomBytes() / QUIET_SHARE;
    for (Entry entry : List.copyOf(spare.reversed())) {
      if (isQuiet(entry, nowMs)) {
        entry.interest = null;
        entry.holders.clear();
        entry.teller = null;
        if (entry.diskBytes > leftBytes || nowMs - entry.usedMs > retentionMs) {
          remove(entry);
        } else {
          leftBytes -= entry.diskBytes;
        }
      }
    }
    heardOf.stream().filter(entry -> isQuiet(entry, nowMs)).toList().forEach(this::remove);
  }

  private boolean isQuiet(Entry entry, long nowMs) {
    // Without a job it is from before a restart, or its step's report is on its way.
    return entry.interest == null
        ? nowMs - Math.max(startedMs, entry.usedMs) > QUIET_MS
        : isQuiet(entry.interest, nowMs) && nowMs - entry.usedMs > QUIET_MS;
  }

  private static boolean isQuiet(Interest interest, long nowMs) {
    return interest.holds == 0 && nowMs - interest.heardMs > QUIET_MS;
  }

  private void checkInvariants() {
    long onDisk = 0;
    long claimed = 0;
    for (Entry entry : entries.values()) {
      onDisk += entry.diskBytes;
      Invariant.holds(entry.holds >= 0 && entry.needs >= 0, "a hold or a need ends only once");
      if (entry.holds > 0) {
        claimed += entry.here || entry.arrival != null ? entry.payload.getSize() : 0;
        Invariant.holds(
            !spare.contains(entry) && !needed.contains(entry) && !heardOf.contains(entry),
            "a held payload cannot be evicted");
      }
    }
    Invariant.holds(onDisk == diskBytes && claimed == claimedBytes, "all bytes are counted");
  }
}
