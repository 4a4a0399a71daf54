package quarry.core.payloads;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Payload;
import quarry.wire.Pinned;

/**
 * Holds that outlive the process and a power cut, by job, in one table. Each addition is a row of
 * its own, under the job's ID and a number, so that additions may overlap and none rewrites a long
 * list.
 */
public final class Pins {
  private record Row(ByteString key, Payloads.Hold hold) {}

  private static final class Pin {
    final Set<Payload> payloads = new LinkedHashSet<>();
    final List<Row> rows = new ArrayList<>(1);

    /** Invariant: it has every one of the payloads that is not here. */
    final SequencedSet<Payload> perhapsMissing = new LinkedHashSet<>();
  }

  private final Env env;
  private final String table;
  private final BiFunction<Hash, List<Payload>, Payloads.Hold> hold;
  private final Predicate<Payload> isHere;
  private final Map<Hash, Pin> pins = new HashMap<>();
  private Consumer<Hash> onLoss = _ -> {};
  private long lastRow;

  Pins(
      Env env,
      String table,
      BiFunction<Hash, List<Payload>, Payloads.Hold> hold,
      Predicate<Payload> isHere) {
    this.env = env;
    this.table = table;
    this.hold = hold;
    this.isHere = isHere;
  }

  /** The listener hears of each job of which a pinned payload is found damaged or unreadable. */
  public void onLoss(Consumer<Hash> listener) {
    onLoss = listener;
  }

  /**
   * Syncs payloads that are here, and pins them beside what the job has. The callback runs once,
   * later. A release does not stop an addition that is under way.
   */
  public void add(Hash job, List<Payload> payloads, Consumer<Boolean> done) {
    Payloads.Hold meanwhile = hold.apply(job, payloads);
    Consumer<Boolean> end =
        pinned -> {
          meanwhile.release();
          done.accept(pinned && payloads.stream().allMatch(isHere));
        };
    env.payloadDisk()
        .syncNow(
            payloads,
            synced -> {
              if (!synced || (has(job) && covers(job, payloads))) {
                end.accept(synced);
              } else {
                writeRow(job, payloads, end);
              }
            });
  }

  /** Pins just these from now on, whether they are here or not. */
  public void retain(Hash job, List<Payload> payloads) {
    Pin before = pins.remove(job);
    List<Disk.Change> changes = new ArrayList<>();
    if (!payloads.isEmpty()) {
      changes.add(newRow(job, payloads));
      takeUp(changes.getFirst().key(), payloads);
    }
    if (before != null) {
      for (Row row : before.rows) {
        changes.add(new Disk.Change(table, row.key(), null));
        row.hold().release();
      }
    }
    if (!changes.isEmpty()) {
      // If this fails, the old rows come back at the next start, and their owner lets go again.
      env.disk().write(changes, _ -> {});
    }
  }

  public void release(Hash job) {
    retain(job, List.of());
  }

  public List<Hash> jobs() {
    return pins.keySet().stream().sorted().toList();
  }

  public boolean has(Hash job) {
    return pins.containsKey(job);
  }

  public List<Payload> of(Hash job) {
    Pin pin = pins.get(job);
    return pin == null ? List.of() : List.copyOf(pin.payloads);
  }

  /** Whether all of these are pinned for the job, and here. */
  public boolean covers(Hash job, List<Payload> payloads) {
    Pin pin = pins.get(job);
    return payloads.stream()
        .allMatch(one -> pin != null && pin.payloads.contains(one) && isHere.test(one));
  }

  /** Whether the job has a pin, and all of it is here. It takes constant time, on average. */
  public boolean isWhole(Hash job) {
    Pin pin = pins.get(job);
    if (pin == null) {
      return false;
    }
    while (!pin.perhapsMissing.isEmpty() && isHere.test(pin.perhapsMissing.getFirst())) {
      pin.perhapsMissing.removeFirst();
    }
    return pin.perhapsMissing.isEmpty();
  }

  void start() {
    for (ByteString key : env.disk().keys(table)) {
      // Earlier releases wrote one row, with no number.
      if (key.size() == Hash.BYTES + Long.BYTES) {
        lastRow = Math.max(lastRow, key.substring(Hash.BYTES).asReadOnlyByteBuffer().getLong());
      }
      try {
        ByteString row = requireNonNull(env.disk().get(table, key));
        takeUp(key, Incoming.parse(Pinned.parser(), row).getPayloadsList());
      } catch (InvalidProtocolBufferException | Malformed e) {
        env.monitor().event("keepers_damaged_rows", table + ": " + e.getMessage());
      }
    }
  }

  void lost(Payload payload) {
    for (Hash job : jobs()) {
      Pin pin = pins.get(job);
      if (pin != null && pin.payloads.contains(payload)) {
        pin.perhapsMissing.add(payload);
        onLoss.accept(job);
      }
    }
  }

  private void writeRow(Hash job, List<Payload> payloads, Consumer<Boolean> done) {
    Disk.Change row = newRow(job, payloads);
    env.disk()
        .write(
            List.of(row),
            written -> {
              if (written) {
                takeUp(row.key(), payloads);
              }
              done.accept(written);
            });
  }

  private Disk.Change newRow(Hash job, List<Payload> payloads) {
    ByteString number = ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, ++lastRow));
    ByteString row = Pinned.newBuilder().addAllPayloads(payloads).build().toByteString();
    return new Disk.Change(table, job.bytes().concat(number), row);
  }

  private void takeUp(ByteString key, List<Payload> payloads) {
    Hash job = Hash.from(key.substring(0, Math.min(key.size(), Hash.BYTES)));
    Pin pin = pins.computeIfAbsent(job, _ -> new Pin());
    pin.rows.add(new Row(key, hold.apply(job, payloads)));
    pin.payloads.addAll(payloads);
    payloads.stream().filter(isHere.negate()).forEach(pin.perhapsMissing::add);
  }
}
