package quarry.wasm.job;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.files.FileCalls;
import quarry.wasm.job.Imports.Args;
import quarry.wasm.machine.Trap;

/** All that a program may import: WASI's first preview, with {@link FileCalls}. */
final class SystemCalls {
  private static final int FIRST_CPU_CLOCK = 2;
  private static final int FUEL_PER_TRACE = 500_000;

  interface Body {
    long call(ProgramRun run, Args args);
  }

  private record Function(Signature signature, Body body) {}

  private static final Map<String, Function> ALL = new HashMap<>();

  static {
    ALL.put("quarry.abort", new Function(Signature.of("II>"), SystemCalls::abort));
    ALL.put(
        Imports.WASI + ".proc_exit",
        new Function(Signature.of("I>"), (run, a) -> run.exit(a.i32(0))));
    wasi("args_sizes_get", "II", SystemCalls::countArguments);
    wasi("args_get", "II", SystemCalls::copyArguments);
    wasi("environ_sizes_get", "II", (run, a) -> putCounts(run, a, 0, 0));
    wasi("environ_get", "II", (_, _) -> {});
    wasi("sched_yield", "", (_, _) -> {});
    wasi("clock_res_get", "II", (run, a) -> run.range(a.i32(1), 8).putLong(1));
    wasi("clock_time_get", "IJI", SystemCalls::readClock);
    wasi("random_get", "II", SystemCalls::giveHashKeys);
  }

  private SystemCalls() {}

  private static void wasi(String name, String parameters, BiConsumer<ProgramRun, Args> action) {
    Body body =
        (run, args) -> {
          action.accept(run, args);
          return 0;
        };
    ALL.put(Imports.WASI + "." + name, new Function(Signature.of(parameters + ">I"), body));
  }

  static Body resolve(WasmModule module, WasmModule.Import wanted) {
    FileCalls.Function onFiles = FileCalls.named(wanted.name());
    Function function =
        onFiles != null && wanted.module().equals(Imports.WASI)
            ? new Function(onFiles.signature(), (run, a) -> onFiles.call(run.fileCalls, a.bits()))
            : ALL.get(wanted.module() + "." + wanted.name());
    Imports.check(module, wanted, function == null ? null : function.signature);
    return function != null
        ? function.body
        : (_, _) -> {
          throw new Trap(
              "a program cannot sleep, use links or sockets, or set the times or the room of a file ("
                  + wanted.name()
                  + ")");
        };
  }

  /** For the checks that the build adds. Its stack names the functions. */
  private static long abort(ProgramRun run, Args a) {
    throw new Trap(run.text(a.i32(0), a.i32(1)));
  }

  private static void countArguments(ProgramRun run, Args a) {
    run.spend(run.args.size());
    putCounts(run, a, run.args.size(), run.args.stream().mapToInt(it -> it.length).sum());
  }

  private static void putCounts(ProgramRun run, Args a, int count, int bytes) {
    run.putWords(a.i32(0), count);
    run.putWords(a.i32(1), bytes);
  }

  private static void copyArguments(ProgramRun run, Args a) {
    int pointer = a.i32(0);
    int address = a.i32(1);
    for (byte[] arg : run.args) {
      run.putWords(pointer, address);
      pointer += (int) run.wordBytes();
      run.range(address, arg.length).put(arg);
      address += arg.length;
    }
  }

  /** The time of day is a common seed, and would be the same in every row of a sweep. */
  private static void readClock(ProgramRun run, Args a) {
    boolean isOfCpu = a.i32(0) >= FIRST_CPU_CLOCK;
    if (!isOfCpu && !run.hasStillClock()) {
      throw new Trap(
          "a job cannot read the time of day. If the program only reports times, give --still-clock; if it takes a seed from the clock, give it one as an argument");
    }
    run.range(a.i32(2), 8).putLong(isOfCpu ? run.cpuNanos() : 0);
  }

  /** Rust's hash tables ask for keys. Any other random bytes would be the same in every row. */
  private static void giveHashKeys(ProgramRun run, Args a) {
    Trap refusal = Wasi.forbidden("random_get");
    run.spend(FUEL_PER_TRACE);
    if (run.functionsIn(refusal).stream().noneMatch(it -> it.contains("hashmap_random_keys"))) {
      throw refusal;
    }
    for (ByteBuffer keys = run.range(a.i32(0), a.i32(1)); keys.hasRemaining(); ) {
      keys.put((byte) keys.position());
    }
  }
}
