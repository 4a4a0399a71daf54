package quarry.wasm.job;

import java.nio.ByteBuffer;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.files.Errno;
import quarry.wasm.job.Imports.Args;
import quarry.wasm.machine.Trap;

/** As much of the system interface as a C library needs to start, and to print. */
final class Wasi {
  private static final int STANDARD_ERROR = 2;

  /** Without a folder, the library would make {@code fopen} fail in silence, and ask nothing. */
  private static final int FOLDER = 3;

  private static final int CHARACTER_DEVICE = 2;
  private static final int DIRECTORY = 3;
  private static final long RIGHT_TO_WRITE = 1 << 6;

  /** The host copies what is printed, so it takes a long text in parts. */
  private static final int PART_BYTES = 1 << 20;

  private Wasi() {}

  static Trap forbidden(String function) {
    String what =
        switch (function.substring(0, Math.max(0, function.indexOf('_')))) {
          case "clock", "poll" -> "read a clock or wait";
          case "random" -> "have randomness; seed a generator from the task's state";
          case "path", "fd" -> "use files; give it inputs with --input";
          default -> "use the system";
        };
    return new Trap("a job cannot " + what + " (" + function + ")");
  }

  static long print(TaskRun run, Args a) {
    return print(run, a.i32(0), a.i32(1));
  }

  private static int print(TaskRun run, int address, int bytes) {
    int end = address + run.range(address, bytes).remaining();
    for (int at = address; at < end; at += PART_BYTES) {
      run.print(at, Math.min(PART_BYTES, end - at));
    }
    return bytes;
  }

  static long write(TaskRun run, Args a) {
    if (a.i32(0) < 1 || a.i32(0) > STANDARD_ERROR) {
      throw forbidden("fd_write");
    }
    int written = 0;
    for (ByteBuffer parts = run.range(a.i32(1), 2 * run.wordBytes() * a.i32(2));
        parts.hasRemaining(); ) {
      run.spend(TaskRun.FUEL_PER_IMPORT);
      written += print(run, run.getWord(parts), run.getWord(parts));
    }
    run.putWords(a.i32(3), written);
    return 0;
  }

  /** The standard streams are a terminal, so each line is printed as it ends. */
  static long describeFile(TaskRun run, Args a) {
    if (a.i32(0) < 0 || a.i32(0) > FOLDER) {
      return Errno.BAD_DESCRIPTOR;
    }
    boolean isFolder = a.i32(0) == FOLDER;
    long rights = isFolder ? -1 : RIGHT_TO_WRITE;
    run.range(a.i32(1), 24)
        .putLong(isFolder ? DIRECTORY : CHARACTER_DEVICE)
        .putLong(rights)
        .putLong(rights);
    return 0;
  }

  static long describeFolder(TaskRun run, Args a) {
    if (a.i32(0) != FOLDER) {
      return Errno.BAD_DESCRIPTOR;
    }
    run.putWords(a.i32(1), 0, 1);
    return 0;
  }

  static long nameFolder(TaskRun run, Args a) {
    run.range(a.i32(1), 1).put((byte) '/');
    return 0;
  }

  static long countNone(TaskRun run, Args a) {
    run.putWords(a.i32(0), 0);
    run.putWords(a.i32(1), 0);
    return 0;
  }

  @SuppressWarnings("DoNotCallSuggester") // It is an import's body.
  static long exit(TaskRun run, Args a) {
    throw new TaskFailure("failed", "the task called exit(" + a.i32(0) + ")");
  }
}
