package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.api.CheckedTask;
import quarry.api.Inputs;
import quarry.runtime.codec.ByteOrderMark;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.search.Memory;
import quarry.wire.Task;

/** A job's loaded code and its inputs. Any number of steps may share it. */
public record Program(JobCode code, Codec codec, SortedMap<String, byte[]> inputs, Memory memory) {
  /** Changes whenever the encoding, the fuel or the limits do. */
  public static final int REVISION = 4;

  /**
   * What a job pins: {@code java-25.4} is revision 4 on JDK 25. Another feature release may sort
   * with other comparisons, or know other characters.
   */
  public static final String RUNTIME = "java-" + Runtime.version().feature() + "." + REVISION;

  private static final long SETUP_FUEL = 10_000 * Meter.FUEL_PER_MILLI;

  /** Call it on a step thread. The class initialisers may read the inputs. */
  public static Program load(byte[] jar, Map<String, byte[]> inputs) throws Refusal {
    return load(jar, inputs, () -> {});
  }

  /** The same, with a checkpoint as for {@link JobCode#load(byte[], Runnable)}. */
  public static Program load(byte[] jar, Map<String, byte[]> inputs, Runnable checkpoint)
      throws Refusal {
    SortedMap<String, byte[]> sorted = new TreeMap<>(inputs);
    JobCode code =
        ScopedValue.where(Inputs.SOURCE, new Source(sorted, true))
            .call(() -> JobCode.load(jar, checkpoint));
    setupMeter(code);
    return new Program(code, new Codec(code), sorted, new Memory());
  }

  /** The same code, for a job that has found other things. */
  public Program with(Memory other) {
    return new Program(code, codec, inputs, other);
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
    return ScopedValue.where(Inputs.SOURCE, new Source(inputs, true)).call(action);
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

  /** A job's view of its inputs. */
  public record Source(SortedMap<String, byte[]> inputs, boolean metered) implements Inputs.Source {
    public Source {
      inputs = LargeRoot.hiddenFrom(inputs);
    }

    @Override
    public List<String> names() {
      return new ArrayList<>(inputs.keySet());
    }

    @Override
    public ByteBuffer bytes(String name) {
      return ByteBuffer.wrap(find(name)).asReadOnlyBuffer();
    }

    @Override
    public String text(String name) {
      byte[] bytes = find(name);
      if (metered) {
        Meter.current().charge(bytes.length);
      }
      if (!UnsafeByteOperations.unsafeWrap(bytes).isValidUtf8()) {
        throw TaskFailure.mistake(
            "the input \"" + name + "\" is not UTF-8 text: save it as UTF-8, or use Inputs.bytes");
      }
      String text = new String(bytes, StandardCharsets.UTF_8);
      return ByteOrderMark.strip(text);
    }

    private byte[] find(String name) {
      byte[] bytes = inputs.get(String.valueOf(name));
      if (bytes == null) {
        throw TaskFailure.mistake(
            "the job has no input named \""
                + name
                + "\"; --input gave it "
                + (inputs.isEmpty() ? "none" : inputs.keySet()));
      }
      return bytes;
    }
  }
}
