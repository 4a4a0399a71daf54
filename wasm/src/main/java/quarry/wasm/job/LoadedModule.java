package quarry.wasm.job;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.codec.Titles;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.ForeignCode;
import quarry.runtime.sandbox.support.Meter;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Instance;

/** A module with the state that its initialisation left, from which each task starts. */
final class LoadedModule implements ForeignCode {
  private static final long INITIALISER_FUEL = 10_000 * Meter.FUEL_PER_MILLI;

  /** 256 MiB. A worker keeps it for as long as the module, and copies it for each task. */
  private static final int MAX_INITIAL_PAGES = 1 << 12;

  private static final String TOO_LARGE = "more than 256 MiB of memory before their tasks start";
  private static final int MAX_TITLE_CHARS = 120;

  private final LinkedModule linked;
  private final Instance.State initialised;
  private final List<Object> constants;

  /** Memories that tasks have finished with. The latest is still in the processor's cache. */
  private final Deque<WeakReference<byte[]>> spare = new ConcurrentLinkedDeque<>();

  private LoadedModule(LinkedModule linked, Instance.State initialised, List<Object> constants) {
    this.constants = constants;
    this.linked = linked;
    this.initialised = initialised;
  }

  /** Call it on a step thread, whose meter it replaces. */
  static LoadedModule load(byte[] code, JobCode bridge, Runnable checkpoint) throws Refusal {
    try {
      WasmModule module = WasmModule.read(code);
      BadModule.supports(module.pages <= MAX_INITIAL_PAGES, TOO_LARGE);
      LinkedModule linked = new LinkedModule(module, checkpoint);
      bridge.installMeter(used -> allowance(used, checkpoint), _ -> {}).begin(0);
      TaskRun first = new TaskRun(linked, Instance.State.initial(module), new byte[0], List.of());
      first.initialise();
      BadModule.supports(
          first.state().pages() + (first.handles.heldBytes() >> 16) <= MAX_INITIAL_PAGES,
          TOO_LARGE);
      return new LoadedModule(linked, first.state().trimmed(), first.handles.made());
    } catch (BadModule e) {
      throw new Refusal("the WebAssembly module cannot run: " + e.getMessage());
    } catch (TaskFailure e) {
      throw new Refusal("the module's initialisation failed: " + e.getMessage(), e);
    }
  }

  private static long allowance(long usedFuel, Runnable checkpoint) {
    if (usedFuel > INITIALISER_FUEL) {
      throw TaskFailure.limit("it may compute for about 10 s; compute the table in a task");
    }
    checkpoint.run();
    return usedFuel + Meter.FUEL_PER_MILLI;
  }

  @Override
  public Object[] call(String function, Object state, @Nullable Object input) {
    byte[] memory = takeMemory();
    try {
      return new TaskRun(linked, initialised.copyInto(memory), initialised.memory(), constants)
          .run(function, state, input);
    } finally {
      spare.push(new WeakReference<>(memory));
    }
  }

  private byte[] takeMemory() {
    WeakReference<byte[]> latest = spare.poll();
    byte[] memory = latest == null ? null : latest.get();
    return memory == null ? new byte[initialised.memory().length] : memory;
  }

  @Override
  public String title(List<String> args) {
    return Titles.clip(
        (linked.module.name + " " + String.join(" ", args)).strip(), MAX_TITLE_CHARS);
  }
}
