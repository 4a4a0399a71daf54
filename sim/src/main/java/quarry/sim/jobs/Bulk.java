package quarry.sim.jobs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import quarry.model.Values;
import quarry.sim.world.Mix;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * The payloads of a {@link Shape#BULKY} job. The root makes one that every other task captures, and
 * each number in a value stands for one more. In {@link Shape#SEGMENTS} and {@link
 * Shape#BULKY_ROUNDS}, each link or round makes one that the next captures.
 */
final class Bulk {
  private static final int CAPTURE_BYTES = 600_000;
  private static final int STATE_BYTES = 80_000;
  private static final int SMALL_BYTES = 20_000;
  private static final int LARGE_BYTES = 1_000_000;
  private static final int VALUES_PER_LARGE = 64;
  private static final int NUMBER_BYTES = 1 + Long.BYTES;
  private static final int LIST_HEADER_BYTES = Values.list(List.of()).size();

  private Bulk() {}

  static List<Payload> capturedBy(Node node) {
    if (hasState(node)) {
      return List.of(state(node).payload());
    }
    return isBulky(node) && node.depth() > 0 ? List.of(capture(node).payload()) : List.of();
  }

  /** An outcome in the node's job, with the payloads that its value names. */
  static Outcome named(Node node, Outcome outcome) {
    return isBulky(node)
        ? outcome.toBuilder()
            .addAllPayloads(contents(node, outcome).map(Content::payload).distinct().toList())
            .build()
        : outcome;
  }

  /** What the report names, but for what its task was given. */
  static List<Content> made(Task task, StepReport report) {
    Node node = Node.of(task);
    if (node == null) {
      return List.of();
    } else if (!isBulky(node)) {
      return report.getGraph().getVerticesList().stream()
          .filter(vertex -> vertex.getTask().getPayloadsCount() > 0)
          .map(vertex -> state(Objects.requireNonNull(Node.of(vertex.getTask()))))
          .filter(content -> !task.getPayloadsList().contains(content.payload()))
          .distinct()
          .toList();
    }
    Stream<Content> values =
        Stream.concat(
                Stream.of(report.getOutcome()),
                report.getGraph().getVerticesList().stream().map(Vertex::getOutcome))
            .flatMap(outcome -> contents(node, outcome));
    return Stream.concat(values, report.hasGraph() ? Stream.of(capture(node)) : Stream.of())
        .filter(content -> !task.getPayloadsList().contains(content.payload()))
        .toList();
  }

  private static boolean isBulky(Node node) {
    return node.spec().shape() == Shape.BULKY;
  }

  private static boolean hasState(Node node) {
    return switch (node.spec().shape()) {
      case SEGMENTS -> node.op() == Node.Op.LINK && node.a() > 0;
      case BULKY_ROUNDS -> node.depth() > 0;
      default -> false;
    };
  }

  private static Content state(Node node) {
    return Content.synthetic(node.b(), STATE_BYTES);
  }

  private static Content capture(Node node) {
    return Content.synthetic(node.spec().salt(), CAPTURE_BYTES);
  }

  /** The value is a number, or a list of numbers. */
  private static Stream<Content> contents(Node node, Outcome outcome) {
    ByteString value = outcome.getValue();
    List<Content> contents = new ArrayList<>();
    int first = value.size() == NUMBER_BYTES ? 0 : LIST_HEADER_BYTES;
    for (int at = first; at + NUMBER_BYTES <= value.size(); at += NUMBER_BYTES) {
      long seed = Mix.of(0, value.substring(at, at + NUMBER_BYTES));
      boolean isLarge = node.spec().depth() == 1 || seed % VALUES_PER_LARGE == 0;
      contents.add(Content.synthetic(seed, isLarge ? LARGE_BYTES : SMALL_BYTES));
    }
    return contents.stream();
  }
}
