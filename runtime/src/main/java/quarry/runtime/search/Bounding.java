package quarry.runtime.search;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.api.BranchAndBound;
import quarry.api.Solution;
import quarry.model.Cuts;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.runtime.search.Incumbent.Best;
import quarry.wire.ExploreCut;
import quarry.wire.Found;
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
 *
 * <p>Only the leftmost unfinished part is sure to visit no more than one thread would. Any other is
 * <i>ahead</i>. At a heavy visit it puts the rest of its stretch off until all parts have ended.
 */
final class Bounding {
  private static final int MAX_PARTS = 4;

  /** An eager step ends this soon. Its parts then take longer to run than to move. */
  private static final long EAGER_MS = 10;

  /** A step that has news ends this soon, so that the news spreads. */
  private static final long NEWS_MS = 20;

  /** A visit ahead of need may use this many times the fuel of the heaviest needed one. */
  private static final int SLACK = 4;

  private static final int MAX_EFFORT = 50;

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
            .add(
                goal.toBuilder()
                    .clearFrom()
                    .clearTo()
                    .clearPart()
                    .clearBest()
                    .clearAhead()
                    .clearEffort()
                    .build())
            .hash();
    name = search.a();
    incumbent = step.engine.incumbents().of(search);
    descent = new Descent(problem, step.start(), goal, calls, incumbent);
    from = Paths.of(goal.getFromList());
    to = Paths.of(goal.getToList());
  }

  /** Puts together what the parts gave. */
  static StepReport.Builder least(Engine engine) {
    if (!(engine.input() instanceof List<?> parts)) {
      throw new Malformed("the parts of a search gave no list");
    }
    return StepReport.newBuilder().setOutcome(engine.outcome(Finds.of(parts).toByteArray()));
  }

  StepReport.Builder finish() {
    Found found = Finds.in(engine.input());
    StepReport.Builder report =
        found.getDeferredCount() == 0
            ? answer(Finds.bestOf(found))
            : graphOf(found.toBuilder().clearDeferred().build(), found.getDeferredList());
    return report.setFuel(calls.fuel);
  }

  StepReport.Builder explore(StepOrder order) {
    if (order.getWary() && isAhead()) {
      ExploreCut cut = ExploreCut.newBuilder().addRest(Paths.wire(from)).setDefers(true).build();
      return resultOf(cut).setCut(cut.toByteString());
    } else if (goal.hasBest()) {
      weigh(Best.claimed(goal.getBest()));
    }
    Best before = incumbent.get();
    hear(order.getWary() ? List.of() : order.getLeadsList());
    boolean follows = order.hasMaxFuel() || !order.getCut().isEmpty();
    Scout scout = engine.incumbents().scoutOf(search);
    if (scout != null && !follows && !order.getWary()) {
      giveTurnTo(scout);
    }
    // Leads and the scout are no part of the step, whose check has only the host's fuel.
    calls.fuel = 0;
    descent.heaviest = 0;
    Timer timer = new Timer(step, order);
    ExploreCut cut = follows ? confirmed(order, timer) : null;
    cut = cut == null && !order.hasMaxFuel() ? search(timer, before, order.getWary()) : cut;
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

  private boolean isAhead() {
    return goal.getPart() && goal.getAhead();
  }

  /** Does what one thread might not. It throws {@link Calls.Heavy} at a visit that needs more. */
  private <T> T ahead(int effort, Supplier<T> work) {
    long raised = 1L << Math.clamp(effort, 0, MAX_EFFORT);
    return calls.allowing(Math.max(Calls.LIGHT_FUEL, raised), work);
  }

  /** The task's, or what this step's needed visits raise it to. */
  private int effort() {
    long fuel = isAhead() ? 0 : SLACK * descent.heaviest;
    return Math.max(goal.getEffort(), fuel > Calls.LIGHT_FUEL ? Table.effortOf(fuel) : 0);
  }

  private void giveTurnTo(Scout scout) {
    try {
      ahead(goal.getEffort(), () -> scout.takeTurn(descent, engine::nanos));
    } catch (Calls.Heavy heavy) {
      engine.incumbents().dismissScout();
    }
  }

  private void hear(List<Lead> leads) {
    leads.stream()
        .filter(lead -> lead.getSearch() == name)
        .flatMap(Bounding::claimIn)
        .sorted(Comparator.comparingDouble(Best::cost))
        .forEach(this::weighIfLight);
  }

  private void weighIfLight(Best lead) {
    try {
      ahead(goal.getEffort(), () -> weigh(lead));
    } catch (Calls.Heavy heavy) {
      // A lead only saves work, and a liar's may go anywhere.
    }
  }

  private boolean weigh(Best claim) {
    return claim.beats(incumbent.get()) && isReal(claim);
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

  /** Says whether it came to the end of the stretch. */
  @SuppressWarnings("ReferenceEquality") // A better leaf is a new object.
  private boolean walkUntilDue(Timer timer, @Nullable Best before) {
    long enteredFuel = calls.fuel;
    return descent.walk(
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
  }

  private ExploreCut search(Timer timer, @Nullable Best before, boolean isWary) {
    timer.restart();
    descent.enter(from);
    ExploreCut.Builder cut = ExploreCut.newBuilder();
    boolean done = false;
    try {
      Supplier<Boolean> walk = () -> walkUntilDue(timer, before);
      done = isAhead() ? ahead(goal.getEffort(), walk) : walk.get();
    } catch (Calls.Heavy heavy) {
      cut.setDefers(true);
    }
    cut.setEffort(effort());
    if (!done) {
      int[] here = descent.here();
      cut.addRest(Paths.wire(here));
      List<int[]> spare =
          isWary || cut.getDefers()
              ? List.of()
              : ahead(cut.getEffort(), () -> descent.spare(here, to));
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
  private @Nullable ExploreCut confirmed(StepOrder order, Timer timer) {
    ExploreCut cut;
    try {
      cut = ExploreCut.parseFrom(order.getCut());
    } catch (InvalidProtocolBufferException e) {
      if (order.hasMaxFuel() && !isAhead() && Cuts.callsBefore(order.getCut()) == 1) {
        // This is a last try, and a needed node that brought the host down must do so here too.
        walkTo(to, timer);
      }
      return null;
    }
    if (cut.getDefers() && (!isAhead() || cut.getRestCount() != 1)) {
      return null;
    }
    boolean defersAll = cut.getDefers() && cut.getRest(0).equals(Paths.wire(from));
    int[] previous = from;
    for (var rest : cut.getRestList()) {
      int[] next = Paths.of(rest.getChoicesList());
      if ((Arrays.compare(previous, next) >= 0 && !defersAll)
          || (to.length > 0 && Arrays.compare(next, to) >= 0)
          || Arrays.stream(next).anyMatch(choice -> choice < 0)) {
        return null;
      }
      previous = next;
    }
    Best claim = cut.hasBest() ? Best.claimed(cut.getBest()) : null;
    if (cut.getRestCount() > 1 + MAX_PARTS || (claim != null && !isReal(claim))) {
      return null;
    } else if (defersAll) {
      return cut;
    }
    int[] end = cut.getRestCount() == 0 ? to : Paths.of(cut.getRest(0).getChoicesList());
    return walkTo(end, timer) && (descent.found == null || !descent.found.beats(claim))
        ? cut
        : null;
  }

  /** Says whether it got there in the time that following a cut may take. */
  private boolean walkTo(int[] end, Timer timer) {
    descent.enter(from);
    return descent.walk(end, () -> timer.ticks() && timer.givesUp(false));
  }

  private StepReport.Builder resultOf(ExploreCut cut) {
    Found.Builder found = Found.newBuilder().setEffort(cut.getEffort());
    if (cut.hasBest()) {
      found.setBest(cut.getBest());
    }
    List<Found.Stretch> rest = new ArrayList<>();
    for (int i = 0; i < cut.getRestCount(); i++) {
      boolean isLast = i + 1 == cut.getRestCount();
      rest.add(
          Found.Stretch.newBuilder()
              .addAllFrom(cut.getRest(i).getChoicesList())
              .addAllTo(isLast ? goal.getToList() : cut.getRest(i + 1).getChoicesList())
              .build());
    }
    if (!rest.isEmpty() && !cut.getDefers()) {
      return graphOf(found.build(), rest);
    }
    return goal.getPart()
        ? StepReport.newBuilder()
            .setOutcome(engine.outcome(found.addAllDeferred(rest).build().toByteArray()))
        : answer(Finds.bestOf(found.build()));
  }

  /** A task for each stretch, and those that wait for them. */
  private StepReport.Builder graphOf(Found found, List<Found.Stretch> rest) {
    GraphWriter graph = new GraphWriter(engine);
    List<Integer> parts = new ArrayList<>(List.of(graph.done(engine.outcome(found.toByteArray()))));
    for (int i = 0; i < rest.size(); i++) {
      SearchTask.Explore.Builder part = goal.toBuilder().setPart(true).setEffort(found.getEffort());
      part.clearFrom().addAllFrom(rest.get(i).getFromList());
      part.clearTo().addAllTo(rest.get(i).getToList());
      part.setAhead(goal.getAhead() || i > 0);
      if (found.hasBest()) {
        part.setBest(found.getBest());
      }
      // A host runs its deepest task next, and lends its shallowest.
      parts.add(graph.spawn(task.toBuilder().setExplore(part), i == 0 ? 2 : 1));
    }
    int all = graph.gate(Vertex.Kind.ALL, parts);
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
}
