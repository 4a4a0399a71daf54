package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import quarry.model.Cuts;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/** Where a host cuts. Its clock moves 0.25 ms at each reading, and a unit of work makes one. */
class PaceTest {
  private static final String SOURCE =
      """
      public record Job(String shape, int n, int units) implements Task<Long> {
        public Step<Long> run() {
          if (n == 1) {
            for (int i = 0; i < units; i++) { byte[] fuel = new byte[500_100]; }
            return Step.done(1L);
          }
          Job leaf = new Job(shape, 1, units), rest = new Job(shape, n - 1, units);
          Job half = new Job(shape, n / 2, units);
          return switch (shape) {
            case "tree" -> Step.all(List.of(half, half)).then(v -> Step.done(v.get(0) + v.get(1)));
            case "chain" -> Step.forward(leaf).then(v -> rest.run());
            case "rounds" -> Step.all(8, i -> leaf).then(v -> rest.run());
            default -> wave(leaf);
          };
        }
        Step<Long> wave(Job leaf) {
          List<Step<Long>> cells = new ArrayList<>();
          for (int k = 0; k < n * n; k++) {
            Step<Long> up = k < n ? Step.done(0L) : cells.get(k - n);
            Step<Long> left = k % n == 0 ? Step.done(0L) : cells.get(k - 1);
            cells.add(Step.both(up, left, (u, l) -> Step.forward(leaf)));
          }
          return cells.getLast();
        }
      }
      """;

  private static List<StepReport> run(
      String shape, int n, int taskMs, UnaryOperator<StepOrder.Builder> kind) throws Exception {
    JobPackage job = TestJobs.source(SOURCE, shape, "" + n, "" + 4 * taskMs);
    return TestJobs.with(
        TestJobs.load(job),
        program -> TestHost.run(program, kind.apply(TestHost.order(job.root())), () -> 250_000));
  }

  private static StepOrder.Builder lazy(StepOrder.Builder order) {
    return order;
  }

  private static StepOrder.Builder eager(StepOrder.Builder order) {
    return order.setEager(true);
  }

  private static long ms(StepReport report) {
    return report.getCpuMicros() / 1000;
  }

  private static long count(StepReport report, Vertex.Kind kind) {
    return report.getGraph().getVerticesList().stream().filter(v -> v.getKind() == kind).count();
  }

  @Test
  void aLazyStepEndsAfterAWholeSubtreeAndLeavesNoSmallSiblings() throws Exception {
    StepReport report = run("tree", 1024, 4, PaceTest::lazy).getFirst();
    assertThat(ms(report)).isBetween(200L, 400L);
    assertThat(count(report, Vertex.Kind.DONE)).isEqualTo(1);
    assertThat(count(report, Vertex.Kind.SPAWN)).isEqualTo(4);
  }

  @Test
  void aLongTaskIsBegunAndItsTimeGoesToItsOwnStep() throws Exception {
    List<StepReport> reports = run("tree", 4, 1000, PaceTest::lazy);
    assertThat(reports).hasSize(2);
    assertThat(reports.getFirst().hasBegun()).isTrue();
    assertThat(ms(reports.getFirst())).isLessThan(5);
    assertThat(ms(reports.getLast())).isBetween(995L, 1005L);
  }

  @Test
  void anEagerStepFreesTheSiblingsOfItsFirstLeaf() throws Exception {
    List<StepReport> reports = run("tree", 64, 50, PaceTest::eager);
    assertThat(count(reports.getFirst(), Vertex.Kind.SPAWN)).isEqualTo(7);
    assertThat(reports.getFirst().hasBegun()).isTrue();
    assertThat(reports.getLast().hasOutcome()).isTrue();
  }

  @Test
  void onceItsValuesAreKnownToBeLargeASmallSubtreeIsNotCut() throws Exception {
    String source =
        """
        public record Job(int n) implements Task<byte[]> {
          public Step<byte[]> run() {
            if (n > 1) {
              return Step.all(List.of(new Job(n / 2), new Job(n / 2)))
                  .then(v -> Step.done(v.get(0)));
            }
            for (int i = 0; i < 20; i++) { byte[] fuel = new byte[500_100]; }
            return Step.done(new byte[8_000_000]);
          }
        }
        """;
    JobPackage job = TestJobs.source(source, "4");
    List<StepReport> firstReports =
        TestJobs.with(
            TestJobs.load(job),
            program ->
                List.of(
                    TestHost.run(program, eager(TestHost.order(job.root())), () -> 250_000)
                        .getFirst(),
                    TestHost.run(program, eager(TestHost.order(job.root())), () -> 250_000)
                        .getFirst()));
    assertThat(firstReports).extracting(StepReport::hasOutcome).containsExactly(false, true);
  }

  @Test
  void anEagerStepWithNothingWorthMovingIsLazy() throws Exception {
    assertThat(ms(run("chain", 1000, 10, PaceTest::eager).getFirst())).isBetween(200L, 420L);
    assertThat(run("rounds", 400, 0, PaceTest::eager))
        .singleElement()
        .matches(StepReport::hasOutcome);
    assertThat(ms(run("rounds", 400, 5, PaceTest::eager).getFirst())).isLessThan(5);
  }

  @Test
  void aLargeGraphOfSlotsIsReportedAtOnceUnlessItsTasksAreTiny() throws Exception {
    StepReport report = run("wave", 12, 20, PaceTest::lazy).getFirst();
    assertThat(ms(report)).isLessThan(5);
    assertThat(count(report, Vertex.Kind.THEN)).isEqualTo(143);
    assertThat(run("wave", 12, 0, PaceTest::eager)).singleElement().matches(StepReport::hasOutcome);
  }

  @Test
  void aHostEndsWhereItIsToldUnlessThatIsFarOff() throws Exception {
    StepReport told = run("tree", 1024, 10, o -> o.setEager(true).setCut(Cuts.after(300))).get(0);
    assertThat(told.getCut()).isEqualTo(Cuts.after(300));
    assertThat(ms(told)).isGreaterThan(Cuts.LONGEST_MS);
    StepReport far = run("tree", 1024, 10, o -> o.setCut(Cuts.after(1 << 30))).getFirst();
    assertThat(ms(far)).isBetween(3150L, 3300L);
  }

  @Test
  void noClockCutsACheckAndItsBoundHolds() throws Exception {
    List<StepReport> whole = run("tree", 4, 1000, o -> o.setEager(true).setMaxFuel(1L << 60));
    assertThat(whole).singleElement().matches(StepReport::hasOutcome);
    long half = whole.getFirst().getFuel() / 2;
    StepReport bounded = run("tree", 4, 1000, o -> o.setMaxFuel(half)).getFirst();
    assertThat(bounded.getOutOfFuel()).isTrue();
    assertThat(bounded.getFuel()).isBetween(half, half + half / 100);
    assertThat(run("rounds", 400, 0, o -> o.setMaxFuel(100_000)).getFirst().getOutOfFuel())
        .isTrue();
  }

  @Test
  void aCheckWithNoCutAndNoBoundStillEndsAfterAFewSeconds() throws Exception {
    JobPackage job =
        TestJobs.prepare(TestJobs.ROOT.resolve("examples/Tree.java"), "binary", "1000000", "50");
    StepReport report =
        TestJobs.with(TestJobs.load(job), it -> TestHost.step(it, job.root(), Limits.STANDARD));
    assertThat(report.hasGraph()).isTrue();
    assertThat(report.getFuel()).isBetween(Cuts.MAX_FUEL, Cuts.MAX_FUEL * 11 / 10);
  }

  @Test
  void theSpanIsTheLongestChain() throws Exception {
    StepReport tree = run("tree", 8, 10, PaceTest::lazy).getFirst();
    assertThat(tree.getSpanMicros()).isBetween(10_000L, 12_000L);
    StepReport chain = run("chain", 8, 10, PaceTest::lazy).getFirst();
    assertThat(chain.getSpanMicros()).isEqualTo(chain.getCpuMicros());
  }
}
