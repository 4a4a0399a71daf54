package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Lru;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Fact;
import quarry.wire.HomeMessage;
import quarry.wire.Snapshot;

/**
 * This peer as a home: a bounded, expiring cache of other hosts' snapshots, which it never reads.
 */
final class Homes {
  private static final long KEEP_MS = 20 * 60_000;

  /** Longer than a living holder takes to store its snapshot again, since anyone can read it. */
  private static final long READ_KEEP_MS = 35_000;

  private static final long SWEEP_MS = 10_000;
  private static final long MAX_BYTES = 32 << 20;
  private static final long MAX_BYTES_PER_OWNER = 8 << 20;
  private static final int MAX_READERS = 256;

  /** What a stored snapshot costs beside its own bytes. */
  private static final int OVERHEAD_BYTES = 256;

  private record Key(Hash taskId, Hash subjectId, PeerId writer) {}

  private static final class Stored {
    final OwnerId owner;
    final ByteString snapshot;
    final ByteString jobId;
    final int successors;
    final long ageMs;
    long untilMs;
    boolean read;

    Stored(OwnerId owner, HomeMessage.Deposit deposit, long nowMs) {
      this.owner = owner;
      snapshot = deposit.getSnapshot();
      jobId = deposit.getJobId();
      successors = deposit.getSuccessors();
      ageMs = Math.clamp(deposit.getAgeMs(), 0, KEEP_MS);
      untilMs = nowMs + KEEP_MS;
    }

    int bytes() {
      return snapshot.size() + jobId.size() + OVERHEAD_BYTES;
    }

    /** A reader that then stores nothing has been replaced by the time the age has doubled. */
    ByteString read(long nowMs) {
      read = true;
      untilMs = Math.min(untilMs, nowMs + READ_KEEP_MS + ageMs);
      return snapshot;
    }
  }

  private record Reader(PeerId peer, long sinceMs) {}

  private final Host host;

  /** Oldest first. */
  private final LinkedHashMap<Key, Stored> stored = new LinkedHashMap<>();

  private final Map<Hash, Set<Key>> byTask = new HashMap<>();
  private final Map<OwnerId, Long> bytesByOwner = new HashMap<>();
  private final Lru<Hash, Reader> readers = new Lru<>(MAX_READERS);
  private long bytes;
  private boolean sweeping;

  Homes(Host host) {
    this.host = host;
  }

  void deposit(Identity from, HomeMessage.Deposit deposit) {
    Key key =
        new Key(Hash.from(deposit.getTaskId()), Hash.from(deposit.getSubjectId()), from.peer());
    boolean newHolder = key.taskId().equals(key.subjectId()) && !stored.containsKey(key);
    remove(key);
    Stored entry = new Stored(from.owner(), deposit, host.nowMs());
    if (deposit.hasEnding()) {
      end(from, key.taskId(), deposit);
    } else if (!entry.snapshot.isEmpty() && hasRoom(entry)) {
      store(key, entry);
      if (newHolder) {
        dropSuperseded(key.taskId());
      }
    }
  }

  /** The outcome is kept in this peer's name, or a liar could erase it and so undo the task. */
  private void end(Identity from, Hash taskId, HomeMessage.Deposit deposit) {
    Fact fact = deposit.getEnding().getFact();
    Job job = Job.verify(deposit.getEnding().getSubmission(), host.env.trust().signatures());
    Malformed.unless(
        fact.hasOutcome() && fact.getTaskId().equals(taskId.bytes()), "a misfiled ending");
    Facts.requireCertified(job, fact, host.env.trust().signatures());
    Snapshot outcome = Snapshot.newBuilder().addEntries(Knowledge.entry(taskId, fact)).build();
    var kept = deposit.toBuilder().setJobId(job.id().bytes()).setSnapshot(outcome.toByteString());
    Stored entry = new Stored(from.owner(), kept.clearSuccessors().build(), host.nowMs());
    if (hasRoom(entry) && !host.provenance.isDiscredited(job, fact)) {
      // Anyone can sign a job that asks for fewer votes, so it speaks only for its own snapshots.
      keysOf(taskId).stream()
          .filter(key -> Objects.requireNonNull(stored.get(key)).jobId.equals(entry.jobId))
          .forEach(this::remove);
      entry.read(host.nowMs());
      store(new Key(taskId, job.id(), host.self()), entry);
    }
  }

  private boolean hasRoom(Stored entry) {
    return bytesByOwner.getOrDefault(entry.owner, 0L) + entry.bytes() <= MAX_BYTES_PER_OWNER;
  }

  private void store(Key key, Stored entry) {
    remove(key);
    stored.put(key, entry);
    byTask.computeIfAbsent(key.taskId(), _ -> new LinkedHashSet<>()).add(key);
    account(entry, 1);
    while (bytes > MAX_BYTES) {
      remove(stored.firstEntry().getKey());
    }
    sweepLater();
    Reader reader = readers.get(key.taskId());
    if (reader != null
        && !reader.peer().equals(key.writer())
        && host.nowMs() - reader.sinceMs() < Recovery.LATE_NEWS_MS) {
      answer(reader.peer(), key.taskId(), List.of(entry.read(host.nowMs())));
    }
  }

  private List<Key> keysOf(Hash taskId) {
    return List.copyOf(byTask.getOrDefault(taskId, Set.of()));
  }

  void lookup(Identity from, Hash taskId) {
    readers.put(taskId, new Reader(from.peer(), host.nowMs()));
    List<ByteString> snapshots = new ArrayList<>();
    for (Key key : keysOf(taskId)) {
      snapshots.add(Objects.requireNonNull(stored.get(key)).read(host.nowMs()));
    }
    answer(from.peer(), taskId, snapshots);
  }

  private void answer(PeerId to, Hash taskId, List<ByteString> snapshots) {
    var found = HomeMessage.Found.newBuilder().setTaskId(taskId.bytes()).addAllSnapshots(snapshots);
    host.send(to, HomeMessage.newBuilder().setFound(found));
  }

  /** Of f + 1 later holders, one is honest. It has read what went before, and kept it. */
  private void dropSuperseded(Hash taskId) {
    Set<OwnerId> successors = new HashSet<>();
    for (Key key : keysOf(taskId).reversed()) {
      Stored entry = Objects.requireNonNull(stored.get(key));
      if (entry.read && entry.successors > 0 && successors.size() >= entry.successors) {
        remove(key);
      } else if (key.subjectId().equals(taskId)) {
        successors.add(entry.owner);
      }
    }
  }

  private void sweepLater() {
    if (!sweeping && !stored.isEmpty()) {
      sweeping = true;
      host.env.clock().after(SWEEP_MS, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    long nowMs = host.nowMs();
    stored.entrySet().stream()
        .filter(each -> each.getValue().untilMs <= nowMs)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::remove);
    sweepLater();
  }

  private void remove(Key key) {
    Stored entry = stored.remove(key);
    if (entry != null) {
      account(entry, -1);
      Set<Key> keys = Objects.requireNonNull(byTask.get(key.taskId()));
      keys.remove(key);
      if (keys.isEmpty()) {
        byTask.remove(key.taskId());
      }
    }
  }

  private void account(Stored entry, int sign) {
    long change = (long) sign * entry.bytes();
    bytes += change;
    host.env.monitor().gauge("homes_bytes", bytes);
    bytesByOwner.merge(entry.owner, change, (old, add) -> old + add == 0 ? null : old + add);
  }
}
