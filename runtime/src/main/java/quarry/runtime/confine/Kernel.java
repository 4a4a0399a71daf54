package quarry.runtime.confine;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Locale;

/** Makes raw Linux system calls. */
final class Kernel {
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final long AT_FDCWD = -100;

  final Architecture architecture;
  private final MethodHandle syscall;

  Kernel(Architecture architecture) {
    this.architecture = architecture;
    Linker linker = Linker.nativeLinker();
    syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.captureCallState("errno"),
            Linker.Option.firstVariadicArg(1));
  }

  /** A process without privileges must promise this before it may confine itself. */
  void renounceNewPrivileges() throws IOException {
    call(SystemCall.PRCTL, PR_SET_NO_NEW_PRIVS, 1);
  }

  /** Returns the file descriptor. */
  long open(String path, long flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return call(SystemCall.OPENAT, AT_FDCWD, arena.allocateFrom(path).address(), flags);
    }
  }

  /** Takes up to five arguments; the missing ones are zero. */
  long call(SystemCall call, long... arguments) throws IOException {
    long[] a = Arrays.copyOf(arguments, 5);
    long number = call.number(architecture);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      long result;
      try {
        result = (long) syscall.invokeExact(errno, number, a[0], a[1], a[2], a[3], a[4]);
      } catch (Throwable e) {
        throw new LinkageError("cannot make system calls", e);
      }
      if (result < 0) {
        throw new IOException(
            call.name().toLowerCase(Locale.ROOT) + " gave error " + errno.get(JAVA_INT, 0));
      }
      return result;
    }
  }
}
