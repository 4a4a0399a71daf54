package quarry.core.keepers;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;

/** Notices that a keeper's writes no longer return. Such a keeper can neither vote nor sign. */
final class WatchedDisk implements Disk {
  /** A large input may be ahead of a vote, but two losses may come half a minute apart. */
  private static final long HUNG_AFTER_MS = 15_000;

  private final Env env;
  private final SequencedSet<Long> unanswered = new LinkedHashSet<>();
  private long writes;

  /** Since when the oldest write has been the oldest. A refusal of a later one is no progress. */
  private long sinceMs;

  private boolean hasWarned;

  WatchedDisk(Env env) {
    this.env = env;
  }

  boolean isHung() {
    boolean isHung = !unanswered.isEmpty() && env.clock().nowMs() - sinceMs > HUNG_AFTER_MS;
    if (isHung && !hasWarned) {
      env.monitor().event("disk_writes_failed", "a write has not returned in 15 s");
    }
    hasWarned = isHung;
    return isHung;
  }

  private Consumer<Boolean> watching(Consumer<Boolean> done) {
    Long write = writes++;
    unanswered.add(write);
    noteIfOldest(write);
    return written -> {
      noteIfOldest(write);
      unanswered.remove(write);
      done.accept(written);
    };
  }

  private void noteIfOldest(Long write) {
    if (unanswered.getFirst().equals(write)) {
      sinceMs = env.clock().nowMs();
    }
  }

  @Override
  public void write(List<Change> changes, Consumer<Boolean> done) {
    env.disk().write(changes, watching(done));
  }

  @Override
  public void pledge(List<Change> changes, Consumer<Boolean> done) {
    env.disk().pledge(changes, watching(done));
  }

  @Override
  public void rehearse(List<Change> changes, Consumer<Boolean> done) {
    env.disk().rehearse(changes, watching(done));
  }

  @Override
  public @Nullable ByteString get(String table, ByteString key) {
    return env.disk().get(table, key);
  }

  @Override
  public List<ByteString> keys(String table) {
    return env.disk().keys(table);
  }

  @Override
  public boolean hasRoom() {
    return env.disk().hasRoom();
  }

  @Override
  public long freeBytes() {
    return env.disk().freeBytes();
  }

  @Override
  public long lineage() {
    return env.disk().lineage();
  }
}
