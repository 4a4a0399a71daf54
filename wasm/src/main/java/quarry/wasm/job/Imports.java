package quarry.wasm.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.api.Inputs;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.bridge.Call;
import quarry.wasm.machine.Caller;

/** All that a module may import. {@code quarry.h} says what each of the grid's functions does. */
final class Imports {
  static final String WASI = "wasi_snapshot_preview1";

  /** What it gives is dropped if the function has no result. */
  interface Body {
    long call(TaskRun run, Args args);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Args(long[] bits) {
    int i32(int index) {
      return Caller.narrow(bits[index]);
    }
  }

  private record Function(Signature signature, Body body) {}

  private static final Map<String, Function> ALL = new HashMap<>();

  static {
    grid("none", ">I", (run, _) -> run.handles.add(null));
    grid("bool", "I>I", (run, a) -> run.handles.add(a.i32(0) != 0));
    grid("int", "J>I", (run, a) -> run.handles.add(a.bits[0]));
    grid("unsigned", "J>I", (run, a) -> run.handles.unsigned(a.bits[0]));
    grid("real", "D>I", (run, a) -> run.handles.real(a.bits[0]));
    grid("text", "II>I", (run, a) -> run.handles.add(run.text(a.i32(0), a.i32(1))));
    grid("bytes", "II>I", (run, a) -> run.handles.bytes(a.i32(0), a.i32(1)));
    grid("ints", "II>I", (run, a) -> run.handles.ints(a.i32(0), a.i32(1)));
    grid("reals", "II>I", (run, a) -> run.handles.reals(a.i32(0), a.i32(1)));
    grid("list", "II>I", (run, a) -> run.handles.list(a.i32(0), a.i32(1)));
    grid("object", "II>I", (run, a) -> run.handles.object(a.i32(0), a.i32(1)));

    grid(
        "is_none", "I>I", (run, a) -> Optional.empty().equals(run.handles.value(a.i32(0))) ? 1 : 0);
    grid("is_list", "I>I", (run, a) -> run.handles.value(a.i32(0)) instanceof List ? 1 : 0);
    grid("as_bool", "I>I", (run, a) -> run.handles.as(Boolean.class, a.i32(0), "a bool") ? 1 : 0);
    grid("as_int", "I>J", (run, a) -> run.handles.asInt(a.i32(0)));
    grid("as_unsigned", "I>J", (run, a) -> run.handles.asUnsigned(a.i32(0)));
    grid("contents_kind", "I>I", (run, a) -> run.handles.contentsKind(a.i32(0)));
    grid("as_real", "I>D", (run, a) -> Double.doubleToLongBits(run.handles.asReal(a.i32(0))));
    grid("length", "I>I", (run, a) -> run.handles.length(a.i32(0)));
    grid("at", "II>I", (run, a) -> run.handles.at(a.i32(0), a.i32(1)));
    grid("field", "II>I", Imports::field);
    grid("copy", "III>I", (run, a) -> run.handles.copy(a.i32(0), a.i32(1), a.i32(2)));

    grid("done", "I>I", (run, a) -> run.done(a.i32(0)));
    grid("fail", "I>", Imports::fail);
    grid("spawn", "II>", (run, a) -> run.spawn(a.i32(0), a.i32(1)));
    grid("all", ">I", (run, _) -> run.join(Call.ALL));
    grid("any", ">I", (run, _) -> run.join(Call.ANY));
    grid("first", ">I", (run, _) -> run.join(Call.FIRST));
    grid("forward", "II>I", (run, a) -> run.forward(a.i32(0), a.i32(1)));
    grid("then", "III>I", (run, a) -> run.then(a.i32(0), a.i32(1), a.i32(2)));

    grid("input_names", ">I", Imports::inputNames);
    grid("input_size", "I>J", (run, a) -> Inputs.size(text(run, a.i32(0))));
    grid("input_read", "IJII>", Imports::readInput);
    grid("freeze", "II>", (run, a) -> run.freeze(a.i32(0), a.i32(1)));
    grid("is_frozen", "I>I", (run, a) -> run.isFrozen(a.i32(0)) ? 1 : 0);
    grid("print", "II>", Wasi::print);

    wasi("fd_write", "IIII>I", Wasi::write);
    wasi("fd_fdstat_get", "II>I", Wasi::describeFile);
    wasi("fd_prestat_get", "II>I", Wasi::describeFolder);
    wasi("fd_prestat_dir_name", "III>I", Wasi::nameFolder);
    wasi("environ_sizes_get", "II>I", Wasi::countNone);
    wasi("args_sizes_get", "II>I", Wasi::countNone);
    wasi("environ_get", "II>I", (_, _) -> 0);
    wasi("args_get", "II>I", (_, _) -> 0);
    wasi("proc_exit", "I>", Wasi::exit);
  }

  private Imports() {}

  private static void grid(String name, String letters, Body body) {
    ALL.put("quarry." + name, new Function(Signature.of(letters), body));
  }

  private static void wasi(String name, String letters, Body body) {
    ALL.put(WASI + "." + name, new Function(Signature.of(letters), body));
  }

  /** A C library imports much that its program never calls, so the rest of WASI only traps. */
  static Body resolve(WasmModule module, WasmModule.Import wanted) {
    Function function = ALL.get(wanted.module() + "." + wanted.name());
    check(module, wanted, function == null ? null : function.signature);
    return function != null
        ? function.body
        : (_, _) -> {
          throw Wasi.forbidden(wanted.name());
        };
  }

  /** {@code offered} is the type that the function has here, if it is there at all. */
  static void check(WasmModule module, WasmModule.Import wanted, @Nullable Signature offered) {
    String start = "it imports " + wanted.module() + "." + wanted.name();
    if (offered == null) {
      BadModule.unless(wanted.module().equals(WASI), start + ", which no peer has");
    } else {
      BadModule.unless(module.fits(wanted.signature(), offered), start + " with the wrong type");
    }
  }

  private static String text(TaskRun run, int handle) {
    String text = run.handles.as(String.class, handle, "a text");
    run.spend(text.length());
    return text;
  }

  private static long field(TaskRun run, Args a) {
    return run.handles.add(
        run.handles.as(Map.class, a.i32(0), "an object").get(text(run, a.i32(1))));
  }

  private static long fail(TaskRun run, Args a) {
    throw new TaskFailure("failed", text(run, a.i32(0)));
  }

  private static long inputNames(TaskRun run, Args none) {
    var names = new ArrayList<>(Inputs.names());
    names.forEach(name -> run.handles.reserve((long) Handles.BYTES_EACH + name.length()));
    return run.handles.add(names);
  }

  private static long readInput(TaskRun run, Args a) {
    run.range(a.i32(2), a.i32(3)).put(Inputs.bytes(text(run, a.i32(0)), a.bits[1], a.i32(3)));
    return 0;
  }
}
