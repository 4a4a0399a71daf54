package quarry.model;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.wire.Failure;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Vertex;

/**
 * A job's top join is the {@code all} that its root task returns. It fails with its leftmost
 * failure, so every part before that has a value, in any order of arrival. The failure carries
 * them.
 */
public final class TopJoins {
  /** A job's end waits until its keepers have these bytes. */
  private static final int MAX_CARRIED_BYTES = 16 << 20;

  private static final int MAX_READ_GRAPH_BYTES = 512 << 10;

  private TopJoins() {}

  /** Whether clients find finished parts through it. They cannot run a step to make it again. */
  public static boolean isForReaders(Graph graph) {
    return graph.getSerializedSize() <= MAX_READ_GRAPH_BYTES
        && graph.getVerticesList().stream().anyMatch(it -> it.getTopPartsCount() > 0);
  }

  /**
   * The outcome of an ALL or CONCAT of a top join.
   *
   * @param parts how many of the join's parts each input stands for
   * @param before the values of the inputs before the one that has failed
   */
  public static Outcome failed(
      Vertex.Kind gate, List<Integer> parts, List<Rope> before, Outcome failed) {
    List<Rope> inputs = new ArrayList<>(before);
    if (gate == Vertex.Kind.CONCAT) {
      inputs.add(Rope.parse(failed.getFailure().getValuesBefore()));
    }
    List<Rope> kept = new ArrayList<>();
    long bytes = 0;
    for (Rope input : inputs) {
      bytes += input.size();
      if (bytes > MAX_CARRIED_BYTES || (gate == Vertex.Kind.CONCAT && !Values.isList(input))) {
        break;
      }
      kept.add(input);
    }
    return carrying(
        failed,
        gate == Vertex.Kind.CONCAT ? Values.concatOf(kept) : Values.listOf(kept),
        parts.stream().mapToInt(it -> it).sum());
  }

  /** The failure of the task that waited for a top join, and was given that list. */
  public static Outcome failedAfter(Rope list, Outcome failed) {
    return Values.isList(list) && list.size() <= MAX_CARRIED_BYTES
        ? carrying(failed, list, Values.countOf(list))
        : failed;
  }

  private static Outcome carrying(Outcome failed, Rope list, int parts) {
    Failure failure = failed.getFailure();
    Set<Payload> payloads = new LinkedHashSet<>(failure.getTask().getPayloadsList());
    list.stored().forEach(piece -> payloads.add(piece.name()));
    return Outcome.newBuilder()
        .setFailure(failure.toBuilder().setValuesBefore(list.wire()).setTopParts(parts))
        .addAllPayloads(payloads)
        .build();
  }
}
