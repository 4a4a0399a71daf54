package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import quarry.model.Cuts;
import quarry.wire.Lead;
import quarry.wire.StepOrder;
import quarry.wire.Task;

/** Makes the checks that a liar might ask for, from honest ones. */
final class Forger {
  /** More than the encoding has, so that it need not know what each means. */
  private static final int TAGS = 48;

  private static final int NUMBERS = 80;
  private static final int SHORT_BYTES = 20;
  private static final int[] DEPTHS = {0, 0, 1, 2, 99_990, 99_999, 100_000, 100_001, -1};

  private final List<StepOrder> honest;
  private final Random random;

  Forger(List<StepOrder> honest, Random random) {
    this.honest = honest;
    this.random = random;
  }

  /**
   * Orders that are likely to be well formed: each task at the root's depth, and with each mark
   * that any honest task has, such as a label or a constant, before its record or as its last part.
   */
  List<StepOrder> plausible(int most) {
    Set<ByteString> marks = new LinkedHashSet<>();
    honest.forEach(order -> addMarks(order.getTask().getBody(), marks));
    List<Byte> tags = marks.stream().map(mark -> mark.byteAt(0)).distinct().toList();
    Set<ByteString> kindsSeen = new HashSet<>();
    Set<Task> tasks = new LinkedHashSet<>();
    for (StepOrder order : honest) {
      Task task = order.getTask();
      ByteString body = task.getBody();
      tasks.add(task.toBuilder().setDepth(0).build());
      for (ByteString mark : marks) {
        tasks.add(
            task.toBuilder()
                .setBody(body.substring(0, 1).concat(mark).concat(body.substring(1)))
                .build());
        tasks.add(endingIn(task, mark));
      }
      // Honest tasks name only some of the constants.
      if (body.size() < SHORT_BYTES && kindsSeen.add(body.substring(0, Math.min(4, body.size())))) {
        for (byte tag : tags) {
          IntStream.range(0, NUMBERS).forEach(n -> tasks.add(endingIn(task, mark(tag, n, 5))));
        }
      }
    }
    honest.forEach(order -> tasks.remove(order.getTask()));
    List<Task> shuffled = new ArrayList<>(tasks);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .limit(most)
        .map(task -> TestHost.order(task).setMaxFuel(1L << 40).build())
        .toList();
  }

  private static Task endingIn(Task task, ByteString mark) {
    ByteString body = task.getBody();
    return task.toBuilder().setBody(body.substring(0, body.size() - 1).concat(mark)).build();
  }

  private static ByteString mark(int tag, int number, int bytes) {
    return ByteString.copyFrom(ByteBuffer.allocate(bytes).put((byte) tag).putInt(number).array());
  }

  /** A byte that a small number follows, with that number or another, and with the next one. */
  private static void addMarks(ByteString body, Set<ByteString> marks) {
    for (int at = 0; at + 5 <= body.size(); at++) {
      ByteBuffer in = body.substring(at).asReadOnlyByteBuffer();
      byte tag = in.get();
      int number = in.getInt();
      if (tag > 0 && tag < TAGS && number >>> 8 == 0) {
        marks.add(body.substring(at, at + 5));
        marks.add(mark(tag, 77, 9));
      }
    }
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
          order.addLeads(
              lead.toBuilder().setRank(-1e9).setProof(spoil(lead.getProof(), any().getCut())));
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
      default ->
          head.concat(ByteString.copyFrom(new byte[] {(byte) random.nextInt(TAGS)}))
              .concat(from(bytes, at + 1));
    };
  }

  /** A tag with one or two small numbers, as a constant, a reference or a label has. */
  private ByteString tagged() {
    return mark(random.nextInt(TAGS), random.nextInt(16), random.nextBoolean() ? 5 : 9);
  }

  private static ByteString from(ByteString bytes, int at) {
    return bytes.substring(Math.min(at, bytes.size()));
  }

  private StepOrder any() {
    return honest.get(random.nextInt(honest.size()));
  }
}
