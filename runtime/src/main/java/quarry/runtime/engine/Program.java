package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import quarry.api.CheckedTask;
import quarry.api.Inputs;
import quarry.model.inputs.InputData;
import quarry.runtime.codec.Codec;
import quarry.runtime.inputs.ChunkSource;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.search.Memory;
import quarry.wire.Task;

/** A job's loaded code and its inputs. Any number of steps may share it. */
public record Program(JobCode code, Codec codec, JobInputs inputs, Memory memory) {
  private static final long SETUP_FUEL = 10_000 * Meter.FUEL_PER_MILLI;

  /** Call it on a step thread. The class initialisers may read the inputs. */
  public static Program load(byte[] jar, InputData inputs) throws Refusal {
    return load(jar, JobInputs.of(inputs), () -> {});
  }

  /** The same, with a checkpoint as for {@link JobCode#load(byte[], Runnable)}. */
  public static Program load(byte[] jar, JobInputs inputs, Runnable checkpoint) throws Refusal {
    // To find the languages a JVM opens its own jar, which is a tenth of a worker's start.
    boolean isZip = jar.length > 1 && jar[0] == 'P' && jar[1] == 'K';
    Language language = isZip ? null : Language.of(jar).orElse(null);
    JobCode code =
        ScopedValue.where(Inputs.SOURCE, inputs)
            .call(() ->
                language == null ? JobCode.load(jar, checkpoint) : language.load(jar, checkpoint));
    setupMeter(code);
    return new Program(code, new Codec(code), inputs, new Memory());
  }

  /** The same code, for a job that has found other things. */
  public Program with(Memory other) {
    return new Program(code, codec, inputs, other);
  }

  /** The same code, for a step that gets its inputs in another way. */
  public Program readingFrom(ChunkSource source) {
    return new Program(code, codec, inputs.readingFrom(source), memory);
  }

  /** Runs a little of the job's code outside any step, such as its root's constructor. */
  public <T, X extends Throwable> T setUp(ScopedValue.CallableOp<T, X> action) throws X {
    setupMeter(code);
    return withInputs(action);
  }

  /** The job's first task, which names no payloads. Call it within {@link #setUp}. */
  public Task root(Object task) {
    ByteString body =
        Body.rope(task, task instanceof CheckedTask ? Body.CHECKED : Body.RUN, codec).bytes();
    return Task.newBuilder().setBody(body).build();
  }

  <T, X extends Throwable> T withInputs(ScopedValue.CallableOp<T, X> action) throws X {
    return ScopedValue.where(Inputs.SOURCE, inputs.decodingWith(codec)).call(action);
  }

  private static void setupMeter(JobCode code) {
    Meter meter =
        code.installMeter(
            used -> {
              throw new StepStopped(StepStopped.Reason.FUEL, "setting the job up takes too long");
            },
            text -> {});
    meter.begin(SETUP_FUEL);
  }
}
