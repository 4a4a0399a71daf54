package quarry.wasm.job;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.codec.Titles;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.ForeignCode;
import quarry.runtime.sandbox.support.Meter;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Region;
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
  private final Globals globals;

  /** Memories that tasks have finished with. The latest is still in the processor's cache. */
  private final Deque<Spare> spare = new ConcurrentLinkedDeque<>();

  private record Spare(WeakReference<byte[]> memory, boolean isChecked) {}

  private LoadedModule(LinkedModule linked, TaskRun first) {
    this.linked = linked;
    constants = first.handles.made();
    initialised = first.state().trimmed();
    List<Region> regions =
        Stream.concat(linked.module.regions.stream(), first.frozenHeap.stream()).toList();
    globals = new Globals(initialised.memory(), regions);
  }

  /** Call it on a step thread, whose meter it replaces. */
  static ForeignCode load(byte[] code, JobCode bridge, Runnable checkpoint) throws Refusal {
    try {
      WasmModule module = WasmModule.read(code);
      if (LoadedProgram.isProgram(module)) {
        return new LoadedProgram(module, checkpoint);
      }
      BadModule.supports(module.pages <= MAX_INITIAL_PAGES, TOO_LARGE);
      LinkedModule linked = new LinkedModule(module, checkpoint);
      bridge.installMeter(used -> allowance(used, checkpoint), _ -> {}).begin(0);
      Globals none = new Globals(new byte[0], List.of());
      TaskRun first = new TaskRun(linked, Instance.State.initial(module), none, List.of());
      first.initialise();
      BadModule.supports(
          first.state().pages() + (first.handles.heldBytes() >> 16) <= MAX_INITIAL_PAGES,
          TOO_LARGE);
      return new LoadedModule(linked, first);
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
    boolean isChecked = false;
    try {
      TaskRun run = new TaskRun(linked, initialised.with(memory), globals, constants);
      Object[] step = run.run(function, state, input);
      // A memory that has grown is another array.
      isChecked = run.memory.length == memory.length;
      return step;
    } finally {
      spare.push(new Spare(new WeakReference<>(memory), isChecked));
    }
  }

  private byte[] takeMemory() {
    Spare latest = spare.poll();
    byte[] memory = latest == null ? null : latest.memory.get();
    if (latest == null || memory == null) {
      return initialised.memory().clone();
    }
    globals.restore(memory, latest.isChecked);
    return memory;
  }

  @Override
  public String title(List<String> args) {
    return title(linked.module, args);
  }

  static String title(WasmModule module, List<String> args) {
    return Titles.clip((module.name + " " + String.join(" ", args)).strip(), MAX_TITLE_CHARS);
  }
}
