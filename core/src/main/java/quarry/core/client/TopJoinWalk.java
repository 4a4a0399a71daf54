package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Join;
import quarry.model.Malformed;
import quarry.wire.Fact;
import quarry.wire.Glance;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Vertex;

/**
 * Finds the finished parts of a job's top join, from its root task down through the ledgers of its
 * ranges. A part counts only if certified graphs lead from the root to its certified outcome, so
 * its index is as sure as its value. Liars can only hide parts.
 */
final class TopJoinWalk {
  private static final int AT_ONCE = 4;

  /** The root, or a range of the top join whose first part has that index. */
  private record Range(Hash taskId, int first) {}

  private final Job job;
  private final List<Identity> keepers;
  private final Signatures signatures;
  private final BiConsumer<Hash, Consumer<Answer<Glance.Seen>>> glance;
  private final Consumer<Answer<FinishedParts>> done;
  private final int from;
  private final int to;

  private final FinishedParts parts = new FinishedParts();
  private final Map<ByteString, List<Fact>> unverified = new HashMap<>();
  private final Set<Long> lent = new HashSet<>();
  private final Set<Range> reached = new HashSet<>();
  private final ArrayDeque<Range> toAsk = new ArrayDeque<>();
  private int asking;
  private boolean isOver;

  /** It need not find the parts before {@code from}, or from {@code to} on. */
  TopJoinWalk(
      Job job,
      List<Identity> keepers,
      int from,
      int to,
      Signatures signatures,
      BiConsumer<Hash, Consumer<Answer<Glance.Seen>>> glance,
      Consumer<Answer<FinishedParts>> done) {
    this.job = job;
    this.keepers = keepers;
    this.from = from;
    this.to = to;
    this.signatures = signatures;
    this.glance = glance;
    this.done = done;
  }

  /** Takes the job's certified outcome, if it has one. */
  void begin(@Nullable Outcome outcome) {
    if (outcome != null) {
      int values = parts.addRange(0, outcome);
      parts.noteTotal(values < 0 ? -1 : Math.max(values, outcome.getFailure().getTopParts()));
    }
    if (outcome == null || outcome.hasFailure()) {
      toAsk.add(new Range(job.rootId(), 0));
    }
    proceed();
  }

  private void proceed() {
    while (!isOver && asking < AT_ONCE && !toAsk.isEmpty()) {
      Range range = toAsk.removeFirst();
      asking++;
      glance.accept(range.taskId(), answer -> answer.then(this::end, seen -> take(range, seen)));
    }
    if (asking == 0) {
      end(new Answer.Got<>(parts));
    }
  }

  private void end(Answer<FinishedParts> answer) {
    if (!isOver) {
      isOver = true;
      done.accept(answer);
    }
  }

  private void take(Range range, Glance.Seen seen) {
    asking--;
    for (Fact fact : seen.getFactsList()) {
      unverified.computeIfAbsent(fact.getTaskId(), _ -> new ArrayList<>()).add(fact);
    }
    lent.addAll(seen.getLentList());
    parts.noteStock(seen.getStockList());
    visit(range);
    proceed();
  }

  /** A range may have several graphs, from holders that cut it differently. All are true. */
  private void visit(Range range) {
    for (Fact fact : certified(range.taskId())) {
      try {
        if (fact.hasGraph()) {
          new Resolution(fact.getGraph()).collect(range.first());
        } else {
          parts.addRange(range.first(), fact.getOutcome());
        }
      } catch (Malformed e) {
        // Only more than f liars can certify such a graph, and it has no parts.
      }
    }
  }

  private List<Fact> certified(Hash taskId) {
    Map<Hash, Fact> byAnswer = new LinkedHashMap<>();
    for (Fact fact : unverified.getOrDefault(taskId.bytes(), List.of())) {
      try {
        Hash answer = Facts.answer(fact);
        if (!byAnswer.containsKey(answer) && isBelieved(Certified.verify(job, fact, signatures))) {
          byAnswer.put(answer, fact);
        }
      } catch (Malformed forged) {
        // Any member may write to a home, so this says nothing against the gateway.
      }
    }
    return List.copyOf(byAnswer.values());
  }

  /** At f = 0 a gateway could certify a part alone. Only one who could end the job alone may. */
  private boolean isBelieved(Certified fact) {
    return Facts.isSeconded(job, fact.fact())
        || fact.voters().stream()
            .anyMatch(voter -> keepers.stream().allMatch(it -> it.person().equals(voter.person())));
  }

  /** One certified graph, resolved as far as certified outcomes go. */
  private final class Resolution {
    private final Graph graph;
    private final Join join;
    private final Map<Integer, Hash> taskIds = new HashMap<>();

    Resolution(Graph graph) {
      this.graph = graph;
      ArrayDeque<Map.Entry<Integer, Outcome>> known = new ArrayDeque<>();
      join =
          new Join(
              graph,
              (vertex, task) -> {
                Hash taskId = job.taskId(task);
                taskIds.put(vertex, taskId);
                for (Fact fact : certified(taskId)) {
                  // A join takes no more outcomes once it has failed.
                  if (fact.getOutcome().hasFailure()) {
                    known.addLast(Map.entry(vertex, fact.getOutcome()));
                  } else if (fact.hasOutcome()) {
                    known.addFirst(Map.entry(vertex, fact.getOutcome()));
                  }
                }
              });
      while (!known.isEmpty()) {
        Map.Entry<Integer, Outcome> next = known.removeFirst();
        join.resolve(next.getKey(), next.getValue());
      }
    }

    /** Inputs precede their users, so the last marked vertex stands for the whole range. */
    void collect(int first) {
      for (int v = graph.getVerticesCount() - 1; v >= 0; v--) {
        List<Integer> widths = graph.getVertices(v).getTopPartsList();
        if (!widths.isEmpty()) {
          parts.noteTotal(first + widths.stream().mapToInt(it -> it).sum());
          collect(v, first);
          return;
        }
      }
    }

    private void collect(int v, int first) {
      Vertex vertex = graph.getVertices(v);
      Outcome outcome = join.outcome(v);
      if (outcome != null) {
        parts.addRange(first, outcome);
      }
      Hash taskId = taskIds.get(v);
      if (outcome != null && outcome.hasValue()) {
        return;
      } else if (vertex.getPacks()) {
        vertex.getInputsList().forEach(input -> collect(input, first));
      } else if (taskId != null) {
        reach(new Range(taskId, first));
      } else {
        collectInputs(vertex, first);
      }
    }

    private void collectInputs(Vertex gate, int first) {
      int at = first;
      for (int i = 0;
          i < Math.min(gate.getInputsCount(), gate.getTopPartsCount()) && at < to;
          i++) {
        Outcome input = join.outcome(gate.getInputs(i));
        if (gate.getKind() == Vertex.Kind.CONCAT && at + gate.getTopParts(i) > from) {
          collect(gate.getInputs(i), at);
        } else if (gate.getKind() == Vertex.Kind.ALL && input != null && input.hasValue()) {
          parts.add(at, 1, input.getValue());
        }
        at += gate.getTopParts(i);
      }
    }
  }

  private void reach(Range range) {
    if (!reached.add(range)) {
      return;
    }
    boolean hasFailed =
        certified(range.taskId()).stream().anyMatch(it -> it.getOutcome().hasFailure());
    if (hasFailed || lent.contains(range.taskId().a())) {
      toAsk.add(range);
    } else {
      visit(range);
    }
  }
}
