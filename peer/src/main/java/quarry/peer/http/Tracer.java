package quarry.peer.http;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.model.inputs.InputData;
import quarry.peer.client.GridClient;
import quarry.peer.http.Problem.Kind;
import quarry.peer.workers.ChildJvm;
import quarry.peer.workers.ProcessWorkers;
import quarry.runtime.worker.InstalledRuntime;
import quarry.wire.Failure;
import quarry.wire.JobListing;
import quarry.wire.PackagingRequest;

/**
 * Finds a failure's lines and causes, which peers do not sign, by running its task again in a
 * confined process. That is not the one that starts jobs, so a slow task holds up no submission.
 */
final class Tracer implements AutoCloseable {
  private final Stage stage =
      new Stage(
          "replaying",
          ChildJvm.builder(
              InstalledRuntime.Role.STARTER, new ProcessWorkers.Options(1024, List.of())));

  String trace(Chain chain, GridClient client) throws IOException, InterruptedException {
    if (chain.state() != JobListing.State.FAILED || chain.outcome() == null) {
      throw new Problem(Kind.NOT_FOUND, "this job did not end with the failure of a task");
    }
    Job job = chain.job();
    Failure failure = Objects.requireNonNull(client.whole(chain).outcome()).getFailure();
    if (!failure.hasTask() || !InstalledRuntime.CURRENT.names().contains(job.runtime())) {
      throw new Problem(
          Kind.REFUSED,
          "the failed task was not kept, or is of another release; `quarry run` finds it again");
    }
    InputData inputs = client.inputs(job);
    byte[] jar = client.download(job, job.body().getCode());
    PackagingRequest request =
        PackagingRequest.newBuilder()
            .addCode(
                PackagingRequest.File.newBuilder().setData(UnsafeByteOperations.unsafeWrap(jar)))
            .setInputs(inputs.tree())
            .setFailedTask(failure.getTask())
            .build();
    return stage.call(request, inputs).getTrace();
  }

  @Override
  public void close() {
    stage.close();
  }
}
