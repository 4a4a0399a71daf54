package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.Hash;
import quarry.runtime.job.JobPackage;
import quarry.runtime.worker.Frames;
import quarry.wire.StepReport;
import quarry.wire.Submission;
import quarry.wire.Task;

@Timeout(180)
class SeveralRuntimesTest {
  @TempDir Path folder;

  @Test
  void eachJobRunsInItsOwnRuntimesWorkerAndTheyDivideTheMemory() throws Exception {
    try (LonePeer peer = peerWith(ParityWorker.COMMAND, 614)) {
      assertThat(peer.workers.runtimes()).containsExactly(JobPackage.RUNTIME, ParityWorker.RUNTIME);
      var java = peer.solve(peer.job(fibonacci()));
      var parity = peer.solve(parityOf("odd", 0));
      assertThat(peer.valueOf(peer.await(java))).hasToString("55");
      assertThat(peer.valueOf(peer.await(parity))).isEqualTo(false);
      assertThat(workersWithHeap(307)).isEqualTo(2);
      assertThat(workersWithHeap(614)).isZero();
    }
  }

  @Test
  void largeStepsOfTwoRuntimesTakeTurnsAtTheWholeHeap() throws Exception {
    try (LonePeer peer = peerWith(ParityWorker.COMMAND, 618)) {
      Job endless = parityOf("", 100);
      Job large = peer.job(fibonacci(), 100);
      Workers.Step first = peer.workers.run(endless, LonePeer.root(endless), _ -> {});
      assertThat(peer.workers.hasRoom(parityOf("even", 100))).isTrue();
      assertThat(peer.workers.hasRoom(large)).isFalse();
      CompletableFuture<StepReport> waiting = peer.start(large, LonePeer.root(large));
      assertThat(peer.workers.hasRoom(parityOf("even", 100)))
          .as("it may not jump the queue")
          .isFalse();
      first.cancel();
      assertThat(peer.await(waiting).hasTrouble()).isFalse();
      assertThat(peer.valueOf(peer.await(peer.solve(parityOf("even", 100))))).isEqualTo(true);
      peer.passUntil(() -> workersWithHeap(618) == 1);
    }
  }

  @Test
  void aWorkerOfAnotherPipeVersionIsNotUsedAndStopsNoOtherRuntime() throws Exception {
    try (LonePeer peer = peerWith(ParityWorker.speaking(Frames.PIPE_VERSION + 1), 622)) {
      Job job = parityOf("even", 0);
      assertThat(peer.await(peer.solve(job)).getTrouble()).contains("version 2 of the pipe");
      assertThat(peer.workers.canRun(job)).isFalse();
      assertThat(peer.workers.breakdown()).isEmpty();
      assertThat(peer.valueOf(peer.await(peer.solve(peer.job(fibonacci()))))).hasToString("55");
    }
  }

  private LonePeer peerWith(WorkerCommand parity, int heapMiB) throws IOException {
    var runtimes = Map.of(JobPackage.RUNTIME, WorkerCommand.BUILT_IN, ParityWorker.RUNTIME, parity);
    return new LonePeer(folder, runtimes, heapMiB);
  }

  private JobPackage fibonacci() throws Exception {
    Path source = Path.of(System.getProperty("quarry.root"), "examples", "Fib.java");
    return JobPackage.prepare(source, List.of("10"), List.of(), folder.resolve("cache"));
  }

  private static Job parityOf(String word, int memoryMiB) {
    Submission.Body body =
        Submission.Body.newBuilder()
            .setRuntime(ParityWorker.RUNTIME)
            .setRoot(Task.newBuilder().setBody(ByteString.copyFromUtf8(word)))
            .setMemoryMib(memoryMiB)
            .build();
    Hash id = Job.idOf(body);
    return new Job(id, LonePeer.researcher(0), Submission.newBuilder().setBody(body).build());
  }

  private static long workersWithHeap(int mib) {
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("-Xmx" + mib + "m"))
        .count();
  }
}
