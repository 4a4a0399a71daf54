package quarry.runtime.job;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Task;

/**
 * The outcomes of tasks whose step was cut inside a shared task, as it is at every search or
 * checked task. No table holds those, so a {@link Walk} merges equal ones, as a peer does. The
 * least used are forgotten.
 */
final class Recall {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final int ENTRY_BYTES = 400;

  private final Map<Task, Outcome> outcomes = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  @Nullable Outcome of(Task task) {
    return outcomes.isEmpty() ? null : outcomes.get(task);
  }

  void keep(Task task, Outcome outcome) {
    bytes += outcomes.putIfAbsent(task, outcome) == null ? weight(task, outcome) : 0;
    for (var eldest = outcomes.entrySet().iterator(); bytes > MAX_BYTES; eldest.remove()) {
      Map.Entry<Task, Outcome> entry = eldest.next();
      bytes -= weight(entry.getKey(), entry.getValue());
    }
  }

  Stream<Payload> payloads() {
    return outcomes.values().stream().flatMap(outcome -> outcome.getPayloadsList().stream());
  }

  private static long weight(Task task, Outcome outcome) {
    long named = outcome.getPayloadsList().stream().mapToLong(Payload::getSize).sum();
    return ENTRY_BYTES + named + task.getSerializedSize() + outcome.getSerializedSize();
  }
}
