package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.model.Join;
import quarry.runtime.codec.PayloadCache;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.sandbox.support.StepThread;
import quarry.runtime.search.Memory;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * A step's result follows from its order alone, whatever its worker has run before or runs beside
 * it. {@code -Dhistory.seed=N} and {@code -Dhistory.lies=N} try other and longer histories.
 */
@Timeout(600)
class HistoryTest {
  private static final long SEED = Long.getLong("history.seed", 1);
  private static final int LIES = Integer.getInteger("history.lies", 1500);
  private static final int MAX_HONEST = 150;
  private static final Limits LIMITS = new Limits(Long.MAX_VALUE, 4 * Meter.FUEL_PER_MILLI);

  /**
   * A forged task may be endless. Its step is cancelled once it has looked at the clock so often.
   */
  private static final int MAX_LOOKS = 300;

  private static final String NEIGHBOUR =
      """
      public record Job() implements Task<Integer> {
        static final class Probe extends RuntimeException {
          int hash;
          public int hashCode() { return hash; }
          public boolean equals(Object other) {
            if (other instanceof Throwable t && t != this) t.addSuppressed(this);
            throw new IllegalStateException("a neighbour's");
          }
        }
        public Step<Integer> run() {
          List<Object> kept = new ArrayList<>();
          for (int i = 0; i < 20; i++) Collections.addAll(kept, new Probe(), "x" + i, new Object().hashCode());
          return Step.done(List.of(Comparator.naturalOrder(), Form.Gate.class.getEnumConstants()[0]).hashCode() + kept.size());
        }
      }
      """;

  private final Map<Payload, ByteString> disk = new ConcurrentHashMap<>();
  private final List<StepOrder> honest = new ArrayList<>();

  /** With a table, a step's fuel is less for what it finds there, and that alone may differ. */
  @ParameterizedTest
  @CsvSource({
    "Hoard, false 3, false",
    "Hoard, true 3, true",
    "Hoard, true 2, true",
    "Rows, 666, false",
    "Maze, 3, false",
    "Maze, 8, false",
    "Woods, TREE 3 false, true",
    "Woods, GAME 3 false, true",
    "Woods, CYCLIC_GAME 2 false, true",
    "Woods, SHARED 3 false, true",
    "Woods, CYCLIC_SHARED 3 false, true",
    "Tolls, 7 12 false, true"
  })
  void aWornWorkerGivesWhatAFreshOneGives(String name, String args, boolean hasTable)
      throws Exception {
    JobPackage job = TestJobs.resource(name, args.split(" ", -1));
    Random random = new Random(SEED * 31 + args.hashCode());
    Worker host = new Worker(job);
    TestJobs.with(host.program, _ -> solve(host, job.root(), random));
    Forger forger = new Forger(honest, random);
    List<StepOrder> lies =
        Stream.concat(
                forger.plausible(3 * LIES).stream(), Stream.generate(forger::next).limit(LIES))
            .toList();

    Worker worn = new Worker(job);
    Map<StepOrder, StepReport> first = worn.endure(lies, random);
    Map<StepOrder, StepReport> second = new Worker(job).endure(mixed(lies, random), random);
    int compared = 0;
    for (StepOrder lie : lies) {
      compared += compare(lie, first.get(lie), second.get(lie), hasTable) ? 1 : 0;
    }
    assertThat(compared).isGreaterThan(lies.size() / 2);

    Worker clean = new Worker(job);
    for (StepOrder order : honest) {
      StepReport fresh = clean.forgetful().alone(order);
      boolean ended = compare(order, worn.alone(order), fresh, hasTable);
      // A search that is told of no cut may give up.
      assertThat(ended || order.getCut().isEmpty()).isTrue();
      compare(order, second.get(order), fresh, hasTable);
    }
  }

  private List<StepOrder> mixed(List<StepOrder> lies, Random random) {
    List<StepOrder> all = new ArrayList<>(lies);
    all.addAll(honest);
    Collections.shuffle(all, random);
    return all;
  }

  /** Returns whether both steps came to an end that can be compared. */
  private static boolean compare(StepOrder order, StepReport a, StepReport b, boolean hasTable) {
    if (a == null || b == null || (hasTable && (a.getOutOfFuel() || b.getOutOfFuel()))) {
      return false;
    }
    assertThat(resultOf(a, hasTable)).as("%s", order).isEqualTo(resultOf(b, hasTable));
    return true;
  }

  private static Object resultOf(StepReport report, boolean hasTable) {
    return hasTable
        ? List.of(report.getResultCase(), report.getOutcome(), report.getGraph())
        : report;
  }

  /** Runs the job in small steps, and keeps the order that checks each. */
  private Outcome solve(Worker host, Task task, Random random) {
    StepOrder.Builder order = TestHost.order(task).setEager(true);
    long tickNanos = 1_000_000L << random.nextInt(12);
    // The first step inlines nothing, so that small tasks have orders too.
    Limits limits = honest.isEmpty() ? new Limits(1, LIMITS.taskFuel()) : LIMITS;
    StepReport report =
        host.run(host.program, limits, order.build(), new Clock(Integer.MAX_VALUE, tickNanos))
            .orElseThrow();
    if (honest.size() < MAX_HONEST) {
      honest.add(TestHost.order(task).setMaxFuel(1L << 40).build());
      order.setCut(report.getCut()).setAdvice(report.getAdvice()).setMaxFuel(1L << 40);
      honest.add((report.hasLead() ? order.addLeads(report.getLead()) : order).build());
    }
    if (report.hasOutcome()) {
      return report.getOutcome();
    }
    record Ready(int vertex, Task task) {}
    List<Ready> ready = new ArrayList<>();
    Join join = new Join(report.getGraph(), (vertex, next) -> ready.add(new Ready(vertex, next)));
    while (join.result() == null) {
      Ready next = ready.removeFirst();
      join.resolve(next.vertex, solve(host, next.task, random));
    }
    return join.result();
  }

  /** A loaded program, one job's memory and a cache. */
  private final class Worker implements Depot {
    final Program program;
    private final PayloadCache cache = new PayloadCache(4 << 20);

    Worker(JobPackage job) throws Exception {
      this(TestJobs.load(job));
    }

    private Worker(Program program) {
      this.program = program;
    }

    Worker forgetful() {
      return new Worker(program.with(new Memory()));
    }

    StepReport alone(StepOrder order) throws Exception {
      return TestJobs.with(program, _ -> run(order, new Clock(Integer.MAX_VALUE, 0)).orElseThrow());
    }

    /**
     * Runs the orders three at a time, among a hostile job's steps, another job's with the same
     * code, and steps that are cancelled half-way. Gives the reports of those that ended.
     */
    Map<StepOrder, StepReport> endure(List<StepOrder> orders, Random random) throws Exception {
      JobPackage hostile = TestJobs.source(NEIGHBOUR);
      Program neighbour = TestJobs.load(hostile);
      Program twin = program.with(new Memory());
      Map<StepOrder, StepReport> reports = new ConcurrentHashMap<>();
      List<Runnable> steps = new ArrayList<>();
      for (StepOrder order : orders) {
        Clock brief = new Clock(random.nextInt(6), 0);
        switch (random.nextInt(12)) {
          case 0 ->
              steps.add(() ->
                  run(
                      neighbour,
                      LIMITS,
                      TestHost.order(hostile.root()).build(),
                      new Clock(MAX_LOOKS, 0)));
          case 1 -> steps.add(() -> run(twin, LIMITS, order, new Clock(MAX_LOOKS, 0)));
          case 2 -> steps.add(() -> run(order, brief));
          default -> {}
        }
        steps.add(
            () -> run(order, new Clock(MAX_LOOKS, 0)).ifPresent(it -> reports.put(order, it)));
      }
      try (ExecutorService threads =
          Executors.newFixedThreadPool(3, body -> new StepThread(body, "step"))) {
        List<Callable<Object>> calls = steps.stream().map(Executors::callable).toList();
        for (Future<Object> step : threads.invokeAll(calls)) {
          step.get();
        }
      }
      return reports;
    }

    Optional<StepReport> run(StepOrder order, Clock clock) {
      return run(program, LIMITS, order, clock);
    }

    /** Anything else that a step throws would end a real worker. */
    Optional<StepReport> run(Program code, Limits limits, StepOrder order, Clock clock) {
      try {
        StepReport last = new StepRunner(code, limits, clock, this, _ -> {}).run(order);
        return Optional.of(last);
      } catch (StepStopped stop) {
        assertThat(stop.reason()).as("%s", order).isEqualTo(StepStopped.Reason.CANCELLED);
        return Optional.ofNullable(clock.cutInsideATask);
      } catch (RuntimeException e) {
        throw new AssertionError(order.toString(), e);
      }
    }

    @Override
    public ByteString read(Payload payload) {
      return Optional.ofNullable(disk.get(payload)).orElseThrow(HistoryTest::cancelled);
    }

    @Override
    public void write(Payload payload, ByteString bytes) {
      disk.put(payload, bytes);
    }

    @Override
    public PayloadCache cache() {
      return cache;
    }
  }

  private static StepStopped cancelled() {
    return new StepStopped(StepStopped.Reason.CANCELLED, "cancelled");
  }

  /** Moves when it is read, and cancels the step at last. It carries on no begun task. */
  private static final class Clock implements Host {
    StepReport cutInsideATask;
    private final int maxLooks;
    private final long tickNanos;
    private int looks;

    Clock(int maxLooks, long tickNanos) {
      this.maxLooks = maxLooks;
      this.tickNanos = tickNanos;
    }

    @Override
    public long nanos() {
      if (looks++ >= maxLooks) {
        throw cancelled();
      }
      return looks * tickNanos;
    }

    @Override
    public long cpuNanos() {
      return 0;
    }

    @Override
    public boolean isHurried() {
      return false;
    }

    @Override
    public void begun(StepReport report) {
      cutInsideATask = report;
      throw cancelled();
    }

    @Override
    public StepOrder begunOrder() {
      throw cancelled();
    }
  }
}
