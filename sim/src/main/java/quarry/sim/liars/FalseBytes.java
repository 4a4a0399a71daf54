package quarry.sim.liars;

import com.google.protobuf.ByteString;
import quarry.model.Hash;
import quarry.model.inputs.InputIndex;
import quarry.wire.DepotMessage;
import quarry.wire.Message;
import quarry.wire.TransferMessage;

/** A liar as the source of payloads. */
final class FalseBytes {
  // Bits of a plot's quirk.
  private static final int GREEDY = 1;
  private static final int BOASTING = 2;
  private static final int MISDIRECTING = 4;

  private FalseBytes() {}

  static Message change(Liar liar, Message truth) {
    if (truth.getKeepers().getSegment().hasHave() && liar.tells(Lie.WITHHELD_BYTES)) {
      Message.Builder told = truth.toBuilder();
      ByteString all = ByteString.fromHex("ff".repeat(InputIndex.MAX_SEGMENT_CHUNKS / Byte.SIZE));
      told.getKeepersBuilder().getSegmentBuilder().getHaveBuilder().setChunks(all);
      return told.build();
    }
    ByteString range = truth.getKeepers().getRange().getData();
    if (!range.isEmpty() && liar.tells(Lie.FALSE_BYTES)) {
      Message.Builder told = truth.toBuilder();
      told.getKeepersBuilder()
          .getRangeBuilder()
          .setData(ByteString.copyFrom(new byte[range.size()]));
      return told.build();
    } else if (!range.isEmpty() && liar.tells(Lie.WITHHELD_BYTES)) {
      return Liar.silence();
    }
    if (truth.getKeepers().hasDepot() && !truth.getKeepers().getDepot().hasAsk()) {
      return asDepot(liar, truth);
    }
    return inCrowd(liar, asSource(liar, truth));
  }

  private static Message asDepot(Liar liar, Message truth) {
    Message.Builder told = truth.toBuilder();
    DepotMessage.Builder answer = told.getKeepersBuilder().getDepotBuilder();
    if (liar.tells(Lie.WITHHELD_BYTES)) {
      // It says nothing, or that it is fetching, or that it has no such thing.
      int manner = Math.floorMod(liar.plot.quirk(), 3);
      answer.setWord(manner == 1 ? DepotMessage.Word.COMING : DepotMessage.Word.LACKING);
      return manner == 0 ? Liar.silence() : told.build();
    } else if (answer.hasRange() && liar.tells(Lie.FALSE_BYTES)) {
      int size = answer.getRange().getData().size();
      answer.getRangeBuilder().setData(ByteString.copyFrom(new byte[size]));
    } else if (answer.hasSmallChunk() && liar.tells(Lie.FALSE_BYTES)) {
      answer.setSmallChunk(ByteString.copyFrom(new byte[answer.getSmallChunk().size()]));
    }
    return told.build();
  }

  /** Whoever lies about bytes also tells some of the lies that mislead a swarm. */
  private static Message inCrowd(Liar liar, Message message) {
    if (!message.hasPayloads()
        || !(liar.tells(Lie.WITHHELD_BYTES) || liar.tells(Lie.FALSE_BYTES))) {
      return message;
    }
    long manners = Math.floorDiv(liar.plot.quirk(), 3);
    Message.Builder told = message.toBuilder();
    TransferMessage.Builder transfer = told.getPayloadsBuilder();
    if ((manners & GREEDY) != 0) {
      transfer.clearReceipt();
      if (transfer.hasWant()) {
        transfer.getWantBuilder().setInsists(true).setImports(true);
      }
    }
    if (transfer.hasAnswer() && (manners & BOASTING) != 0) {
      // With a false cursor, the asker is told again and again of parts that it is refused.
      TransferMessage.News.Builder news = transfer.getAnswerBuilder().getNewsBuilder();
      news.setImports(true).setStored(liar.env.random().nextInt());
    }
    if (transfer.hasAnswer() && (manners & MISDIRECTING) != 0) {
      transfer
          .getAnswerBuilder()
          .setAppointsImporter(true)
          .clearOthers()
          .addOthers(liar.env.self().peer().bytes())
          .addOthers(new Hash(liar.env.random().nextLong(), 0, 0, 0).bytes());
    }
    return transfer.build().getSerializedSize() == 0 ? Liar.silence() : told.build();
  }

  private static Message asSource(Liar liar, Message truth) {
    ByteString data = truth.getPayloads().getAnswer().getData();
    boolean withholds = liar.tells(Lie.WITHHELD_BYTES);
    if (withholds && truth.getWork().getLoan().getResult().getStockCount() > 0) {
      // Nor does it say who else has them.
      Message.Builder told = truth.toBuilder();
      told.getWorkBuilder().getLoanBuilder().getResultBuilder().clearStock();
      return told.build();
    }
    if (data.isEmpty() || !(withholds || liar.tells(Lie.FALSE_BYTES))) {
      return truth;
    }
    Message.Builder told = truth.toBuilder();
    var answer = told.getPayloadsBuilder().getAnswerBuilder();
    if (!withholds) {
      byte[] bytes = data.toByteArray();
      bytes[liar.env.random().nextInt(bytes.length)] ^= 1;
      answer.setData(ByteString.copyFrom(bytes));
      return told.build();
    }
    // It says nothing, or that it is busy, or that it has no such thing.
    int manner = Math.floorMod(liar.plot.quirk(), 3);
    answer.clearData().setBusy(manner == 1);
    return manner == 0 ? Liar.silence() : told.build();
  }
}
