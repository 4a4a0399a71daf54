package quarry.peer.workers;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quarry.core.job.Job;
import quarry.runtime.job.JobPackage;
import quarry.wire.StepReport;

/**
 * Times jobs on one peer's workers, with no grid. Arguments: the slots, then jobs such as
 * "examples/Fib.java 30", which run in turn. A job after a "+" runs over and over beside the one
 * before it, and one after a "*" only times the round trip of its first step.
 */
public final class WorkersBenchmark {
  private static final int TRIPS = 20_000;

  private WorkersBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory("workers-benchmark");
    String[] flags = System.getProperty("worker.flags", "-Xshare:auto").split(",", -1);
    try (LonePeer peer = new LonePeer(folder, ProcessWorkers.Options.DEFAULT.heapMiB(), flags)) {
      peer.slots = Integer.parseInt(args[0]);
      Job[] jobs = new Job[args.length];
      for (int i = 1; i < args.length; i++) {
        List<String> words = List.of(args[i].replaceFirst("^[+*]", "").split(" ", -1));
        List<String> rest = words.subList(1, words.size());
        jobs[i] = peer.job(JobPackage.prepare(Path.of(words.getFirst()), rest, List.of(), folder));
      }
      peer.workers.warm(JobPackage.RUNTIME);
      peer.events.take().run();
      Thread.sleep(3000);
      for (int i = 1; i < args.length; i++) {
        System.out.println(args[i]);
        if (args[i].startsWith("*")) {
          trips(peer, jobs[i]);
        } else {
          boolean beside = i + 1 < args.length && args[i + 1].startsWith("+");
          whole(peer, jobs[i], beside ? jobs[++i] : null);
        }
      }
    }
  }

  private static void trips(LonePeer peer, Job job) throws InterruptedException {
    long[] micros = new long[TRIPS];
    for (int i = 0; i < TRIPS; i++) {
      long start = System.nanoTime();
      peer.await(peer.start(job, LonePeer.root(job)));
      micros[i] = (System.nanoTime() - start) / 1000;
    }
    long first = micros[0];
    Arrays.sort(micros, 0, 200);
    Arrays.sort(micros, TRIPS / 2, TRIPS);
    System.out.printf(
        "  first %d us; median of the first 200 %d us, of the last half %d us%n",
        first, micros[100], micros[TRIPS * 3 / 4]);
  }

  private static void whole(LonePeer peer, Job job, Job beside) throws Exception {
    peer.log.clear();
    int payloadsBefore = peer.payloads.list().size();
    long bytesBefore = peer.payloads.usedBytes();
    long start = System.nanoTime();
    CompletableFuture<StepReport> end = peer.solve(job);
    while (beside != null && !end.isDone()) {
      long from = System.nanoTime();
      peer.await(peer.start(beside, LonePeer.root(beside)));
      long ms = (System.nanoTime() - from) / 1_000_000;
      System.out.printf(" %d ms", ms);
    }
    StepReport report = peer.await(end);
    System.out.printf(
        "  %.3f s, CPU %.3f s, %d steps, reports %d KB, the largest %d KB, %d payloads of %d MB: %.300s%n",
        (System.nanoTime() - start) / 1e9,
        peer.log.stream().mapToLong(ran -> ran.report().getCpuMicros()).sum() / 1e6,
        peer.log.size(),
        peer.log.stream().mapToLong(ran -> ran.report().getSerializedSize()).sum() >> 10,
        peer.log.stream().mapToLong(ran -> ran.report().getSerializedSize()).max().orElse(0) >> 10,
        peer.payloads.list().size() - payloadsBefore,
        (peer.payloads.usedBytes() - bytesBefore) >> 20,
        report.getOutcome().hasValue() ? peer.valueOf(report) : report);
  }
}
