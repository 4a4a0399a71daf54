package quarry.core.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.Script;
import quarry.core.identity.PeerId;
import quarry.core.job.AwaitedJobs;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Fact;
import quarry.wire.Progress;
import quarry.wire.Submission;

/** One keeper of a job that reads the results of two others. */
class AwaitingRootsTest {
  private final Script script = new Script();
  private final Hash first = script.job(1, 1, 0).id();
  private final Hash second = script.job(2, 1, 0).id();
  private final Job stage = reading(List.of(first.bytes(), second.bytes()));
  private final Map<Hash, ClientReply> ends = new HashMap<>();
  private final List<Hash> started = new ArrayList<>();
  private final Roots roots = new AwaitingRoots(new Starts(), script.env.clock(), this::find);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStartsOnceBothHaveEnded(boolean afterARestart) {
    roots.keep(stage, List.of(), afterARestart, _ -> {});
    assertWaitsFor(first, "no peer in reach");
    ends.put(first, end().build());
    assertWaitsFor(second, "no peer in reach");
    ends.put(second, end().build());
    script.pass(5_000);

    assertThat(started).containsExactly(stage.id());
  }

  @Test
  void aKeeperThatRestartsRunsItThoughAnInputsVotersAreConvictedSince() {
    ends.put(first, end().build());
    ends.put(second, end().build());
    roots.keep(stage, List.of(), false, _ -> {});
    script.pass(5_000);
    ClientReply.Builder doubted = end();
    doubted.getFoundBuilder().addConvicted(ByteString.copyFromUtf8("a proof"));
    ends.put(second, doubted.build());
    new AwaitingRoots(new Starts(), script.env.clock(), this::find)
        .keep(stage, List.of(), true, _ -> {});
    script.pass(5_000);

    assertThat(started).hasSize(2);
  }

  @Test
  void aDroppedJobNeverStarts() {
    roots.keep(stage, List.of(), false, _ -> {});
    ends.put(first, end().build());
    assertWaitsFor(second, "no peer in reach");
    ends.put(second, end().build());
    roots.drop(stage.id());
    script.pass(5_000);

    assertThat(started).isEmpty();
  }

  private void assertWaitsFor(Hash job, String why) {
    script.pass(5_000);
    assertThat(started).isEmpty();
    assertThat(roots.progress(stage.id()).getWaitReason()).contains(job.toString(), why);
  }

  private Job reading(List<ByteString> jobs) {
    var body = Submission.Body.newBuilder().setAdditions(AwaitedJobs.encode(jobs));
    return Job.verify(Job.sign(body, script.signer(0)), script.env.trust().signatures());
  }

  private static ClientReply.Builder end() {
    ClientReply.Builder reply = ClientReply.newBuilder();
    reply.getFoundBuilder().getRecordBuilder().getEndBuilder();
    return reply;
  }

  private void find(ClientRequest request, Consumer<ClientReply> answer) {
    Hash job = Hash.from(request.getFind().getJobId());
    answer.accept(ends.getOrDefault(job, ClientReply.getDefaultInstance()));
  }

  private final class Starts implements Roots {
    @Override
    public void keep(Job job, List<PeerId> committee, boolean resumed, Consumer<Fact> certified) {
      started.add(job.id());
    }

    @Override
    public void drop(Hash jobId) {}

    @Override
    public Progress progress(Hash jobId) {
      return Progress.getDefaultInstance();
    }
  }
}
