package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import quarry.model.Join;
import quarry.model.ReadyTasks;
import quarry.runtime.search.Memory;
import quarry.runtime.search.Paths;
import quarry.wire.Lead;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * A few workers, each with a memory of its own, which take a job's steps in a random order and cut
 * them at random. Every step is checked, and liars spoil leads, advice and cuts. Use it on a step
 * thread.
 */
final class Crowd {
  int steps;
  int spoiltCutsConfirmed;
  int rounds;

  /** Of each worker's own steps. */
  final long[] hostedFuel = new long[3];

  /** Sees each step of a host's. */
  BiConsumer<Task, StepReport> watcher = (_, _) -> {};

  private final Program program;
  private final Random random;
  private final long longestTickNanos;
  private final List<Program> workers;
  private final List<Lead> leads = new ArrayList<>();
  private boolean hasLiars = true;

  Crowd(Program program, long seed, long longestTickNanos) {
    this.program = program;
    this.longestTickNanos = longestTickNanos;
    random = new Random(seed);
    workers = Stream.generate(this::newWorker).limit(hostedFuel.length).toList();
  }

  /** No cut is then spoilt. */
  Crowd withoutLiars() {
    hasLiars = false;
    return this;
  }

  /** Takes the leftmost task that is still needed, so none that one thread would have spared. */
  Outcome solveInOrder(Task task) {
    StepReport report = step(task);
    if (report.hasOutcome()) {
      return report.getOutcome();
    }
    ReadyTasks ready = new ReadyTasks();
    Join join = new Join(report.getGraph(), ready);
    while (join.result() == null) {
      Map.Entry<Integer, Task> next = ready.takeFirst();
      join.resolve(next.getKey(), solveInOrder(next.getValue()));
    }
    return Objects.requireNonNull(join.result());
  }

  /** As if its first holder had met a long shared task. Only a job's root turns to rounds. */
  Outcome solveInRounds(Task task) {
    return finish(task, run(anyWorker(), order(task).setCut(Rounds.CUT)));
  }

  /** As if its first holder had found that short shared tasks often meet. */
  Outcome solveMerged(Task task) {
    return finish(task, run(anyWorker(), order(task).setCut(Merging.CUT)));
  }

  Outcome solve(Task task) {
    return finish(task, step(task));
  }

  private Outcome finish(Task task, StepReport report) {
    if (report.hasOutcome()) {
      return report.getOutcome();
    }
    record Ready(int vertex, Task task) {}
    List<Ready> ready = new ArrayList<>();
    Join join = new Join(report.getGraph(), (vertex, next) -> ready.add(new Ready(vertex, next)));
    while (join.result() == null) {
      Ready next = ready.remove(random.nextInt(4) == 0 ? random.nextInt(ready.size()) : 0);
      assertThat(next.task.getDepth()).isGreaterThan(task.getDepth());
      join.resolve(next.vertex, solve(next.task));
    }
    return Objects.requireNonNull(join.result());
  }

  /** The host's report, or one that checkers gave for a liar's cut. Either must be true. */
  private StepReport step(Task task) {
    steps++;
    Program host = anyWorker();
    StepReport report = run(host, order(task).setEager(random.nextBoolean()));
    hostedFuel[workers.indexOf(host)] += report.getFuel();
    rounds += task.getBody().byteAt(0) == Body.ROUND ? 1 : 0;
    watcher.accept(task, report);
    StepOrder.Builder check = order(task).setCut(report.getCut()).setMaxFuel(report.getFuel());
    for (Program checker : List.of(anyWorker(), newWorker())) {
      StepReport again = run(checker, check.setAdvice(anyAdvice(report.getAdvice())));
      assertThat(resultOf(again)).isEqualTo(resultOf(report));
      assertThat(again.getFuel()).isLessThanOrEqualTo(report.getFuel());
    }
    if (random.nextInt(4) > 0 || !hasLiars) {
      return report;
    }
    ByteString spoilt = random.nextInt(8) == 0 ? Rounds.CUT : spoil(report.getCut());
    StepOrder.Builder lie = order(task).setCut(spoilt).setMaxFuel(Long.MAX_VALUE);
    StepReport first = run(anyWorker(), lie);
    StepReport second = run(newWorker(), lie);
    if (first.getOutOfFuel()) {
      return run(anyWorker(), order(task).setCut(spoilt));
    }
    assertThat(second.getOutOfFuel() || resultOf(second).equals(resultOf(first))).isTrue();
    spoiltCutsConfirmed++;
    return first;
  }

  private StepOrder.Builder order(Task task) {
    StepOrder.Builder order = TestHost.order(task);
    for (int i = 0; i < 3 && !leads.isEmpty(); i++) {
      Lead lead = leads.get(random.nextInt(leads.size()));
      order.addLeads(
          i == 0 ? lead : lead.toBuilder().setRank(-1e9).setProof(spoil(lead.getProof())).build());
    }
    return order;
  }

  private StepReport run(Program worker, StepOrder.Builder order) {
    List<StepReport> reports = TestHost.run(worker, order, () -> random.nextLong(longestTickNanos));
    StepReport report = reports.getFirst();
    if (report.hasLead()) {
      leads.add(report.getLead());
    }
    return report;
  }

  /** The host's own, or a line of moves that are each said to refute the rest. */
  private ByteString anyAdvice(ByteString own) {
    int[] line = new int[2 * random.nextInt(8)];
    Arrays.setAll(line, i -> i % 2 == 0 ? i / 2 : random.nextInt(12));
    return switch (random.nextInt(3)) {
      case 0 -> own;
      case 1 -> spoil(own);
      default -> Paths.wire(line).toByteString();
    };
  }

  private ByteString spoil(ByteString bytes) {
    if (bytes.isEmpty() || random.nextInt(6) == 0) {
      return random.nextBoolean()
          ? ByteString.EMPTY
          : ByteString.copyFrom(new byte[] {10, 2, 0, (byte) random.nextInt(3)});
    }
    byte[] changed = bytes.toByteArray();
    changed[random.nextInt(changed.length)] += (byte) (random.nextBoolean() ? 1 : -1);
    return ByteString.copyFrom(changed);
  }

  private static Object resultOf(StepReport report) {
    return List.of(report.getResultCase(), report.getOutcome(), report.getGraph());
  }

  private Program anyWorker() {
    return workers.get(random.nextInt(workers.size()));
  }

  private Program newWorker() {
    return program.with(new Memory());
  }
}
