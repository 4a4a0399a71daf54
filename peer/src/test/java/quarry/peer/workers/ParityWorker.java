package quarry.peer.workers;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import quarry.model.Values;
import quarry.runtime.worker.Frames;
import quarry.wire.FromWorker;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.ToWorker;

/**
 * The worker of a second runtime, which shares only the pipe with Java's. A task's value is whether
 * its body has an even length. A task with no body never ends.
 */
public final class ParityWorker {
  public static final String RUNTIME = "parity-1";
  public static final WorkerCommand COMMAND = speaking(Frames.PIPE_VERSION);

  private ParityWorker() {}

  static WorkerCommand speaking(int pipeVersion) {
    return options -> {
      List<String> command = ChildJvm.java();
      command.add("-Xmx" + options.heapMiB() + "m");
      command.addAll(List.of("--sun-misc-unsafe-memory-access=allow", "-Xlog:disable"));
      command.addAll(List.of(ParityWorker.class.getName(), String.valueOf(pipeVersion)));
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      return builder;
    };
  }

  public static void main(String[] args) throws IOException {
    send(FromWorker.newBuilder().setConfinement("").setPipeVersion(Integer.parseInt(args[0])));
    DataInputStream in = new DataInputStream(System.in);
    try {
      while (true) {
        ToWorker.Run run = ToWorker.parseFrom(Frames.read(in)).getRun();
        ByteString body = run.getOrder().getTask().getBody();
        if (!body.isEmpty()) {
          ByteString value = body.size() % 2 == 0 ? Values.TRUE : Values.FALSE;
          StepReport.Builder report =
              StepReport.newBuilder()
                  .setOutcome(Outcome.newBuilder().setValue(value))
                  .setFuel(1)
                  .setTasks(1);
          send(
              FromWorker.newBuilder()
                  .setReport(
                      FromWorker.Report.newBuilder().setRun(run.getRun()).setReport(report)));
        }
      }
    } catch (EOFException peerHasGone) {
      // A worker ends with its pipe.
    }
  }

  private static void send(FromWorker.Builder message) throws IOException {
    System.out.write(Frames.of(message.build()));
    System.out.flush();
  }
}
