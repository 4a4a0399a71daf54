package quarry.sim.liars;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import quarry.core.blobs.Chunks;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.wire.Submission;

/** Jobs that go before their researcher's others. */
final class UrgentJobs {
  private UrgentJobs() {}

  static void submit(Researcher researcher, JobSpec spec, Consumer<Submission> signed) {
    ByteString code = ByteString.copyFromUtf8("urgent");
    var draft = Submission.Body.newBuilder().setRuntimeVersion(1).setCollusion(1).setPriority(5);
    draft.setCode(Chunks.split("job.jar", code).blob()).setRoot(spec.root());
    researcher
        .client(List.of())
        .submit(draft.build(), _ -> code, it -> signed.accept(it.getSubmission()), _ -> {});
  }
}
