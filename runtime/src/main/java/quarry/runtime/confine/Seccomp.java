package quarry.runtime.confine;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.stream.LongStream;

/** Makes every system call fail, on all threads, but for those that a computing JVM needs. */
final class Seccomp {
  private static final long SET_MODE_FILTER = 1;
  private static final long TSYNC = 1;

  // Classic BPF: instructions, the places that they load from, and verdicts.
  private static final int LOAD = 0x20;
  private static final int AND = 0x54;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int RETURN = 0x06;
  private static final int NUMBER_OFFSET = 0;
  private static final int ARCHITECTURE_OFFSET = 4;
  private static final int ARGUMENTS_OFFSET = 16;
  private static final int ALLOW = 0x7FFF0000;
  private static final int NOT_PERMITTED = 0x00050000 | 1;
  private static final int NOT_IMPLEMENTED = 0x00050000 | 38;

  private static final int CLONE_THREAD = 0x10000;

  /** O_WRONLY, O_RDWR, O_CREAT and O_TRUNC. */
  private static final int WRITING_FLAGS = 0x1 | 0x2 | 0x40 | 0x200;

  /**
   * F_GETFD, F_SETFD and F_GETFL. Others lock files, or aim SIGIO at any of the user's processes.
   */
  private static final int[] HARMLESS_FCNTLS = {1, 2, 3};

  private static final int PR_SET_NAME = 15;

  private final Architecture architecture;
  private final LongStream.Builder program = LongStream.builder();

  private Seccomp(Architecture architecture) {
    this.architecture = architecture;
  }

  static void install(Kernel kernel) throws IOException {
    long[] filter = new Seccomp(kernel.architecture).filter();
    kernel.renounceNewPrivileges();
    try (Arena arena = Arena.ofConfined()) {
      long instructions = arena.allocateFrom(JAVA_LONG, filter).address();
      long header = arena.allocateFrom(JAVA_LONG, filter.length, instructions).address();
      long stubbornThread = kernel.call(SystemCall.SECCOMP, SET_MODE_FILTER, TSYNC, header);
      if (stubbornThread != 0) {
        throw new IOException("thread " + stubbornThread + " has a filter of its own");
      }
    }
  }

  private long[] filter() {
    add(LOAD, ARCHITECTURE_OFFSET);
    addJumpIfEqual(architecture.auditCode, 1, 0);
    add(RETURN, NOT_PERMITTED);
    add(LOAD, NUMBER_OFFSET);
    for (SystemCall call : SystemCall.values()) {
      if (call.harmless && call.number(architecture) >= 0) {
        answer(call, ALLOW);
      }
    }
    // A filter cannot see clone3's flags. This answer makes the C library use clone instead.
    answer(SystemCall.CLONE3, NOT_IMPLEMENTED);
    allowIf(SystemCall.CLONE, 0, CLONE_THREAD, CLONE_THREAD);
    allowIf(SystemCall.OPENAT, 2, WRITING_FLAGS, 0);
    allowIf(SystemCall.TGKILL, 0, -1, (int) ProcessHandle.current().pid());
    allowIf(SystemCall.PRLIMIT64, 0, -1, 0);
    allowIf(SystemCall.FCNTL, 1, -1, HARMLESS_FCNTLS);
    allowIf(SystemCall.PRCTL, 0, -1, PR_SET_NAME);
    add(RETURN, NOT_PERMITTED);
    return program.build().toArray();
  }

  private void answer(SystemCall call, int verdict) {
    addJumpIfEqual(call.number(architecture), 0, 1);
    add(RETURN, verdict);
  }

  private void allowIf(SystemCall call, int argument, int mask, int... allowed) {
    addJumpIfEqual(call.number(architecture), 0, 3 + 2 * allowed.length);
    add(LOAD, ARGUMENTS_OFFSET + Long.BYTES * argument);
    add(AND, mask);
    for (int value : allowed) {
      addJumpIfEqual(value, 0, 1);
      add(RETURN, ALLOW);
    }
    add(RETURN, NOT_PERMITTED);
  }

  private void addJumpIfEqual(int value, int skipIfEqual, int skipOtherwise) {
    add(JUMP_IF_EQUAL | skipIfEqual << 16 | skipOtherwise << 24, value);
  }

  private void add(int operation, int operand) {
    program.add((long) operand << 32 | operation);
  }
}
