package quarry.sim.liars;

import com.google.protobuf.ByteString;
import quarry.model.inputs.InputIndex;
import quarry.wire.Message;

/** A liar as the source of payloads. */
final class FalseBytes {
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
