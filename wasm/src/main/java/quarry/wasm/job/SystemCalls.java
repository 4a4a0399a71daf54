package quarry.wasm.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import quarry.runtime.sandbox.support.Meter;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.job.Imports.Args;
import quarry.wasm.job.ProgramFile.Folder;
import quarry.wasm.job.ProgramFiles.Descriptor;
import quarry.wasm.machine.Trap;

/** All that a program may import: WASI's first preview, over {@link ProgramFiles}. */
final class SystemCalls {
  private static final int CREATES = 1;
  private static final int WANTS_FOLDER = 2;
  private static final int IS_EXCLUSIVE = 4;
  private static final int TRUNCATES = 8;
  private static final int APPENDS = 1;
  private static final long RIGHT_TO_WRITE = 1 << 6;
  private static final int DIRECTORY = 3;
  private static final int REGULAR_FILE = 4;
  private static final int FIRST_CPU_CLOCK = 2;
  private static final int ENTRY_BYTES = 24;
  private static final int FUEL_PER_ENTRY = 100;
  private static final int FUEL_PER_TRACE = 500_000;

  /** Gives 0, or throws {@link Errno}. */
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

    wasi("fd_prestat_get", "II", SystemCalls::describeTop);
    wasi("fd_prestat_dir_name", "III", (run, a) -> run.range(a.i32(1), 1).put((byte) '/'));
    wasi("fd_fdstat_get", "II", SystemCalls::describeDescriptor);
    wasi("fd_fdstat_set_flags", "II", (run, a) -> open(run, a).appends |= has(a.i32(1), APPENDS));
    wasi("fd_filestat_get", "II", (run, a) -> describe(run, open(run, a).file, a.i32(1)));
    wasi("fd_filestat_set_size", "IJ", (run, a) -> open(run, a).file.resize(offset(a.bits()[1])));
    wasi("fd_close", "I", (run, a) -> run.files.close(a.i32(0)));
    wasi("fd_renumber", "II", (run, a) -> run.files.renumber(a.i32(0), a.i32(1)));
    wasi("fd_sync", "I", SystemCalls::open);
    wasi("fd_datasync", "I", SystemCalls::open);
    wasi("fd_read", "IIII", (run, a) -> advance(run, a, false));
    wasi("fd_write", "IIII", (run, a) -> advance(run, a, true));
    wasi("fd_pread", "IIIJI", (run, a) -> copy(run, a, offset(a.bits()[3]), false, a.i32(4)));
    wasi("fd_pwrite", "IIIJI", (run, a) -> copy(run, a, offset(a.bits()[3]), true, a.i32(4)));
    wasi("fd_seek", "IJII", SystemCalls::seek);
    wasi("fd_tell", "II", (run, a) -> run.range(a.i32(1), 8).putLong(open(run, a).offset));
    wasi("fd_readdir", "IIIJI", SystemCalls::list);

    wasi("path_open", "IIIIIJJII", SystemCalls::openPath);
    wasi("path_filestat_get", "IIIII", SystemCalls::describePath);
    wasi(
        "path_create_directory",
        "III",
        (run, a) -> run.files.create(path(run, a, 0, 1), new Folder()));
    wasi("path_remove_directory", "III", (run, a) -> run.files.remove(path(run, a, 0, 1), true));
    wasi("path_unlink_file", "III", (run, a) -> run.files.remove(path(run, a, 0, 1), false));
    wasi(
        "path_rename",
        "IIIIII",
        (run, a) -> run.files.rename(path(run, a, 0, 1), path(run, a, 3, 4)));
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
    Function function = ALL.get(wanted.module() + "." + wanted.name());
    Imports.check(module, wanted, function == null ? null : function.signature);
    return function != null
        ? function.body
        : (_, _) -> {
          throw new Trap("a program cannot sleep, or use links or sockets (" + wanted.name() + ")");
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

  /** CPU time follows the count of instructions. Any other time is a common seed. */
  private static void readClock(ProgramRun run, Args a) {
    boolean isOfCpu = a.i32(0) >= FIRST_CPU_CLOCK;
    if (!isOfCpu && !run.hasStillClock()) {
      throw new Trap(
          "a job cannot read the time of day. If the program only reports times, give --still-clock; if it takes a seed from the clock, give it one as an argument");
    }
    run.range(a.i32(2), 8).putLong(isOfCpu ? run.usedFuel() * 1_000_000 / Meter.FUEL_PER_MILLI : 0);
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

  private static void describeTop(ProgramRun run, Args a) {
    Errno.unless(a.i32(0) == ProgramFiles.TOP, Errno.BAD_DESCRIPTOR);
    run.putWords(a.i32(1), 0, 1);
  }

  /** No stream is a terminal, as in a batch system. */
  private static void describeDescriptor(ProgramRun run, Args a) {
    Descriptor descriptor = open(run, a);
    run.range(a.i32(1), 24)
        .putShort(typeOf(descriptor.file))
        .putShort((short) (descriptor.appends ? APPENDS : 0))
        .putInt(0)
        .putLong(-1)
        .putLong(-1);
  }

  private static void describePath(ProgramRun run, Args a) {
    ProgramFile file = run.files.find(path(run, a, 0, 2));
    if (file == null) {
      throw new Errno(Errno.NO_ENTRY);
    }
    describe(run, file, a.i32(4));
  }

  private static void describe(ProgramRun run, ProgramFile file, int address) {
    ByteBuffer status = run.range(address, 64).put(new byte[64]);
    status.putLong(8, run.files.numberOf(file)).putShort(16, typeOf(file)).putLong(24, 1);
    status.putLong(32, file.size());
  }

  private static short typeOf(ProgramFile file) {
    return (short) (file instanceof Folder ? DIRECTORY : REGULAR_FILE);
  }

  private static void advance(ProgramRun run, Args a, boolean writes) {
    Descriptor descriptor = open(run, a);
    long from = writes && descriptor.appends ? descriptor.file.size() : descriptor.offset;
    descriptor.offset = from + copy(run, a, from, writes, a.i32(3));
  }

  private static int copy(ProgramRun run, Args a, long offset, boolean writes, int countAddress) {
    ProgramFile file = open(run, a).file;
    int count = 0;
    for (ByteBuffer parts = run.range(a.i32(1), 2 * run.wordBytes() * a.i32(2));
        parts.hasRemaining(); ) {
      run.spend(Run.FUEL_PER_IMPORT);
      ByteBuffer part = run.range(run.getWord(parts), run.getWord(parts));
      if (writes) {
        file.write(offset + count, part);
      } else {
        file.read(offset + count, part);
      }
      count += part.position();
      if (part.hasRemaining() || count > ProgramFiles.MAX_WRITTEN_BYTES) {
        break;
      }
    }
    run.putWords(countAddress, count);
    return count;
  }

  private static void seek(ProgramRun run, Args a) {
    Descriptor descriptor = open(run, a);
    long from =
        switch (a.i32(2)) {
          case 0 -> 0;
          case 1 -> descriptor.offset;
          default -> descriptor.file.size();
        };
    descriptor.offset = offset(from + a.bits()[1]);
    run.range(a.i32(3), 8).putLong(descriptor.offset);
  }

  /** In the order of the names. The last entry is cut off where the buffer ends. */
  private static void list(ProgramRun run, Args a) {
    String folder = open(run, a).path;
    Errno.unless(open(run, a).file instanceof Folder, Errno.NO_FOLDER);
    ByteBuffer to = run.range(a.i32(1), a.i32(2));
    long place = 0;
    for (var entry : run.files.below(folder).entrySet()) {
      run.spend(FUEL_PER_ENTRY);
      String name = entry.getKey().substring(folder.isEmpty() ? 0 : folder.length() + 1);
      if (!to.hasRemaining()) {
        break;
      } else if (!name.contains("/") && ++place > a.bits()[3]) {
        byte[] text = name.getBytes(UTF_8);
        ByteBuffer whole = ByteBuffer.allocate(ENTRY_BYTES + text.length);
        whole.order(ByteOrder.LITTLE_ENDIAN).putLong(place);
        whole.putLong(run.files.numberOf(entry.getValue())).putInt(text.length);
        whole.putInt(typeOf(entry.getValue())).put(text);
        to.put(whole.array(), 0, Math.min(to.remaining(), whole.capacity()));
      }
    }
    run.putWords(a.i32(4), to.position());
  }

  private static void openPath(ProgramRun run, Args a) {
    String path = path(run, a, 0, 2);
    int how = a.i32(4);
    if (has(how, CREATES) && (has(how, IS_EXCLUSIVE) || run.files.find(path) == null)) {
      run.files.create(path, run.files.newFile());
    }
    boolean isFolder = run.files.get(path) instanceof Folder;
    Errno.unless(isFolder || !has(how, WANTS_FOLDER), Errno.NO_FOLDER);
    Errno.unless(
        !isFolder || has(how, WANTS_FOLDER) || !has(a.bits()[5], RIGHT_TO_WRITE), Errno.IS_FOLDER);
    int number = run.files.open(path, has(how, TRUNCATES));
    run.files.descriptor(number).appends |= has(a.i32(7), APPENDS);
    run.range(a.i32(8), 4).putInt(number);
  }

  /** That of the call's first argument. */
  private static Descriptor open(ProgramRun run, Args a) {
    return run.files.descriptor(a.i32(0));
  }

  /** From the arguments with the folder, and with the address that its length follows. */
  private static String path(ProgramRun run, Args a, int folder, int text) {
    return run.files.resolve(a.i32(folder), run.text(a.i32(text), a.i32(text + 1)));
  }

  private static long offset(long given) {
    Errno.unless(given >= 0 && given < Long.MAX_VALUE / 2, Errno.INVALID);
    return given;
  }

  private static boolean has(long flags, long flag) {
    return (flags & flag) != 0;
  }
}
