package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Rope;
import quarry.model.TopJoins;
import quarry.model.Values;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Stock;
import quarry.wire.Stretch;

/** The parts of a job's top join that certified facts give a value. It only names large values. */
public final class FinishedParts {
  private final List<Stretch> found = new ArrayList<>();
  private final List<Stock> stock = new ArrayList<>();
  private int total = -1;

  FinishedParts() {}

  /** How many parts the join has; null if the job has no top join, or none is certified yet. */
  public @Nullable Integer total() {
    return total < 0 ? null : total;
  }

  /** Those with an index from {@code from} up to {@code to}, in order and each once. */
  public List<Stretch> between(int from, int to) {
    found.sort(Comparator.comparingInt(Stretch::getFirst).thenComparingInt(it -> -it.getCount()));
    List<Stretch> stretches = new ArrayList<>();
    int next = from;
    for (Stretch stretch : found) {
      int first = Math.max(next, stretch.getFirst());
      int end = Math.min(to, stretch.getFirst() + stretch.getCount());
      if (first < end) {
        stretches.add(
            stretch.toBuilder()
                .setSkipped(first - stretch.getFirst())
                .setFirst(first)
                .setCount(end - first)
                .build());
        next = end;
      }
    }
    return stretches;
  }

  /** The peers that are said to have a payload. */
  public List<ByteString> holdersOf(Payload payload) {
    long name = Hash.from(payload.getHash()).a();
    return stock.stream()
        .filter(it -> it.getPayloadsList().contains(name))
        .map(Stock::getPeer)
        .filter(peer -> peer.size() == Hash.BYTES)
        .distinct()
        .toList();
  }

  void noteTotal(int parts) {
    total = Math.max(total, parts);
  }

  void noteStock(List<Stock> more) {
    stock.addAll(more);
  }

  /** Takes the outcome of a range that begins at that index, and gives how many values it has. */
  int addRange(int first, Outcome outcome) {
    Rope list =
        Rope.parse(
            outcome.hasValue() ? outcome.getValue() : outcome.getFailure().getValuesBefore());
    boolean isSettled = TopJoins.isSettled(list);
    if (!isSettled && !TopJoins.isMarked(list)) {
      return -1;
    }
    add(first, Values.countOf(list), (isSettled ? list : Values.elementsOf(list)).wire());
    return Values.countOf(list);
  }

  void add(int first, int count, ByteString values) {
    found.add(Stretch.newBuilder().setFirst(first).setCount(count).setValues(values).build());
  }
}
