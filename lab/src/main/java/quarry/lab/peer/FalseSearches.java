package quarry.lab.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.core.kernel.Monitor;
import quarry.core.kernel.Workers;
import quarry.sim.faults.Misconduct;
import quarry.sim.liars.Liar;
import quarry.sim.liars.Lie;
import quarry.wire.Path;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/**
 * The lies that only a real search gives room for. Every liar misleads its checkers about what its
 * table holds, since that is unsigned. One that spawns falsely also moves a game's windows.
 */
final class FalseSearches implements Misconduct.Runner {
  /** The first byte of the body of a search's task. Its length and a {@link SearchTask} follow. */
  private static final byte SEARCH = 11;

  private final Supplier<@Nullable Lie> lie;
  private final Misconduct.Runner honest;
  private final Monitor monitor;

  FalseSearches(Supplier<@Nullable Lie> lie, Misconduct.Runner honest, Monitor monitor) {
    this.lie = lie;
    this.honest = honest;
    this.monitor = monitor;
  }

  @Override
  public Workers.Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    return honest.run(job, order, truth -> done.accept(lie.get() == null ? truth : falsify(truth)));
  }

  private StepReport falsify(StepReport truth) {
    StepReport.Builder told = truth.toBuilder();
    try {
      Path.Builder advice = Path.parseFrom(truth.getAdvice()).toBuilder();
      for (int i = 1; i < advice.getChoicesCount(); i += 2) {
        advice.setChoices(i, advice.getChoices(i) ^ 3);
      }
      told.setAdvice(advice.build().toByteString());
      for (int v = 0;
          lie.get() == Lie.FALSE_SPAWNS && v < truth.getGraph().getVerticesCount();
          v++) {
        Task task = truth.getGraph().getVertices(v).getTask();
        if (!task.getBody().isEmpty() && task.getBody().byteAt(0) == SEARCH) {
          told.getGraphBuilder()
              .getVerticesBuilder(v)
              .getTaskBuilder()
              .setBody(moved(task.getBody()));
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("a worker's own report cannot be read", e);
    }
    if (!told.build().equals(truth)) {
      monitor.count(Liar.LIES, 1);
    }
    return told.build();
  }

  private static ByteString moved(ByteString body) throws IOException {
    CodedInputStream in = body.substring(1).newCodedInput();
    SearchTask.Builder task = SearchTask.parseFrom(in.readBytes()).toBuilder();
    if (task.hasProbe()) {
      task.getProbeBuilder().setAbove(task.getProbe().getAbove() - 2);
    }
    ByteString.Output out = ByteString.newOutput();
    out.write(SEARCH);
    task.build().writeDelimitedTo(out);
    return out.toByteString().concat(body.substring(1 + in.getTotalBytesRead()));
  }
}
