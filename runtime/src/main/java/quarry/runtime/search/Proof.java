package quarry.runtime.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.api.Minimax;
import quarry.model.Cuts;
import quarry.model.Malformed;
import quarry.model.Values;
import quarry.wire.Outcome;
import quarry.wire.ProofCut;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * Searches some leaves of a {@link Plan}, and believes nobody. It gives an empty list only if they
 * all hold. A made-up leaf may take for ever, so one that is far larger than was said counts as
 * false too, as does one with a heavy visit. Tables differ, so a checker only confirms that, and
 * has a lower limit for it.
 */
final class Proof {
  /** With larger leaves, their checks would pass the fuel that a check is allowed. */
  static final int MAX_EFFORT = 32;

  // The logarithms of a host's limit on a leaf's fuel: beyond its effort, at least, and at most.
  private static final int SLACK = 8;
  private static final int LEAST_LIMIT = 32;
  private static final int MOST_LIMIT = 37;

  private static final int CHECKERS_SHARE = 4;
  private static final long EAGER_MS = 50;
  private static final int EAGER_PARTS = 3;

  private record Leaf(Object position, int above) {}

  private final SearchStep step;
  private final Calls calls;
  private final StepOrder order;
  private final SearchTask.Proof proof;
  private final Timer timer;
  private final Probing probing;
  private final Visit visit;
  private final List<int[]> lines = new ArrayList<>();
  private final List<Leaf> searched = new ArrayList<>();

  /** The moves of each position on the line that was followed last. */
  private final List<Object[]> opened = new ArrayList<>();

  private int[] followed = {};

  Proof(SearchStep step, Minimax<Object> game, StepOrder order) {
    this.step = step;
    this.order = order;
    calls = step.calls;
    proof = step.task.getProof();
    timer = new Timer(step, order);
    visit = new Visit(game, step);
    visit.stopsIfHeavy = true;
    probing = new Probing(step, game, order);
  }

  /** The fuel beyond which an answer counts as made up, if claims have at least that effort. */
  static long limit(int effort) {
    return 1L << Math.clamp((long) effort + SLACK, LEAST_LIMIT, MOST_LIMIT);
  }

  /** Deals the leaves into so many tasks like {@code whole}, and gives their vertices. */
  static List<Integer> spawn(
      GraphWriter graph, SearchTask task, SearchTask.Proof whole, List<int[]> lines, int parts) {
    List<Integer> vertices = new ArrayList<>();
    for (int i = 0; i < parts; i++) {
      int from = lines.size() * i / parts;
      SearchTask.Proof.Builder part =
          whole.toBuilder().clearLines().setFirst(whole.getFirst() + from);
      int[] last = {};
      for (int[] line : lines.subList(from, lines.size() * (i + 1) / parts)) {
        int shared = sharedMoves(last, line);
        part.addLines(shared).addLines(line.length - shared);
        Arrays.stream(line, shared, line.length).forEach(part::addLines);
        last = line;
      }
      // A host runs its deepest task next, and lends its shallowest.
      vertices.add(graph.spawn(task.toBuilder().setProof(part), i == 0 ? 2 : 1));
    }
    return vertices;
  }

  StepReport.Builder run() {
    readLines();
    Object start = step.start();
    StepReport.Builder report = null;
    if (order.hasMaxFuel() || !order.getCut().isEmpty()) {
      report = follow(start, order.getCut());
    }
    if (report == null && !order.hasMaxFuel()) {
      report = search(start);
    }
    report = report == null ? StepReport.newBuilder().setOutOfFuel(true) : report;
    return report
        .setTasks(calls.visits)
        .setFuel(Cuts.fuelWithTable(order.hasMaxFuel(), calls.fuel, 0));
  }

  private void readLines() {
    Malformed.unless(
        Math.abs((long) proof.getAbove()) <= Visit.BEYOND + 1, "a probe is out of range");
    int[] numbers = Paths.of(proof.getLinesList());
    int[] last = {};
    for (int at = 0; at < numbers.length; at += 2 + numbers[at + 1]) {
      int shared = numbers[at];
      int more = at + 1 < numbers.length ? numbers[at + 1] : -1;
      Malformed.unless(
          shared >= 0
              && shared <= last.length
              && more >= 0
              && more <= Math.min(Guessing.MAX_PLIES - shared, numbers.length - at - 2)
              && lines.size() <= Plan.MAX_CHOICES / Conference.PARTS,
          "a proof's lines make no sense");
      last = Arrays.copyOf(last, shared + more);
      System.arraycopy(numbers, at + 2, last, shared, more);
      lines.add(last);
    }
  }

  private StepReport.Builder search(Object start) {
    timer.restart();
    searched.clear();
    ProofCut.Builder cut = ProofCut.newBuilder();
    Boolean holds = true;
    int leaf = 0;
    // This worker may have found them all as a hand, and its checker none.
    long most =
        Math.min(lines.size(), (2L << MOST_LIMIT) >> Math.clamp(proof.getEffort(), 0, MAX_EFFORT));
    while (leaf < most && (leaf == 0 || !isDue())) {
      long limit = calls.fuel + limit(proof.getEffort());
      holds = holdsWithin(limit, start, leaf);
      if (holds == null) {
        cut.setLeaves(leaf).setIsLong(true);
        return failedAt(leaf).setCut(cut.build().toByteString());
      }
      leaf++;
      if (!holds) {
        break;
      }
    }
    cut.setLeaves(leaf).setParts(timer.isEager() ? EAGER_PARTS : 1);
    Adviser adviser = probing.adviser();
    for (int i = 0; i < searched.size(); i++) {
      adviser.about(i, searched.get(i).position, searched.get(i).above);
    }
    StepReport.Builder report = holds ? rest(cut.build()) : failedAt(leaf - 1);
    return report.setCut(cut.build().toByteString()).setAdvice(adviser.advice());
  }

  private boolean isDue() {
    return timer.ticks()
        && timer.ageNanos >= (timer.isEager() ? EAGER_MS : Cuts.STEP_MS) * Timer.MS;
  }

  /** Null if the cut is false, or takes too long to follow. */
  private StepReport.@Nullable Builder follow(Object start, ByteString bytes) {
    ProofCut cut;
    try {
      cut = ProofCut.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
    int count = cut.getLeaves();
    if (cut.getIsLong()) {
      long limit = calls.fuel + limit(proof.getEffort()) / CHECKERS_SHARE;
      boolean isConfirmed =
          count >= 0
              && count < lines.size()
              && !Boolean.TRUE.equals(holdsWithin(limit, start, count));
      return isConfirmed ? failedAt(count).setCut(bytes) : null;
    } else if (count < Math.min(1, lines.size()) || count > lines.size()) {
      return null;
    }
    Advice advice = Advice.parse(order.getAdvice());
    for (int leaf = 0; leaf < count; leaf++) {
      Advice below = advice == null ? null : advice.below(leaf);
      Boolean holds = holds(start, leaf, below, this::givesUp);
      if (holds == null || givesUp()) {
        return null;
      } else if (!holds) {
        return failedAt(leaf).setCut(bytes);
      }
    }
    return rest(cut).setCut(bytes);
  }

  private boolean givesUp() {
    timer.ticks();
    return timer.givesUp(true);
  }

  /** Null if the step's fuel passes that, or a visit is heavy. */
  private @Nullable Boolean holdsWithin(long lastFuel, Object start, int leaf) {
    try {
      return calls.<@Nullable Boolean>allowing(
          Calls.LIGHT_FUEL, () -> holds(start, leaf, null, () -> calls.fuel > lastFuel));
    } catch (Calls.Heavy heavy) {
      return null;
    }
  }

  /** False too if its line or its search fails. Null if it was stopped. */
  private @Nullable Boolean holds(
      Object start, int leaf, @Nullable Advice advice, BooleanSupplier stops) {
    int[] line = lines.get(leaf);
    opened.subList(Math.min(opened.size(), sharedMoves(followed, line) + 1), opened.size()).clear();
    followed = line;
    Object position = start;
    for (int level = 0; level < line.length; level++) {
      if (level == opened.size() && visit.moves(position)) {
        opened.add(visit.moves);
      }
      if (level == opened.size() || line[level] < 0 || line[level] >= opened.get(level).length) {
        return false;
      }
      position = opened.get(level)[line[level]];
    }
    boolean isEven = line.length % 2 == 0;
    int above = isEven ? proof.getAbove() : -proof.getAbove() - 1;
    searched.add(new Leaf(position, above));
    // The plan may also come to it by a longer line.
    int ply = Guessing.MAX_PLIES + line.length;
    return probing.finds(position, ply, above, isEven == proof.getIsAbove(), advice, stops);
  }

  private StepReport.Builder rest(ProofCut cut) {
    List<int[]> left = lines.subList(cut.getLeaves(), lines.size());
    if (left.isEmpty()) {
      return listing(List.of());
    }
    GraphWriter graph = new GraphWriter(step.engine);
    SearchTask.Proof whole = proof.toBuilder().setFirst(proof.getFirst() + cut.getLeaves()).build();
    int count = Math.clamp(cut.getParts(), 1, Math.min(EAGER_PARTS, left.size()));
    List<Integer> parts = spawn(graph, step.task, whole, left, count);
    if (count > 1) {
      graph.gate(Vertex.Kind.CONCAT, parts);
    }
    return graph.report();
  }

  private StepReport.Builder failedAt(int leaf) {
    return listing(List.of(step.engine.outcome(proof.getFirst() + leaf).getValue()));
  }

  private static StepReport.Builder listing(List<ByteString> elements) {
    return StepReport.newBuilder().setOutcome(Outcome.newBuilder().setValue(Values.list(elements)));
  }

  private static int sharedMoves(int[] one, int[] other) {
    int first = Arrays.mismatch(one, other);
    return first < 0 ? one.length : first;
  }
}
