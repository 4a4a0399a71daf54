package quarry.core.homes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.Payload;

/**
 * Has homes copy the states of the chains that this peer runs. A ledger only names those, and the
 * peers that made them may all go. See journal/checkpoints.md.
 */
public final class CheckpointWriter {
  /** Beside this peer's own, so that any two machines may go. */
  private static final int COPIES = 2;

  private static final int REMEMBERED = 1024;
  private static final long REMEMBERED_MS = 600_000;

  /**
   * A chain that has had less time, or less for each byte, is cheaper to run again than to copy.
   */
  private static final long LEAST_WORTH_MS = 1_000;

  private static final long WORTH_BYTES_PER_MS = 5_000;

  /** A home is sent no more than this, unless that would put too much of the chain at risk. */
  private static final long USUAL_BYTES_PER_MS = 100;

  private static final int AGE_PER_RISK = 8;

  /** A peer that goes waits so long for its last copies. Its system will not wait much longer. */
  private static final long LEAVING_MS = 10_000;

  private record Key(Hash head, PeerId home) {}

  private record Sent(Set<Payload> state, long atMs) {}

  private record Awaited(long serial, long sinceMs, Clock.Timer timer) {}

  private final Env env;
  private final Members members;
  private final Lru<Key, Sent> sent = new Lru<>(REMEMBERED);
  private final Map<Key, Awaited> awaited = new HashMap<>();
  private final List<Runnable> waiters = new ArrayList<>(0);
  private final Repeater sweeps;
  private long serial;

  public CheckpointWriter(Env env, Members members) {
    this.env = env;
    this.members = members;
    sweeps =
        new Repeater(
            env.clock(),
            () -> REMEMBERED_MS,
            () -> !sent.isEmpty(),
            () -> sent.values().removeIf(it -> env.clock().nowMs() - it.atMs() >= REMEMBERED_MS));
  }

  /**
   * Sends the checkpoint to those homes that are due one, and says whether there were any.
   *
   * @param reachedMs how long the chain took to come so far
   * @param isLast whether this peer is giving the chain up
   */
  public boolean offer(Job job, Hash head, Ledger checkpoint, long reachedMs, boolean isLast) {
    long bytes = bytesOf(checkpoint, Set.of());
    if (reachedMs < Math.max(LEAST_WORTH_MS, bytes / WORTH_BYTES_PER_MS)
        || checkpoint.getSerializedSize() > Home.MAX_LEDGER_BYTES) {
      return false;
    }
    List<Key> due =
        LedgerWriter.homes(members, job, head, 0).stream()
            .filter(home -> !home.equals(env.self().peer()))
            .limit(COPIES)
            .map(home -> new Key(head, home))
            .filter(key -> isDue(key, checkpoint, reachedMs, isLast))
            .toList();
    due.forEach(key -> send(job, key, checkpoint));
    return !due.isEmpty();
  }

  /** The home has the bytes, or will not get them. */
  public void answered(PeerId home, HomeMessage.Checkpoint answer) {
    Key key = new Key(Hash.from(answer.getTaskId()), home);
    Awaited copy = awaited.get(key);
    if (copy != null && copy.serial() == answer.getSerial()) {
      stopAwaiting(key);
    }
  }

  public void unreachable(PeerId peer) {
    for (Key key : awaited.keySet().stream().filter(it -> it.home().equals(peer)).toList()) {
      sent.remove(key);
      stopAwaiting(key);
    }
  }

  /** Calls back once no home is fetching from this peer, or they have had long enough. */
  public void whenCopied(Runnable done) {
    long latestMs = awaited.values().stream().mapToLong(Awaited::sinceMs).max().orElse(0);
    if (awaited.isEmpty()) {
      done.run();
      return;
    }
    waiters.add(done);
    env.clock().after(Math.max(0, latestMs + LEAVING_MS - env.clock().nowMs()), this::release);
  }

  private boolean isDue(Key key, Ledger checkpoint, long reachedMs, boolean isLast) {
    Sent before = sent.get(key);
    if (before == null) {
      return true;
    }
    long gapMs =
        Math.min(
            bytesOf(checkpoint, before.state()) / USUAL_BYTES_PER_MS, reachedMs / AGE_PER_RISK);
    return !before.state().containsAll(checkpoint.getStateList())
        && (isLast || (!awaited.containsKey(key) && env.clock().nowMs() - before.atMs() >= gapMs));
  }

  private void send(Job job, Key key, Ledger checkpoint) {
    long nowMs = env.clock().nowMs();
    serial++;
    Clock.Timer timer = env.clock().after(CheckpointFetcher.LIMIT_MS, () -> stopAwaiting(key));
    Awaited replaced = awaited.put(key, new Awaited(serial, nowMs, timer));
    if (replaced != null) {
      replaced.timer().cancel();
    }
    sent.put(key, new Sent(Set.copyOf(checkpoint.getStateList()), nowMs));
    sweeps.keepGoing();
    var message =
        HomeMessage.Checkpoint.newBuilder()
            .setTaskId(key.head().bytes())
            .setJobId(job.id().bytes())
            .setSerial(serial)
            .setLinks(checkpoint);
    WorkMessages.send(env, key.home(), HomeMessage.newBuilder().setCheckpoint(message));
  }

  private void stopAwaiting(Key key) {
    Awaited copy = awaited.remove(key);
    if (copy != null) {
      copy.timer().cancel();
    }
    if (awaited.isEmpty()) {
      release();
    }
  }

  private void release() {
    List<Runnable> due = List.copyOf(waiters);
    waiters.clear();
    due.forEach(Runnable::run);
  }

  /** What it takes to move, to a home that has those payloads. */
  private static long bytesOf(Ledger checkpoint, Set<Payload> known) {
    return checkpoint.getSerializedSize()
        + checkpoint.getStateList().stream()
            .filter(payload -> !known.contains(payload))
            .mapToLong(Payload::getSize)
            .sum();
  }
}
