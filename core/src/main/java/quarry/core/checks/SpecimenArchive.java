package quarry.core.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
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

  boolean has(Job job) {
    return !rows.isEmpty() && rows.containsKey(job.scope());
  }

  List<Case> of(Job job) {
    return has(job) ? loaded.computeIfAbsent(job.scope(), this::load) : List.of();
  }

  Stream<Case> loaded() {
    return loaded.values().stream().flatMap(List::stream);
  }

  /** Keeps the first of each convict, and of each outbreak. */
  void add(Case next, UnaryOperator<Specimen> shorten) {
    List<Case> known = of(next.job());
    List<Case> alike = known.stream().filter(it -> it.outbreak() == next.outbreak()).toList();
    if (alike.size() < (next.isOutbreak() ? 1 : JobSpecimens.MAX_LIES)
        && alike.stream().noneMatch(it -> it.convict().equals(next.convict()))) {
      Case shortened = next.with(shorten.apply(next.specimen()));
      store(next.job().scope(), Stream.concat(known.stream(), Stream.of(shortened)).toList());
    }
  }

  /** The job's facts may have been written until now. */
  void renew(Job job) {
    if (has(job)) {
      store(job.scope(), of(job));
    }
  }

  private void store(Hash scope, List<Case> cases) {
    StoredSpecimens stored =
        StoredSpecimens.newBuilder()
            .setSeenMs(env.clock().wallMs())
            .addAllSpecimens(cases.stream().map(Case::specimen).toList())
            .build();
    loaded.put(scope, cases);
    rows.put(scope, new Row(stored.getSeenMs(), stored.getSerializedSize()));
    write(scope, stored.toByteString());
    while (rows.values().stream().mapToLong(Row::bytes).sum() > MAX_BYTES) {
      remove(
          Collections.min(rows.entrySet(), Comparator.comparingLong(it -> it.getValue().seenMs()))
              .getKey());
    }
    sweeps.keepGoing();
  }

  private void sweep() {
    Charter.Body charter = env.trust().inForce();
    long oldestMs = env.clock().wallMs() - charter.getShunMs() - charter.getRetentionMs();
    rows.entrySet().stream()
        .filter(it -> it.getValue().seenMs() < oldestMs)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::remove);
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
