package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.blobs.Chunks;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Submission;

/** Two researchers' jobs with {@code --memory}, on peers of four cores and the default heap. */
class HungryRivalsTest {

  private final Grid grid = new Grid(1, new Fleet(8, 1, 4, 4, 1));

  @ParameterizedTest
  @ValueSource(ints = {400, 1024, 1536})
  void aSmallJobRunsBesideAnotherResearchersLargeOne(int smallJobsMib) {

    grid.start();
    submit("large", JobSpec.of(Shape.BINARY, 1_000_000, 500).withTailUpToMs(5_000), 400);
    grid.world().runFor(30_000);
    assertThat(ends(submit("small", JobSpec.of(Shape.BINARY, 4, 50), smallJobsMib), 60_000))
        .isTrue();
  }

  /** The second is too large for any favour, and has only its researcher's share. */
  @ParameterizedTest
  @CsvSource({"400, 1024", "400, 1536", "1536, 400", "1024, 1024"})
  void twoLargeJobsShareTheGrid(int firstMib, int secondMib) {
    grid.start();
    submit("first", JobSpec.of(Shape.BINARY, 1_000_000, 500).withTailUpToMs(5_000), firstMib);
    grid.world().runFor(30_000);
    // With its checks, 100 s on four cores.
    assertThat(ends(submit("second", JobSpec.of(Shape.BINARY, 400, 500), secondMib), 200_000))
        .isTrue();
  }

  private boolean ends(List<Hash> id, long withinMs) {
    grid.world().runFor(withinMs);
    List<Answer<JobStatus>> answers = new ArrayList<>();
    grid.newResearcher(0).client(List.of()).status(id.getFirst(), answers::add);
    grid.world().runUntil(() -> !answers.isEmpty(), 20_000);
    return answers.getFirst() instanceof Answer.Got<JobStatus>(JobStatus status)
        && status.chain().hasEnded();
  }

  /** The list gets its ID. */
  private List<Hash> submit(String name, JobSpec spec, int memoryMib) {
    ByteString code = ByteString.copyFromUtf8(name.repeat(100));
    Submission.Body draft =
        Submission.Body.newBuilder()
            .setName(name)
            .setRuntimeVersion(1)
            .setCode(Chunks.split("job.jar", code).blob())
            .setRoot(spec.root())
            .setCollusion(1)
            .setMemoryMib(memoryMib)
            .build();
    List<Hash> id = new ArrayList<>();
    grid.newResearcher(0)
        .client(List.of())
        .submit(
            draft,
            _ -> code,
            signed -> id.add(Job.idOf(signed.getSubmission().getBody())),
            _ -> {});
    return id;
  }
}
