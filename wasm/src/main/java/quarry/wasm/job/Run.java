package quarry.wasm.job;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.support.Meter;
import quarry.wasm.binary.Type;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Caller;
import quarry.wasm.machine.Instance;
import quarry.wasm.machine.Trap;
import quarry.wasm.translate.Translation;

/** One run of a module's code on the thread's meter, in which a trap is a task's failure. */
abstract class Run extends Instance implements Caller {
  static final int FUEL_PER_IMPORT = 200;

  /** The JVM cuts a trace off at 1,024 frames, and how many of those are its own may vary. */
  private static final int MAX_FUNCTIONS = 200;

  interface Entry {
    int enter() throws Throwable;
  }

  final Meter meter = Meter.current();
  private final WasmModule module;
  private long burnt;

  Run(WasmModule module, State state) {
    super(state);
    this.module = module;
  }

  final int enter(Entry entry) {
    try {
      int result = entry.enter();
      refuel(fuel);
      return result;
    } catch (RuntimeException e) {
      meter.throwIfStopped();
      refuel(fuel);
      throw failureOf(e);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("translated code throws no checked exception", e);
    }
  }

  /** Its stack trace is that of the module's functions, which {@code replay} shows as a job's. */
  private TaskFailure failureOf(RuntimeException thrown) {
    List<String> functions = functionsIn(thrown);
    // The innermost functions are often the C library's, such as abort.
    String place = String.join(", from ", functions.stream().distinct().limit(4).toList());
    TaskFailure failure =
        thrown instanceof TaskFailure worded
            ? worded
            : new TaskFailure("trap", Trap.of(thrown).getMessage() + ": in " + place);
    failure.setStackTrace(
        functions.stream()
            .map(name ->
                new StackTraceElement("job", null, null, module.name, name, "WebAssembly", -1))
            .toArray(StackTraceElement[]::new));
    return failure;
  }

  @Override
  protected final void burn(long used) {
    burnt += used;
    meter.charge(used);
  }

  /** From the innermost. */
  final List<String> functionsIn(RuntimeException thrown) {
    return Translation.functionsIn(thrown).stream()
        .filter(function -> function >= module.imports.size())
        .limit(MAX_FUNCTIONS)
        .map(module::nameOf)
        .toList();
  }

  /** At any point of the code it is the same on every machine. */
  final long usedFuel() {
    refuel(fuel);
    return burnt;
  }

  @Override
  public final long wordBytes() {
    return module.address == Type.I64 ? Long.BYTES : Integer.BYTES;
  }

  @Override
  public final ByteBuffer range(int address, long bytes) {
    final ByteBuffer range =
        ByteBuffer.wrap(memory).slice(address, (int) Math.clamp(bytes, -1, Integer.MAX_VALUE));
    charge(bytes);
    return range.order(ByteOrder.LITTLE_ENDIAN);
  }
}
