package quarry.core.keepers.depots;

import quarry.core.identity.Identity;
import quarry.core.keepers.gateway.InputRanges;
import quarry.core.kernel.Clock;
import quarry.core.payloads.PayloadStore;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.wire.DepotMessage;
import quarry.wire.DepotMessage.Word;
import quarry.wire.Payload;

/** Serves a job's inputs to those who ask, and first fetches what it lacks from the row above. */
final class Depot {
  /** Such as a page of the index. It goes with the answer. */
  static final int SMALL_CHUNK_BYTES = 16 << 10;

  private static final long PROMISE_AFTER_MS = Errand.PATIENCE_MS / 2;

  private final Errands errands;
  private final PayloadStore payloads;
  private final InputRanges ranges;
  private final RangeReads rangeReads;
  private final ChunkReads chunkReads;
  private final FillRation ration;

  Depot(Errands errands, RangeReads rangeReads, ChunkReads chunkReads, FillRation ration) {
    this.errands = errands;
    this.rangeReads = rangeReads;
    this.chunkReads = chunkReads;
    this.ration = ration;
    payloads = errands.context.payloads();
    ranges = errands.keepers.ranges;
  }

  void serve(Identity asker, long call, DepotMessage.Ask ask) {
    new Order(asker, call, ask).begin();
  }

  private final class Order {
    private final Identity asker;
    private final long call;
    private final DepotMessage.Ask ask;
    private final Payload chunk;
    private Payloads.Hold hold = () -> {};
    private Clock.Timer promise = () -> {};

    Order(Identity asker, long call, DepotMessage.Ask ask) {
      this.asker = asker;
      this.call = call;
      this.ask = ask;
      chunk = ask.hasRange() ? ask.getRange().getChunk() : ask.getChunk();
      Malformed.unless(PayloadHash.isSound(chunk), "no such chunk");
      Malformed.unless(!ask.hasRange() || InputRanges.isServable(ask.getRange()), "no such range");
    }

    void begin() {
      boolean isForDepot = !ask.getJobId().isEmpty();
      if (isForDepot && !ration.hasTraffic(chunk.getSize())) {
        say(Word.LACKING);
      } else if (isHere() || !isForDepot) {
        answer();
      } else if (ration.open(asker.owner(), Hash.from(ask.getJobId()), bytes())) {
        fill(errands.rows.above(new Route(Hash.from(ask.getJobId()), ask.getRow())));
      } else {
        errands.context.env().monitor().count(Depots.REFUSED, 1);
        say(Word.LACKING);
      }
    }

    private long bytes() {
      return ask.hasRange() ? ask.getRange().getSize() : chunk.getSize();
    }

    private boolean isHere() {
      return ask.hasRange() ? ranges.has(ask.getRange()) : payloads.isHere(chunk);
    }

    private void fill(Route above) {
      promise = errands.context.env().clock().after(PROMISE_AFTER_MS, () -> say(Word.COMING));
      Runnable fetchChunk = () -> hold = chunkReads.fill(above, chunk, _ -> filled(above));
      if (ask.hasRange()) {
        hold =
            rangeReads.passOn(
                above,
                ask.getRange(),
                bytes -> {
                  if (bytes.isEmpty()) {
                    fetchChunk.run();
                  } else {
                    filled(above);
                  }
                });
      } else {
        fetchChunk.run();
      }
    }

    private void filled(Route above) {
      promise.cancel();
      ration.close(asker.owner(), above.job(), bytes(), isHere());
      answer();
      hold.release();
    }

    private void answer() {
      if (!isHere()) {
        say(Word.LACKING);
      } else if (ask.hasRange()) {
        ranges.serve(
            asker,
            ask.getRange(),
            ask.getAhead(),
            range -> {
              if (!range.getData().isEmpty()) {
                send(DepotMessage.newBuilder().setRange(range));
              } else {
                say(payloads.isHere(chunk) ? Word.HERE : Word.LACKING);
              }
            });
      } else if (chunk.getSize() <= SMALL_CHUNK_BYTES && ranges.affords(asker.owner())) {
        payloads.read(
            chunk,
            bytes ->
                send(
                    bytes == null
                        ? DepotMessage.newBuilder().setWord(Word.LACKING)
                        : DepotMessage.newBuilder().setSmallChunk(bytes)));
      } else {
        say(Word.HERE);
      }
    }

    private void say(Word word) {
      send(DepotMessage.newBuilder().setWord(word));
    }

    private void send(DepotMessage.Builder answer) {
      errands.send(asker.peer(), answer.setCall(call));
    }
  }
}
