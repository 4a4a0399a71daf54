package quarry.wasm.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quarry.model.Hasher;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.support.Meter;
import quarry.wasm.files.FileCalls;
import quarry.wasm.machine.Instance;

/** One run of a program, from its arguments to its output, its exit status and its files. */
final class ProgramRun extends Run {
  /** Of standard error, in a failure. */
  private static final int LAST_WORDS_BYTES = 400;

  private static final long MAX_START_NANOS = 4_000_000;

  /** Unwinds the program. */
  private static final class Exit extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exit() {
      super(null, null, false, false);
    }
  }

  final ProgramFiles files = new ProgramFiles(this);
  final FileCalls fileCalls = new FileCalls(this, files, files.openStreams());

  /** With the program's name first, and each with its zero byte. */
  final List<byte[]> args;

  private final LoadedProgram program;
  private final long startNanos;
  private int status;

  ProgramRun(LoadedProgram program, List<String> args) {
    super(program.module, State.initial(program.module));
    this.program = program;
    this.args =
        Stream.concat(Stream.of(program.module.name.replaceFirst("\\.wasm$", "")), args.stream())
            .map(it -> (it + "\0").getBytes(UTF_8))
            .toList();
    Hasher hasher = Hasher.of("start of a program");
    this.args.stream().skip(1).forEach(hasher::add);
    startNanos = Math.floorMod(hasher.hash().a(), MAX_START_NANOS);
  }

  Map<String, Object> run() {
    try {
      enter(this::runToItsExit);
    } catch (TaskFailure failure) {
      throw withLastWords(failure);
    }
    Map<String, Object> written = new LinkedHashMap<>();
    files.written().forEach((name, bytes) -> written.put(name, valueOf(bytes)));
    Map<String, Object> value = new LinkedHashMap<>();
    value.put("stdout", valueOf(files.output.contents()));
    value.put("stderr", valueOf(files.errors.contents()));
    value.put("status", (long) status);
    value.put("files", written);
    refuel(fuel);
    return value;
  }

  private int runToItsExit() throws Throwable {
    charge(memory.length);
    try {
      for (MethodHandle entry : program.entries) {
        entry.invokeExact((Instance) this);
      }
    } catch (Exit _) {
      return status;
    }
    return 0;
  }

  /** A failed assertion says why only there. */
  private TaskFailure withLastWords(TaskFailure failure) {
    ByteString errors = files.errors.contents();
    String last =
        errors.substring(Math.max(0, errors.size() - LAST_WORDS_BYTES)).toStringUtf8().strip();
    if (last.isEmpty()) {
      return failure;
    }
    TaskFailure longer =
        new TaskFailure(
            failure.kind(), failure.getMessage() + "\nIts standard error ends: " + last);
    longer.setStackTrace(failure.getStackTrace());
    return longer;
  }

  private Object valueOf(ByteString bytes) {
    charge(bytes.size());
    return bytes.isValidUtf8() ? bytes.toStringUtf8() : Handles.widen(bytes.toByteArray());
  }

  /** As on Linux, only the low byte counts. */
  int exit(int code) {
    status = code & 0xff;
    throw new Exit();
  }

  /**
   * It follows the count of instructions. Programs take seeds from it too, so as on Linux it starts
   * from a few milliseconds, which here differ with the arguments.
   */
  long cpuNanos() {
    return startNanos + usedFuel() * 1_000_000 / Meter.FUEL_PER_MILLI;
  }

  boolean hasStillClock() {
    return program.module.hasStillClock;
  }

  String text(int address, int bytes) {
    ByteBuffer text = range(address, bytes);
    spend(bytes);
    return UTF_8.decode(text).toString();
  }

  @Override
  public long callHost(int function, long[] args) {
    spend(FUEL_PER_IMPORT);
    return program.imports.get(function).call(this, new Imports.Args(args));
  }
}
