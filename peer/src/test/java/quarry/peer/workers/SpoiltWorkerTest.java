package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.workers.LonePeer.root;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.runtime.job.JobPackage;
import quarry.wire.StepReport;
import quarry.wire.Submission;

/** Jobs share a worker process. Nothing that one leaves there may change what another gives. */
@Timeout(120)
class SpoiltWorkerTest {
  private static final String SINE =
      """
      public record Job() implements Task<Double> {
        public Step<Double> run() { return Step.done(Math.sin(1)); }
      }
      """;

  @TempDir Path folder;

  /** The JDK runs the other handlers while the overflow passes, each with a little more stack. */
  @Test
  void aStackOverflowSpoilsNoClassForOtherJobs() throws Exception {
    // An error takes a minute to pass through millions of compiled frames.
    String interpreted = "-XX:CompileCommand=exclude,java.util.stream.Streams$1::run";
    try (LonePeer peer = new LonePeer(folder, 2048, interpreted)) {
      Job deep =
          job(
              peer,
              "first",
              """
              public record Job() implements Task<Integer> {
                public Step<Integer> run() {
                  int[] calls = {0};
                  Runnable sine = () -> { if (calls[0]++ < 5_000) Math.sin(1); };
                  var stream = List.of(1).stream();
                  for (int i = 0; i < 10_000_000; i++) stream = stream.onClose(sine);
                  stream.close();
                  return Step.done(0);
                }
              }
              """);
      StepReport overflow = peer.await(peer.start(deep, root(deep)));
      assertThat(overflow.getTrouble()).as("%s", overflow).contains("StackOverflowError");

      assertThat(valueOf(peer, job(peer, "second", SINE))).isEqualTo(Math.sin(1));
    }
  }

  /** The first word of a job's ID follows from its owner and its nonce alone. */
  @Test
  void jobsWithOneNonceShareNoTable() throws Exception {
    String source =
        """
        public record Job() implements SharedTask<Long> {
          public Step<Long> run() { return Step.done(VALUE); }
        }
        """;
    try (LonePeer peer = new LonePeer(folder, 95)) {
      Job one = job(peer, "same", source.replace("VALUE", "1L"));
      Job two = job(peer, "same", source.replace("VALUE", "2L"));
      assertThat(one.id()).isNotEqualTo(two.id());

      assertThat(valueOf(peer, one)).isEqualTo(1L);
      assertThat(valueOf(peer, two)).isEqualTo(2L);
    }
  }

  /** How deep the JDK gets depends on what the worker has compiled, and this call hides that. */
  @Test
  void aStackOverflowInAPatternIsNoOutcome() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 2048)) {
      Job job =
          job(
              peer,
              "only",
              """
              public record Job() implements Task<Integer> {
                public Step<Integer> run() {
                  String nested = "(?:".repeat(1_000_000) + "a" + ")".repeat(1_000_000);
                  return Step.done(java.util.regex.Pattern.compile(nested).flags());
                }
              }
              """);
      assertThat(peer.await(peer.solve(job)).getTrouble())
          .startsWith("Job.run (Job.java:5) overflows the stack");
    }
  }

  @Test
  void anOverflowNamesItsLineAndEndsTheWorkerOnceAndTheStepBesideItGoesOn() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 2047)) {
      Job endless =
          job(
              peer,
              "first",
              """
              public record Job() implements Task<Integer> {
                public Step<Integer> run() {
                  List<Object> a = new ArrayList<>();
                  String nested = "(?:".repeat(3_000_000) + "a" + ")".repeat(3_000_000);
                  try { return Step.done(java.util.regex.Pattern.compile(nested).flags()); } finally { a.clear(); }
                }
              }
              """);
      Job sine = job(peer, "second", SINE);
      CompletableFuture<StepReport> beside = new CompletableFuture<>();
      Workers.Step paused = peer.workers.run(sine, root(sine), beside::complete);
      paused.setPaused(true);
      peer.passUntil(() -> !peer.workers.confinement().isEmpty());
      ProcessHandle first = peer.processes().getFirst();

      assertThat(peer.await(peer.solve(endless)).getTrouble())
          .startsWith("Job.run (Job.java:6) overflows the stack");
      paused.setPaused(false);
      assertThat(peer.valueOf(peer.await(beside))).isEqualTo(Math.sin(1));
      assertThat(first.isAlive()).isFalse();

      ProcessHandle second = peer.processes().getFirst();
      assertThat(peer.await(peer.solve(endless)).hasTrouble()).isTrue();
      assertThat(valueOf(peer, sine)).isEqualTo(Math.sin(1));
      assertThat(second.isAlive()).isTrue();
    }
  }

  /** The natural order is an enum of the JDK's, and keeps the hash code of its first use. */
  @Test
  void theNaturalOrderHasOneHashCodeInEveryWorker() throws Exception {
    String source =
        """
        public record Job() implements Task<Integer> {
          record Key(int n, Comparator<String> order) {}
          public Step<Integer> run() {
            return Step.done(new Key(1, Comparator.naturalOrder()).hashCode());
          }
        }
        """;
    try (LonePeer cold = new LonePeer(folder.resolve("cold"), 94);
        LonePeer warm = new LonePeer(folder.resolve("warm"), 95)) {
      valueOf(warm, job(warm, "first", SINE));

      assertThat(valueOf(warm, job(warm, "second", source)))
          .isEqualTo(valueOf(cold, job(cold, "second", source)));
    }
  }

  private static Object valueOf(LonePeer peer, Job job) throws InterruptedException {
    return peer.valueOf(peer.await(peer.solve(job)));
  }

  private Job job(LonePeer peer, String nonce, String source) throws Exception {
    String imports = "import java.util.*; import quarry.api.*;\n";
    Path file = Files.writeString(folder.resolve("Job.java"), imports + source);
    Job job = peer.job(JobPackage.prepare(file, List.of(), List.of(), folder));
    Submission.Body body = job.body().toBuilder().setNonce(ByteString.copyFromUtf8(nonce)).build();
    return new Job(Job.idOf(body), job.owner(), Submission.newBuilder().setBody(body).build());
  }
}
