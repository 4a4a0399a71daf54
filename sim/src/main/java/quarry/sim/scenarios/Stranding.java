package quarry.sim.scenarios;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import quarry.core.keepers.record.Committee;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Violation;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/**
 * Takes a quorum from a job at a random moment, and may restart or restore the keepers that are
 * left. Its researcher must be given the outcome before the others return, and the end afterwards.
 */
final class Stranding {
  private static final long LIMIT_MS = 1_200_000;
  private static final List<Shape> SHAPES =
      List.copyOf(EnumSet.range(Shape.BINARY, Shape.WIDE_ROUNDS));

  private final Grid grid;
  private final Faults faults;
  private final RandomGenerator random;

  Stranding(Grid grid, Faults faults, RandomGenerator random) {
    this.grid = grid;
    this.faults = faults;
    this.random = random;
  }

  Optional<Violation> play(int collusion) {
    Shape shape = SHAPES.get(random.nextInt(SHAPES.size()));
    JobSpec spec = JobSpec.of(shape, random.nextInt(20, 100), 500).withSalt(random.nextLong());
    Order order = grid.newResearcher(0).submit(spec, collusion);
    if (!grid.world().runUntil(order::isSaved, LIMIT_MS)) {
      return Optional.empty();
    }
    grid.world().runFor(random.nextBoolean() ? 0 : random.nextLong(5_000));
    strike(order, collusion);
    boolean isGiven =
        grid.world().runUntil(() -> order.isClosed() || order.hasNotFinalOutcome(), LIMIT_MS);
    faults.heal();
    grid.finish(LIMIT_MS);
    return isGiven
        ? Optional.empty()
        : Optional.of(
            new Violation(
                Violation.Kind.STRANDED, order.toString(), "no outcome without a quorum"));
  }

  /** It spares one honest keeper that has the job, and enough honest members to certify it. */
  private void strike(Order order, int collusion) {
    List<Host> seated =
        grid.pick(
            grid.hosts().size(),
            host ->
                host.machine().isUp()
                    && host.peer().seats().stream().anyMatch(it -> it.id().equals(order.id())));
    List<Host> honest = seated.stream().filter(Host::isHonest).toList();
    if (honest.isEmpty() || order.isClosed()) {
      return;
    }
    Committee committee = order.chain().committee();
    long others =
        grid.hosts().stream()
            .filter(host -> host.machine().isUp() && host.isHonest() && !seated.contains(host))
            // One that cannot store the job's code can run none of it.
            .filter(host -> host.machine().disk().payloads().takesWrites())
            .count();
    long least = Math.max(2, collusion + 1) - others;
    List<Host> left =
        honest.stream()
            .limit(Math.max(least, random.nextInt(1, committee.shape().quorum())))
            .toList();
    seated.stream()
        .filter(host -> !left.contains(host))
        .forEach(host -> faults.crash(host, random.nextBoolean(), 2 * LIMIT_MS));
    switch (random.nextInt(3)) {
      case 0 -> left.forEach(host -> faults.crash(host, true, random.nextLong(1, 30_000)));
      case 1 -> left.forEach(this::restore);
      default -> {}
    }
  }

  private void restore(Host host) {
    faults.crash(host, true, random.nextLong(1, 30_000));
    host.machine().disk().restoreFiles(host.machine().disk().snapshot());
  }
}
