package quarry.runtime.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.api.BranchAndBound;
import quarry.api.Solution;
import quarry.model.Cuts;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.runtime.search.Incumbent.Best;
import quarry.wire.ExploreCut;
import quarry.wire.Lead;
import quarry.wire.Leaf;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * The steps of branch and bound. A task is a stretch of the walk, and its outcome is a real leaf or
 * none. If the best leaf of the whole tree lies in the stretch, the outcome is that leaf. So a part
 * has many true outcomes, but the least of all parts has one.
 *
 * <p>A step names its leaf in its cut. A checker may prune with any better leaf that it has
 * verified, and gives no result if the stretch proves the cut wrong.
 */
final class Bounding {
  private static final int MAX_PARTS = 4;

  /** An eager step ends this soon. Its parts then take longer to run than to move. */
  private static final long EAGER_MS = 10;

  /** A step that has news ends this soon, so that the news spreads. */
  private static final long NEWS_MS = 20;

  private final SearchStep step;
  private final Engine engine;
  private final Calls calls;
  private final SearchTask task;
  private final SearchTask.Explore goal;
  private final Hash search;
  private final long name;
  private final Incumbent incumbent;
  private final Descent descent;
  private final int[] from;
  private final int[] to;

  Bounding(SearchStep step, BranchAndBound<Object> problem, SearchTask.Explore goal) {
    this.step = step;
    engine = step.engine;
    calls = step.calls;
    task = step.task;
    this.goal = goal;
    search =
        step.named()
            .add(task.getStart())
            .add(goal.toBuilder().clearFrom().clearTo().clearPart().clearBest().build())
            .hash();
    name = search.a();
    incumbent = step.engine.incumbents().of(search);
    descent = new Descent(problem, step.start(), goal, calls, incumbent);
    from = Paths.of(goal.getFromList());
    to = Paths.of(goal.getToList());
  }

  /** Gives the least of the leaves that the parts gave. */
  static StepReport.Builder least(Engine engine) {
    if (!(engine.input() instanceof List<?> parts)) {
      throw new Malformed("the parts of a search gave no list");
    }
    Best least = null;
    for (Object part : parts) {
      Best leaf = leafIn(part);
      least = leaf != null && leaf.beats(least) ? leaf : least;
    }
    return StepReport.newBuilder().setOutcome(engine.outcome(valueOf(least)));
  }

  StepReport.Builder finish() {
    return answer(leafIn(engine.input())).setFuel(calls.fuel);
  }

  StepReport.Builder explore(StepOrder order) {
    if (goal.hasBest()) {
      weigh(Best.claimed(goal.getBest()));
    }
    Best before = incumbent.get();
    hear(order.getLeadsList());
    boolean follows = order.hasMaxFuel() || !order.getCut().isEmpty();
    Scout scout = engine.incumbents().scoutOf(search);
    if (scout != null && !follows) {
      scout.takeTurn(descent, engine::nanos);
    }
    // Leads and the scout are no part of the step, whose check has only the host's fuel.
    calls.fuel = 0;
    Timer timer = new Timer(step, order);
    ExploreCut cut = follows ? confirmed(order.getCut(), timer) : null;
    cut = cut == null && !order.hasMaxFuel() ? search(timer, before) : cut;
    if (!follows && !goal.getPart() && cut != null && cut.getRestCount() > 0) {
      scout = new Scout(search);
      engine.incumbents().keep(scout);
    }
    if (scout != null) {
      scout.earn(Math.max(0, timer.ageNanos), follows || timer.isEager());
    }
    if (cut == null) {
      return StepReport.newBuilder().setOutOfFuel(true).setFuel(calls.fuel);
    }
    StepReport.Builder report = resultOf(cut).setCut(cut.toByteString());
    Best best = incumbent.get();
    Lead.Builder lead = report.getLeadBuilder().setSearch(name).setRank(Double.POSITIVE_INFINITY);
    if (best != null) {
      lead.setRank(best.cost()).setProof(best.leaf().toByteString()).setText(best.text());
    }
    if (!goal.getPart() && cut.getRestCount() == 0 && before == null) {
      // A search of one step must not take the place of one that still needs its best leaf.
      engine.incumbents().forget(search);
      lead.clearProof();
    }
    // A checker follows the path of the cut's leaf too, and may know a little less than this host.
    long spareFuel = order.hasMaxFuel() || best == null ? 0 : calls.fuel + 2 * best.fuel();
    return report.setFuel(calls.fuel + spareFuel).setTasks(calls.visits);
  }

  private void hear(List<Lead> leads) {
    leads.stream()
        .filter(lead -> lead.getSearch() == name)
        .flatMap(Bounding::claimIn)
        .sorted(Comparator.comparingDouble(Best::cost))
        .forEach(this::weigh);
  }

  private void weigh(Best claim) {
    if (claim.beats(incumbent.get())) {
      isReal(claim);
    }
  }

  private static Stream<Best> claimIn(Lead lead) {
    try {
      return Stream.of(Best.claimed(Leaf.parseFrom(lead.getProof())));
    } catch (InvalidProtocolBufferException fromALiar) {
      return Stream.empty();
    }
  }

  /** Follows the claim's path. Whatever leaf is there may become the incumbent. */
  private boolean isReal(Best claim) {
    Best leaf = descent.follow(claim.path(), new ArrayList<>());
    if (leaf != null) {
      incumbent.offer(leaf);
    }
    return leaf != null && leaf.leaf().equals(claim.leaf());
  }

  @SuppressWarnings("ReferenceEquality") // A better leaf is a new object.
  private ExploreCut search(Timer timer, @Nullable Best before) {
    timer.restart();
    descent.enter(from);
    long enteredFuel = calls.fuel;
    boolean done =
        descent.walk(
            to,
            () -> {
              // Each part has to find its way down again, so a step does more than that.
              if (!timer.ticks() || calls.fuel <= 2 * enteredFuel) {
                return false;
              }
              long dueMs =
                  timer.isEager() ? EAGER_MS : incumbent.get() == before ? Cuts.STEP_MS : NEWS_MS;
              return timer.ageNanos >= dueMs * Timer.MS;
            });
    ExploreCut.Builder cut = ExploreCut.newBuilder();
    if (!done) {
      int[] here = descent.here();
      cut.addRest(Paths.wire(here));
      List<int[]> spare = descent.spare(here, to);
      int parts = Math.min(MAX_PARTS, spare.size());
      for (int i = 0; i < parts; i++) {
        // Promising branches come first and are the largest, so the first parts hold the fewest.
        cut.addRest(Paths.wire(spare.get(Math.max(i, spare.size() * i * i / (parts * parts)))));
      }
    }
    Best best = incumbent.get();
    return (best == null ? cut : cut.setBest(best.leaf())).build();
  }

  /** The cut, unless it is false or takes too long to confirm. */
  private @Nullable ExploreCut confirmed(ByteString bytes, Timer timer) {
    ExploreCut cut;
    try {
      cut = ExploreCut.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
    int[] previous = from;
    for (var rest : cut.getRestList()) {
      int[] next = Paths.of(rest.getChoicesList());
      if (Arrays.compare(previous, next) >= 0
          || (to.length > 0 && Arrays.compare(next, to) >= 0)
          || Arrays.stream(next).anyMatch(choice -> choice < 0)) {
        return null;
      }
      previous = next;
    }
    Best claim = cut.hasBest() ? Best.claimed(cut.getBest()) : null;
    if (cut.getRestCount() > 1 + MAX_PARTS || (claim != null && !isReal(claim))) {
      return null;
    }
    descent.enter(from);
    int[] end = cut.getRestCount() == 0 ? to : Paths.of(cut.getRest(0).getChoicesList());
    boolean done = descent.walk(end, () -> timer.ticks() && timer.givesUp(false));
    return done && (descent.found == null || !descent.found.beats(claim)) ? cut : null;
  }

  private StepReport.Builder resultOf(ExploreCut cut) {
    Best best = cut.hasBest() ? Best.claimed(cut.getBest()) : null;
    int parts = cut.getRestCount();
    if (parts == 0) {
      return goal.getPart()
          ? StepReport.newBuilder().setOutcome(engine.outcome(valueOf(best)))
          : answer(best);
    }
    GraphWriter graph = new GraphWriter(engine);
    List<Integer> leaves = new ArrayList<>(List.of(graph.done(engine.outcome(valueOf(best)))));
    for (int i = 0; i < parts; i++) {
      SearchTask.Explore.Builder part =
          goal.toBuilder().setPart(true).clearFrom().addAllFrom(cut.getRest(i).getChoicesList());
      if (cut.hasBest()) {
        part.setBest(cut.getBest());
      }
      if (i + 1 < parts) {
        part.clearTo().addAllTo(cut.getRest(i + 1).getChoicesList());
      }
      // A host runs its deepest task next, and lends its shallowest.
      leaves.add(graph.spawn(task.toBuilder().setExplore(part), i == 0 ? 2 : 1));
    }
    int all = graph.gate(Vertex.Kind.ALL, leaves);
    int least = graph.waiting(Vertex.Kind.THEN, all, SearchTask.newBuilder().setLeast(true));
    if (!goal.getPart()) {
      graph.waiting(Vertex.Kind.THEN, least, task.toBuilder().setFinish(goal));
    }
    return graph.report();
  }

  private StepReport.Builder answer(@Nullable Best claim) {
    StepReport.Builder report = StepReport.newBuilder();
    if (claim == null) {
      return report.setOutcome(engine.outcome(Optional.empty()));
    }
    List<Object> nodes = new ArrayList<>();
    Best leaf = descent.follow(claim.path(), nodes);
    if (leaf == null) {
      throw new Malformed("the parts of a search gave no real leaf");
    } else if (descent.thrown != null) {
      int[] next = Arrays.copyOf(claim.path(), claim.path().length + 1);
      SearchTask.Explore.Builder alone =
          goal.toBuilder().addAllFrom(Paths.boxed(claim.path())).addAllTo(Paths.boxed(next));
      return report.setOutcome(
          engine.failure(descent.thrown, descent.node, task.toBuilder().setExplore(alone).build()));
    }
    List<Object> path = step.path(nodes, claim.path(), descent::branchesOf);
    return report.setOutcome(step.answer(Optional.of(new Solution<>(descent.givenCost(), path))));
  }

  /** A leaf with an empty path and no cost has no bytes, so it is wrapped. */
  private static byte[] valueOf(@Nullable Best leaf) {
    return leaf == null
        ? new byte[0]
        : ExploreCut.newBuilder().setBest(leaf.leaf()).build().toByteArray();
  }

  private static @Nullable Best leafIn(@Nullable Object value) {
    if (!(value instanceof byte[] bytes)) {
      throw new Malformed("a part of a search gave no leaf");
    }
    try {
      return bytes.length == 0 ? null : Best.claimed(ExploreCut.parseFrom(bytes).getBest());
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a part of a search gave no leaf");
    }
  }
}
