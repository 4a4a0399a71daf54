package quarry.wasm.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.binary.Region;
import quarry.wasm.binary.Region.Rule;
import quarry.wasm.bridge.Call;
import quarry.wasm.machine.Instance;

/** One run of a task, a continuation or the initialisers, on the thread's meter. */
final class TaskRun extends Run {
  private static final int FUEL_PER_RANGE = 20;

  /** As {@link Call} takes it. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Step(Object... parts) {}

  final Handles handles;

  /** The start and the end of the heap that the constructors have filled, if they say so. */
  List<Region> frozenHeap = List.of();

  private final Globals initial;
  private final LinkedModule linked;

  /** The function and the state of each task that is to be in the next join. */
  private final List<Object> spawned = new ArrayList<>();

  TaskRun(LinkedModule linked, State state, Globals initial, List<Object> constants) {
    super(linked.module, state);
    this.initial = initial;
    handles = new Handles(this, constants);
    this.linked = linked;
  }

  void initialise() {
    enter(() -> {
      for (MethodHandle initialiser : linked.initialisers) {
        initialiser.invokeExact((Instance) this);
      }
      return 0;
    });
  }

  Object[] run(String function, Object state, @Nullable Object input) {
    charge(memory.length);
    spend(FUEL_PER_RANGE * initial.rangeCount());
    int own = handles.add(state);
    int given = input == null ? 0 : handles.add(input);
    int step =
        enter(() ->
            function.equals(Call.MAIN)
                ? (int) linked.start.invokeExact(own, (Instance) this)
                : (int)
                    linked.run.invokeExact(
                        linked.pointerOf(function), own, given, (Instance) this));
    if (!spawned.isEmpty()) {
      throw TaskFailure.mistake(
          function + " spawned tasks, and did not join them by all, any or first");
    }
    Object[] parts = stepAt(step);
    initial.check(
        memory,
        function.equals(Call.MAIN) ? "the root task" : function,
        !parts[0].equals(Call.DONE) && !starts(parts, function));
    return parts;
  }

  /** Whether the function is among the step's tasks and continuations. */
  private static boolean starts(Object[] step, String function) {
    if (step[0].equals(Call.THEN)) {
      return step[1].equals(function) || starts((Object[]) step[3], function);
    }
    return !step[0].equals(Call.DONE)
        && IntStream.range(0, step.length / 2).anyMatch(i -> step[2 * i + 1].equals(function));
  }

  @Override
  public long callHost(int function, long[] args) {
    spend(FUEL_PER_IMPORT);
    return linked.imports.get(function).call(this, new Imports.Args(args));
  }

  String text(int address, int bytes) {
    handles.reserve(2L * bytes);
    ByteString text = UnsafeByteOperations.unsafeWrap(range(address, bytes));
    if (!text.isValidUtf8()) {
      throw TaskFailure.mistake(
          "a text is not UTF-8: convert it, or give it as bytes: " + text.toStringUtf8());
    }
    return text.toStringUtf8();
  }

  int freeze(int from, int to) {
    frozenHeap = List.of(new Region(from, Rule.FROZEN, ""), new Region(to, Rule.PER_TASK, ""));
    return 0;
  }

  boolean isFrozen(int address) {
    spend(initial.rangeCount());
    return initial.isFrozen(address);
  }

  void print(int address, int bytes) {
    meter.out().write(memory, range(address, bytes).arrayOffset(), bytes);
  }

  int spawn(int function, int state) {
    handles.reserve(Handles.BYTES_EACH);
    spawned.add(linked.nameOf(function));
    spawned.add(handles.state(state));
    return 0;
  }

  int join(int kind) {
    spawned.addFirst(kind);
    Step join = new Step(spawned.toArray());
    spawned.clear();
    return handles.add(join);
  }

  int done(int value) {
    return handles.add(new Step(Call.DONE, handles.value(value)));
  }

  int forward(int function, int state) {
    return handles.add(new Step(Call.FORWARD, linked.nameOf(function), handles.state(state)));
  }

  int then(int step, int function, int state) {
    return handles.add(
        new Step(Call.THEN, linked.nameOf(function), handles.state(state), stepAt(step)));
  }

  static boolean isStep(Object object) {
    return object instanceof Step;
  }

  private Object[] stepAt(int handle) {
    if (handles.get(handle) instanceof Step step) {
      return step.parts;
    }
    throw TaskFailure.mistake("a value was given in place of a step");
  }
}
