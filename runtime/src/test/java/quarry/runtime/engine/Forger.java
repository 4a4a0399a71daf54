package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import quarry.model.Cuts;
import quarry.wire.Lead;
import quarry.wire.StepOrder;
import quarry.wire.Task;

/** Makes the checks that a liar might ask for, from honest ones. */
final class Forger {
  /** More than the encoding has, so that it need not know what each means. */
  private static final int TAGS = 48;

  private static final int[] DEPTHS = {0, 0, 1, 2, 99_990, 99_999, 100_000, 100_001, -1};

  private final List<StepOrder> honest;
  private final Random random;

  Forger(List<StepOrder> honest, Random random) {
    this.honest = honest;
    this.random = random;
  }

  StepOrder next() {
    StepOrder.Builder order = any().toBuilder();
    do {
      change(order, order.getTaskBuilder());
    } while (random.nextInt(3) == 0);
    return order.build();
  }

  private void change(StepOrder.Builder order, Task.Builder task) {
    switch (random.nextInt(12)) {
      case 0, 1 -> task.setDepth(DEPTHS[random.nextInt(DEPTHS.length)]);
      case 2 -> order.setCut(spoil(order.getCut(), any().getCut()));
      case 3 -> order.setCut(random.nextBoolean() ? any().getCut() : Cuts.after(random.nextInt(9)));
      case 4 -> {
        order.setAdvice(spoil(order.getAdvice(), any().getAdvice()));
        for (Lead lead : any().getLeadsList()) {
          order.addLeads(lead.toBuilder().setRank(-1e9).setProof(spoil(lead.getProof(), any().getCut())));
        }
      }
      case 5 -> task.setInput(spoil(task.getInput(), any().getTask().getInput()));
      case 6 -> order.setMaxFuel(random.nextInt(1 << random.nextInt(24)));
      default -> task.setBody(spoil(task.getBody(), any().getTask().getBody()));
    }
  }

  private ByteString spoil(ByteString bytes, ByteString other) {
    int at = random.nextInt(bytes.size() + 1);
    ByteString head = bytes.substring(0, at);
    return switch (random.nextInt(5)) {
      case 0 -> head.concat(other.substring(random.nextInt(other.size() + 1)));
      case 1 -> head.concat(tagged()).concat(bytes.substring(at));
      case 2 -> head.concat(tagged()).concat(from(bytes, at + random.nextInt(40)));
      default -> head.concat(ByteString.copyFrom(new byte[] {(byte) random.nextInt(TAGS)})).concat(from(bytes, at + 1));
    };
  }

  /** A tag with one or two small numbers, as a constant, a reference or a label has. */
  private ByteString tagged() {
    ByteBuffer bytes = ByteBuffer.allocate(9).put((byte) random.nextInt(TAGS));
    bytes.putInt(random.nextInt(16)).putInt(0).flip();
    return ByteString.copyFrom(bytes, random.nextBoolean() ? 5 : 9);
  }

  private static ByteString from(ByteString bytes, int at) {
    return bytes.substring(Math.min(at, bytes.size()));
  }

  private StepOrder any() {
    return honest.get(random.nextInt(honest.size()));
  }
}
