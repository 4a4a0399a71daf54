package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.runtime.job.JobPackage;

/** No process ever has the code of two researchers. */
@Timeout(120)
class ResearchersApartTest {
  private static final String SPIN =
      """
      import quarry.api.*;
      public record Spin() implements Task<Long> {
        public Step<Long> run() {
          long odd = 1;
          while (odd != 0) odd *= 3;
          return Step.done(odd);
        }
      }
      """;

  @TempDir Path folder;

  /** A job that declares 100 MiB runs in the annex. */
  @ParameterizedTest
  @CsvSource({"171, 0", "172, 100"})
  void eachResearcherGetsANewWorkerAndIdleOnesMakeRoom(int heapMiB, int declaredMiB)
      throws Exception {
    try (LonePeer peer = new LonePeer(folder, heapMiB)) {
      Set<ProcessHandle> seen = new HashSet<>();
      for (int researcher = 1; researcher <= 3; researcher++) {
        peer.researcher = LonePeer.researcher(researcher);
        for (int n : List.of(researcher, 10 + researcher)) {
          peer.valueOf(peer.await(peer.solve(peer.job(fib(n), declaredMiB))));
          seen.addAll(peer.processes());
        }
        assertThat(seen).hasSize(researcher);
        peer.passUntil(() -> peer.processes().size() == 1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"173, 0", "174, 20"})
  void anEndlessStepHoldsUpNoOtherResearcher(int heapMiB, int declaredMiB) throws Exception {
    try (LonePeer peer = new LonePeer(folder, heapMiB)) {
      Job endless = peer.job(fib(60), declaredMiB);
      peer.workers.run(endless, LonePeer.root(endless), _ -> {}).setPaused(true);
      peer.researcher = LonePeer.researcher(1);

      Job tiny = peer.job(fib(10), declaredMiB);
      assertThat(peer.workers.hasRoom(tiny)).isTrue();
      assertThat(peer.valueOf(peer.await(peer.solve(tiny)))).isEqualTo(55L);
      assertThat(peer.processes()).hasSize(2);
    }
  }

  @Test
  void aSpareWorkerServesTheNextResearcherAndNobodyElse() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 1031)) {
      peer.workers.warm(peer.job(fib(1)).runtime());
      IntSupplier processes = () -> peer.processes().size() + LonePeer.withHeap(1031 / 4).size();
      peer.passUntil(() -> processes.getAsInt() == 1);
      for (int researcher = 1; researcher <= 2; researcher++) {
        peer.researcher = LonePeer.researcher(researcher);
        peer.valueOf(peer.await(peer.solve(peer.job(fib(5)))));
        assertThat(processes.getAsInt()).isEqualTo(researcher);
        peer.workers.tenants().startSpare();
        peer.workers.tenants().startSpare();
        int expected = researcher + 1;
        peer.passUntil(() -> processes.getAsInt() == expected);
      }
      peer.workers.tenants().dismiss(LonePeer.researcher(1));
      assertThat(peer.workers.tenants().all()).containsExactly(LonePeer.researcher(2));
    }
  }

  @Test
  void onlyAsManyResearchersWaitForCoresAsTheMemoryHolds() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 513)) {
      List<Workers.Step> steps = new ArrayList<>();
      JobPackage endless = fib(60);
      Job job = peer.job(endless);
      while (steps.size() < 5 && peer.workers.hasRoom(job)) {
        steps.add(peer.workers.run(job, LonePeer.root(job), _ -> {}));
        steps.getLast().setPaused(true);
        peer.researcher = LonePeer.researcher(steps.size());
        job = peer.job(endless);
      }
      assertThat(steps).hasSize(2);
      assertThat(peer.workers.takesRoom(job)).as("it has room kept for it").isTrue();
      steps.getFirst().cancel();
      assertThat(peer.workers.hasRoom(job)).isTrue();
    }
  }

  @Test
  void longStepsWithLittleDataKeepNobodyFromAnIdleCore() throws Exception {
    Path source = Files.writeString(folder.resolve("Spin.java"), SPIN);
    JobPackage spin = JobPackage.prepare(source, List.of(), List.of(), folder);
    try (LonePeer peer = new LonePeer(folder, 300)) {
      for (int researcher = 1; researcher <= 3; researcher++) {
        Job endless = peer.job(spin);
        peer.workers.run(endless, LonePeer.root(endless), _ -> {});
        peer.researcher = LonePeer.researcher(researcher);
      }
      Job tiny = peer.job(fib(10));
      assertThat(peer.workers.hasRoom(tiny)).as("before their heaps are known").isFalse();

      peer.passUntil(() -> peer.workers.hasRoom(tiny));
      assertThat(peer.valueOf(peer.await(peer.solve(tiny)))).isEqualTo(55L);
    }
  }

  @Test
  void thoseWithLargeHeapsDo() throws Exception {
    Path source = Files.writeString(folder.resolve("Spin.java"), SPIN);
    JobPackage spin = JobPackage.prepare(source, List.of(), List.of(), folder);
    try (LonePeer peer = new LonePeer(folder, 251, "-Xms100m")) {
      for (int researcher = 1; researcher <= 2; researcher++) {
        Job endless = peer.job(spin);
        peer.workers.run(endless, LonePeer.root(endless), _ -> {});
        peer.researcher = LonePeer.researcher(researcher);
      }
      peer.passUntil(() -> peer.processes().size() == 2);
      for (ProcessHandle worker : peer.processes()) {
        peer.passCpu(worker, 3);
      }

      assertThat(peer.workers.hasRoom(peer.job(spin))).isFalse();
    }
  }

  @Test
  void theLargeHeapChangesResearchersOnlyAfterATurn() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 175)) {
      Job first = peer.job(fib(1), 170);
      peer.researcher = LonePeer.researcher(1);
      Job second = peer.job(fib(2), 170);

      assertThat(orderOfEnds(peer, first, second, first, second))
          .containsExactly(first, first, second, second);
      assertThat(peer.workers.hasTurn(second)).isTrue();

      IntStream.range(0, Annex.TURN_TICKS).forEach(_ -> peer.workers.tick());
      assertThat(orderOfEnds(peer, second, second, first)).containsExactly(second, first, second);
    }
  }

  private static List<Job> orderOfEnds(LonePeer peer, Job... jobs) throws InterruptedException {
    List<Job> ended = new ArrayList<>();
    for (Job job : jobs) {
      peer.workers.run(job, LonePeer.root(job), _ -> ended.add(job));
    }
    peer.passUntil(() -> ended.size() == jobs.length);
    return ended;
  }

  private JobPackage fib(int n) throws Exception {
    Path source = Path.of(System.getProperty("quarry.root"), "examples/Fib.java");
    return JobPackage.prepare(source, List.of("" + n), List.of(), folder);
  }
}
