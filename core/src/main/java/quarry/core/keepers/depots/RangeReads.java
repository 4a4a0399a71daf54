package quarry.core.keepers.depots;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.keepers.gateway.InputRanges;
import quarry.core.payloads.Payloads;
import quarry.model.PayloadHash;
import quarry.wire.DepotMessage;
import quarry.wire.InputRange;

/**
 * Gets short ranges by a route. Whenever that fails, the caller fetches the whole chunk. A checker
 * asks a depot too, and not its host, whose bytes would mostly cross a relay's line twice.
 */
final class RangeReads {
  private static final int MAX_ASKED = 3;

  /** So a depot passes on eight reads of a chunk at most, and then fetches it. */
  private static final long PASSED_ON_BYTES = PayloadHash.CHUNK_BYTES / 8;

  private final Errands errands;
  private final Pace pace = new Pace();

  RangeReads(Errands errands) {
    this.errands = errands;
  }

  Payloads.Hold fetch(
      Route route, InputRange range, List<PeerId> readers, Consumer<ByteString> done) {
    return fetch(route, range, readers, InputRanges.OVERHEAD_BYTES, done);
  }

  /** For a depot, which has to spare the messages of those above it. */
  Payloads.Hold passOn(Route route, InputRange range, Consumer<ByteString> done) {
    return fetch(route, range, List.of(), PASSED_ON_BYTES, done);
  }

  private Payloads.Hold fetch(
      Route route,
      InputRange range,
      List<PeerId> readers,
      long overheadBytes,
      Consumer<ByteString> done) {
    InputRanges.Onward onward =
        wanted -> {
          Read read = new Read(route, wanted);
          read.start();
          return read;
        };
    var sources =
        route.isToKeepers()
            ? new InputRanges.Sources(
                readers, errands.keepers.likely(route.job()), null, route.row())
            : new InputRanges.Sources(List.of(), List.of(), onward, route.row());
    return errands.keepers.ranges.fetch(route.job(), range, sources, overheadBytes, done);
  }

  private final class Read extends Errand {
    private final InputRanges.Wanted wanted;

    Read(Route route, InputRanges.Wanted wanted) {
      super(RangeReads.this.errands, route, List.of(), 0);
      this.wanted = wanted;
    }

    @Override
    List<PeerId> depots() {
      return errands.rows.depotsFor(route, wanted.range().getChunk());
    }

    @Override
    void describe(DepotMessage.Ask.Builder ask) {
      ask.setRange(wanted.range()).setAhead(wanted.aheadBytes());
    }

    @Override
    void answered(PeerId from, DepotMessage answer) {
      if (!answer.hasRange()) {
        // It is past its ration, or wants to waste this peer's traffic.
        errands.doubts.add(from);
        giveUp();
      } else if (wanted.take(answer.getRange())) {
        servedBy(from, pace);
      } else {
        errands.doubts.add(from);
        refusedBy(from);
      }
    }

    @Override
    boolean isOverAfter(int asked) {
      return asked >= MAX_ASKED;
    }

    @Override
    void askKeepers() {
      long begunMs = errands.context.nowMs();
      wanted.ask(
          errands.keepers.likely(route.job()), isServed -> errands.turn.ended(isServed, begunMs));
    }

    @Override
    void giveUp() {
      wanted.ask(List.of(), _ -> {});
    }
  }
}
