package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.workers.LonePeer.root;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.Cuts;
import quarry.model.Join;
import quarry.model.Named;
import quarry.runtime.job.JobPackage;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Tasks that need much memory, and values that take much, in real worker processes. */
@Timeout(120)
class MemoryTest {
  private static final String SOURCE =
      """
      import java.util.*;
      import quarry.api.*;
      public record Big(String name, int n, int mib) implements Task<Object> {
        public Step<Object> run() {
          int mib = this.mib;
          if (name.equals("uses")) {
            return Step.all(n, i -> new Big("use", 100_000_000, mib)).then(v -> Step.done(v.size()));
          }
          if (name.equals("values")) {
            return Step.all(n, i -> new Big("value", i, mib)).then(values -> {
              long sum = 0;
              for (Object value : values) for (long x : (long[]) value) sum += x;
              return Step.done(sum);
            });
          }
          if (name.equals("value")) {
            long[] value = new long[mib << 17];
            for (int i = 0; i < value.length; i++) value[i] = i + n;
            return Step.done(value);
          }
          List<long[]> kept = new ArrayList<>();
          for (int i = 0; i < 16 * mib; i++) kept.add(new long[8192]);
          long x = 1;
          for (long i = 0; i < n; i++) x = x * 31 + (x >>> 7);
          return Step.done(x == 0 ? -1 : kept.size() / 16);
        }
      }
      """;

  @TempDir Path folder;

  private JobPackage prepare(String name, int n, int mib) throws Exception {
    Path source = Files.writeString(folder.resolve("Big.java"), SOURCE);
    return JobPackage.prepare(source, List.of(name, "" + n, "" + mib), List.of(), folder);
  }

  private static List<ProcessHandle> processes(int heapMiB) {
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("-Xmx" + heapMiB + "m"))
        .toList();
  }

  @Test
  void aHogIsNamedAndThenLeavesTheSharedWorkerAlone() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 201)) {
      Job hog = peer.job(prepare("use", 0, 500));
      Job small = peer.job(prepare("use", 0, 0));
      StepReport death = peer.await(peer.start(hog, root(hog)));
      assertThat(death.getFatal()).as("so small a heap says nothing of the task").isFalse();
      assertThat(death.getTrouble())
          .startsWith("Big[name=use, n=0, mib=500] needs more than the 201 MiB of memory");
      // It may have died once, if the hog was quicker than the order to move.
      peer.await(peer.start(small, root(small)));
      List<ProcessHandle> shared = processes(201);

      CompletableFuture<StepReport> again = peer.start(hog, root(hog));
      assertThat(peer.workers.hasRoom(hog)).isFalse();
      assertThat(peer.workers.hasRoom(small)).isTrue();
      assertThat(peer.await(again).hasTrouble()).isTrue();
      assertThat(peer.workers.hasRoom(hog)).isTrue();
      assertThat(shared).isNotEmpty().allMatch(ProcessHandle::isAlive);
    }
  }

  @Test
  void tasksThatFitAloneAllEndAndThenRunWithFewerNeighbours() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 202)) {
      Job job = peer.job(prepare("use", 300_000_000, 60));
      List<CompletableFuture<StepReport>> reports = new ArrayList<>();
      for (int i = 0; i < 6; i++) {
        reports.add(peer.start(job, root(job)));
      }
      for (CompletableFuture<StepReport> report : reports) {
        assertThat(peer.valueOf(peer.await(report))).isEqualTo(60);
      }
      int together = 0;
      for (; together < 6 && peer.workers.hasRoom(job); together++) {
        peer.workers.run(job, root(job), _ -> {});
      }
      assertThat(together).isEqualTo(2);
    }
  }

  @Test
  void aJobThatDeclaresItsMemoryGoesOnlyWhereItFitsAndKillsNothing() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 203)) {
      JobPackage uses = prepare("uses", 4, 120);
      assertThat(peer.workers.canRun(peer.job(uses, 204))).isFalse();
      assertThat(peer.workers.canRun(peer.job(uses, -1))).isFalse();
      Job job = peer.job(uses, 130);
      assertThat(peer.workers.canRun(job)).isTrue();
      peer.slots = 4;
      peer.await(peer.start(job, root(job).toBuilder().setCut(Cuts.after(1)).build()));
      List<ProcessHandle> started = processes(203);
      assertThat(peer.valueOf(peer.await(peer.solve(job)))).isEqualTo(4);
      assertThat(started).hasSize(1).allMatch(ProcessHandle::isAlive);
    }
  }

  @Test
  void aPausedStepDoesNotKeepAnotherFromItsMemory() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 104)) {
      Job job = peer.job(prepare("use", 100_000_000, 1), 100);
      Workers.Step first = peer.workers.run(job, root(job), _ -> {});
      first.setPaused(true);
      assertThat(peer.valueOf(peer.await(peer.start(job, root(job))))).isEqualTo(1);
    }
  }

  @Test
  void theLargestValuesAndJoinFitInTheDefaultHeapAndLargerOnesAreRefused() throws Exception {
    try (LonePeer peer = new LonePeer(folder, ProcessWorkers.Options.DEFAULT.heapMiB())) {
      peer.slots = 1;
      long length = 256 << 17;
      assertThat(peer.valueOf(peer.await(peer.solve(peer.job(prepare("values", 2, 256))))))
          .isEqualTo(length * length);
      assertThat(peer.log).allMatch(ran -> ran.report().getSerializedSize() < 20_000);
      assertThat(failure(peer, prepare("value", 0, 258))).contains("more than 256 MiB");
    }
  }

  /** With no bound on its fuel, the clock would end the step sooner on a slow machine. */
  private static StepOrder cutAt(Job job, ByteString cut) {
    return root(job).toBuilder().setCut(cut).setMaxFuel(Long.MAX_VALUE).build();
  }

  private static String failure(LonePeer peer, JobPackage job) throws InterruptedException {
    return peer.await(peer.solve(peer.job(job))).getOutcome().getFailure().getMessage();
  }

  @Test
  void stepsOnPayloadsPassTheirChecksAndAMissingOneIsTrouble() throws Exception {
    Job job;
    LonePeer.Ran last;
    try (LonePeer peer = new LonePeer(folder, 305)) {
      job = peer.job(prepare("values", 3, 5));
      StepReport spawned = peer.await(peer.start(job, cutAt(job, Cuts.after(4))));
      assertThat(Named.by(spawned)).hasSize(6);
      last = new LonePeer.Ran(job.body().getRoot(), spawned);
      peer.check(job, last);
    }
    try (LonePeer peer = new LonePeer(folder, 305)) {
      job = peer.job(prepare("values", 3, 5));
      Task[] fired = new Task[1];
      var _ = new Join(last.report().getGraph(), (_, task) -> fired[0] = task);
      StepOrder order = StepOrder.newBuilder().setTask(fired[0]).build();
      assertThat(peer.await(peer.start(job, order)).getTrouble()).contains("not on this machine");
      peer.await(peer.start(job, cutAt(job, last.report().getCut())));
      assertThat(peer.await(peer.start(job, order)).getOutcome().hasValue()).isTrue();
    }
  }
}
