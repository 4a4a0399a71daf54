package quarry.core.keepers.depots;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.payloads.PayloadStore;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.DepotMessage;
import quarry.wire.Payload;

/** Gets whole chunks by a route: each once, however many wait for it, and a few at a time. */
final class ChunkReads {
  /** Of one route. That fills a line, and a row's readers together queue only seconds' worth. */
  private static final int WINDOW = 16;

  private final Errands errands;
  private final PayloadStore payloads;
  private final Pace pace = new Pace();
  private final Map<Route, Lane> lanes = new HashMap<>();

  ChunkReads(Errands errands) {
    this.errands = errands;
    payloads = errands.context.payloads();
  }

  /** As {@link Payloads#fetchFiles}. */
  Payloads.Hold fetch(
      Route route, List<Payload> chunks, List<PeerId> readers, Consumer<Payloads.Fetched> done) {
    return route.isToKeepers()
        ? errands.keepers.fetch(route.job(), chunks, readers, done)
        : new Call(route, chunks, readers, done);
  }

  /** For a depot. */
  Payloads.Hold fill(Route route, Payload chunk, Consumer<Payloads.Fetched> done) {
    return route.isToKeepers()
        ? errands.keepers.fetch(route.job(), crowdOf(route, chunk), List.of(chunk), List.of(), done)
        : new Call(route, List.of(chunk), List.of(), done);
  }

  /**
   * Those who want one chunk by one route serve each other. The job's own crowd has its keepers in
   * it, to whom readers would be sent on, and behind whose copies a depot would wait.
   */
  private static Hash crowdOf(Route route, Payload chunk) {
    return Hasher.of("crowd 1").add(route.job()).add(route.row()).add(chunk.getHash()).hash();
  }

  /** The reads of one route. */
  private static final class Lane {
    final Map<Payload, Read> reads = new HashMap<>();
    final SequencedSet<Read> queued = new LinkedHashSet<>();

    void fillWindow() {
      while (!queued.isEmpty() && reads.size() - queued.size() < WINDOW) {
        queued.removeFirst().start();
      }
    }
  }

  private final class Call implements Payloads.Hold {
    private final List<Payload> lacking;
    private final Payloads.Hold hold;
    private final Consumer<Payloads.Fetched> done;
    private final SequencedSet<Read> awaited = new LinkedHashSet<>();
    private Clock.Timer report = () -> {};

    Call(Route route, List<Payload> chunks, List<PeerId> readers, Consumer<Payloads.Fetched> done) {
      this.done = done;
      hold = payloads.holdFiles(route.job(), chunks);
      lacking = chunks.stream().distinct().filter(it -> !payloads.isHere(it)).toList();
      for (Payload chunk : lacking) {
        Lane lane = lanes.computeIfAbsent(route, _ -> new Lane());
        Read read = lane.reads.computeIfAbsent(chunk, _ -> new Read(lane, route, chunk, readers));
        // A step waits for a single chunk, and only reads ahead by several.
        if (chunks.size() == 1 && lane.queued.contains(read)) {
          lane.queued.addFirst(read);
        }
        read.calls.add(this);
        awaited.add(read);
        lane.fillWindow();
      }
      reportIfOver();
    }

    void reportIfOver() {
      if (awaited.isEmpty()) {
        report = errands.context.env().clock().after(0, this::report);
      }
    }

    private void report() {
      List<Payload> missing = lacking.stream().filter(it -> !payloads.isHere(it)).toList();
      long bytes = lacking.stream().filter(payloads::isHere).mapToLong(Payload::getSize).sum();
      done.accept(new Payloads.Fetched(missing, bytes));
    }

    @Override
    public void release() {
      report.cancel();
      // The queued ones first, or each would be started as the last is dropped.
      while (!awaited.isEmpty()) {
        Read read = awaited.removeLast();
        read.calls.remove(this);
        if (read.calls.isEmpty()) {
          read.end();
        }
      }
      hold.release();
    }
  }

  private final class Read extends Errand {
    final List<Call> calls = new ArrayList<>(1);

    private final Lane lane;
    private final Payload chunk;

    /** Those who have said that they have it. */
    private final List<PeerId> holders = new ArrayList<>(1);

    private Payloads.Hold transfer = () -> {};
    private boolean isTransferring;
    private boolean isGivenUp;
    private boolean isOver;

    Read(Lane lane, Route route, Payload chunk, List<PeerId> readers) {
      super(ChunkReads.this.errands, route, readers, chunk.getSize());
      this.lane = lane;
      this.chunk = chunk;
      lane.queued.add(this);
    }

    @Override
    List<PeerId> depots() {
      return errands.rows.depotsFor(route, chunk);
    }

    @Override
    void describe(DepotMessage.Ask.Builder ask) {
      ask.setChunk(chunk);
    }

    @Override
    void answered(PeerId from, DepotMessage answer) {
      if (holders.contains(from)) {
        return;
      }
      holders.add(from);
      awaitBytesOf(from);
      if (answer.hasSmallChunk() && chunk.getSize() <= Depot.SMALL_CHUNK_BYTES) {
        payloads.put(
            route.job(), chunk, answer.getSmallChunk(), it -> came(from, it == Written.FULL));
      } else {
        isTransferring = true;
        replaceTransfer(
            payloads.fetchFiles(
                route.job(),
                crowdOf(route, chunk),
                List.of(chunk),
                List.of(from),
                _ -> {
                  isTransferring = false;
                  came(from, false);
                }));
      }
    }

    private void came(PeerId from, boolean isFull) {
      if (isOver) {
        return;
      } else if (payloads.isHere(chunk)) {
        servedBy(from, pace);
        end();
      } else if (isFull || isGivenUp || payloads.lackedRoomFor(List.of(chunk))) {
        end();
      } else {
        errands.doubts.add(from);
        refusedBy(from);
      }
    }

    @Override
    void askKeepers() {
      long begunMs = errands.context.nowMs();
      replaceTransfer(
          errands.keepers.fetch(
              route.job(),
              List.of(chunk),
              List.of(),
              got -> {
                errands.turn.ended(got.missing().isEmpty(), begunMs);
                if (got.missing().isEmpty()) {
                  servedBy(null, pace);
                }
                end();
              }));
    }

    /** A transfer tells slow from gone by itself. */
    @Override
    void giveUp() {
      isGivenUp = true;
      if (!isTransferring) {
        end();
      }
    }

    /** In this order, what is on its way is not asked for again. */
    private void replaceTransfer(Payloads.Hold next) {
      transfer.release();
      transfer = next;
    }

    void end() {
      isOver = true;
      stopAsking();
      transfer.release();
      lane.reads.remove(chunk);
      lane.queued.remove(this);
      if (lane.reads.isEmpty()) {
        lanes.remove(route);
      }
      lane.fillWindow();
      for (Call call : calls) {
        call.awaited.remove(this);
        call.reportIfOver();
      }
    }
  }
}
