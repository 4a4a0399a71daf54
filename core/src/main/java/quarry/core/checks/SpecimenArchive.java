package quarry.core.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.checks.Specimens.Case;
import quarry.core.job.Job;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Charter;
import quarry.wire.Specimen;
import quarry.wire.StoredSpecimens;

/**
 * The specimens that this peer has seen, on its disk by scope. Homes keep a job's facts, false ones
 * too, for long after a shunning has ended, and a later job may resume from them.
 */
final class SpecimenArchive {
  private static final String TABLE = "specimens_1";

  /** Some thousands of the usual size. The oldest give way. */
  private static final long MAX_BYTES = 32 << 20;

  private static final int MAX_LOADED = 256;
  private static final long SWEEP_MS = 3_600_000;

  private record Row(long seenMs, int bytes) {}

  private final Env env;
  private final Function<Specimen, Case> verifier;
  private final Map<Hash, Row> rows = new LinkedHashMap<>(0);
  private final Lru<Hash, List<Case>> loaded = new Lru<>(MAX_LOADED);

  /** The scope of each job of which this peer is a keeper. Their rows stay. */
  private final List<Hash> pinned = new ArrayList<>(0);

  private final Repeater sweeps;

  SpecimenArchive(Env env, Function<Specimen, Case> verifier) {
    this.env = env;
    this.verifier = verifier;
    sweeps = new Repeater(env.clock(), () -> SWEEP_MS, () -> !rows.isEmpty(), this::sweep);
    for (ByteString key : env.disk().keys(TABLE)) {
      Hash scope = Hash.from(key);
      StoredSpecimens stored = read(scope);
      rows.put(scope, new Row(stored.getSeenMs(), stored.getSerializedSize()));
    }
    sweeps.keepGoing();
  }

  List<Case> of(Job job) {
    return !rows.isEmpty() && rows.containsKey(job.scope())
        ? loaded.computeIfAbsent(job.scope(), this::load)
        : List.of();
  }

  /** Those of the jobs that have lately had news, or been asked about. */
  List<Case> loaded() {
    return loaded.values().stream().flatMap(List::stream).toList();
  }

  void pin(Job job) {
    pinned.add(job.scope());
  }

  /** The job's facts may have been written until now. */
  void unpin(Job job) {
    pinned.remove(job.scope());
    if (rows.containsKey(job.scope())) {
      put(job, of(job));
    }
  }

  void put(Job job, List<Case> cases) {
    StoredSpecimens stored =
        StoredSpecimens.newBuilder()
            .setSeenMs(env.clock().wallMs())
            .addAllSpecimens(cases.stream().map(Case::specimen).toList())
            .build();
    loaded.put(job.scope(), List.copyOf(cases));
    rows.remove(job.scope());
    rows.put(job.scope(), new Row(stored.getSeenMs(), stored.getSerializedSize()));
    write(job.scope(), stored.toByteString());
    long excess = rows.values().stream().mapToLong(Row::bytes).sum() - MAX_BYTES;
    for (var oldest = unpinned().iterator(); excess > 0 && oldest.hasNext(); ) {
      Map.Entry<Hash, Row> row = oldest.next();
      excess -= row.getValue().bytes();
      remove(row.getKey());
    }
    sweeps.keepGoing();
  }

  /** The oldest first. */
  private Stream<Map.Entry<Hash, Row>> unpinned() {
    return List.copyOf(rows.entrySet()).stream()
        .filter(it -> !pinned.contains(it.getKey()))
        .sorted(Comparator.comparingLong(it -> it.getValue().seenMs()));
  }

  private void sweep() {
    Charter.Body charter = env.trust().inForce();
    long oldestMs = env.clock().wallMs() - charter.getShunMs() - charter.getRetentionMs();
    unpinned()
        .takeWhile(it -> it.getValue().seenMs() < oldestMs)
        .forEach(it -> remove(it.getKey()));
  }

  private void remove(Hash scope) {
    rows.remove(scope);
    loaded.remove(scope);
    write(scope, null);
  }

  /** Every peer has a copy, and one keeper's is enough, so a failed write is not made again. */
  private void write(Hash scope, @Nullable ByteString row) {
    env.disk().write(List.of(new Disk.Change(TABLE, scope.bytes(), row)), _ -> {});
  }

  private List<Case> load(Hash scope) {
    try {
      return read(scope).getSpecimensList().stream().map(verifier).toList();
    } catch (Malformed damaged) {
      return List.of();
    }
  }

  private StoredSpecimens read(Hash scope) {
    ByteString row = env.disk().get(TABLE, scope.bytes());
    try {
      return Incoming.parse(StoredSpecimens.parser(), row == null ? ByteString.EMPTY : row);
    } catch (InvalidProtocolBufferException damaged) {
      return StoredSpecimens.getDefaultInstance();
    }
  }
}
