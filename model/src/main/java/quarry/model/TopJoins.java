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
 *
 * <p>Its list, and that of each of its ranges, has a tag that no task can write. So a reader knows
 * from a certified value alone whether its elements are the job's parts.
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

  /** The value of an ALL or CONCAT of a top join. */
  public static Rope marked(Rope list) {
    return withHeader(Values.TOP_LIST_TAG, Values.countOf(list), Values.elementsOf(list));
  }

  public static boolean isMarked(Rope value) {
    return Values.hasHeader(value, Values.TOP_LIST_TAG);
  }

  /** The same list as one value, in which an object that several parts hold is written once. */
  public static Rope settled(int count, Rope value) {
    return withHeader(Values.SETTLED_TOP_LIST_TAG, count, value);
  }

  public static boolean isSettled(Rope value) {
    return Values.hasHeader(value, Values.SETTLED_TOP_LIST_TAG);
  }

  private static Rope withHeader(byte tag, int count, Rope rest) {
    return new Rope.Builder().add(Values.header(tag, count)).add(rest).build();
  }

  /**
   * The failure of an ALL or CONCAT of a top join.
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
        marked(gate == Vertex.Kind.CONCAT ? Values.concatOf(kept) : Values.listOf(kept)),
        parts.stream().mapToInt(it -> it).sum());
  }

  /** A waiting task's failure carries what it was given, if that is the top join's list. */
  public static Outcome failedAfter(Rope list, Outcome failed) {
    return isMarked(list) && list.size() <= MAX_CARRIED_BYTES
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
