package quarry.runtime.confine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static quarry.runtime.confine.NativeLibrary.KERNEL32;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * What a running process can give up on Windows: children, and changing the user's files, registry
 * and other processes. Reading and the network can be taken only from a process yet to start.
 */
final class WindowsLimits {
  private static final NativeLibrary ADVAPI32 = new NativeLibrary("advapi32");
  private static final MemorySegment THIS_PROCESS = MemorySegment.ofAddress(-1);

  // JOBOBJECT_BASIC_LIMIT_INFORMATION.
  private static final int BASIC_LIMITS = 2;
  private static final int BASIC_LIMITS_BYTES = 64;
  private static final int LIMIT_FLAGS_OFFSET = 16;
  private static final int ACTIVE_PROCESS_LIMIT_OFFSET = 40;
  private static final int LIMIT_ACTIVE_PROCESS = 0x8;

  private static final int CHILD_PROCESS_POLICY = 13;
  private static final int NO_CHILD_PROCESS_CREATION = 1;

  private static final int TOKEN_ADJUST_DEFAULT = 0x80;
  private static final int TOKEN_INTEGRITY_LEVEL = 25;
  private static final long SE_GROUP_INTEGRITY = 0x20;

  /** S-1-16-4096. */
  private static final byte[] LOW_INTEGRITY_SID = {1, 1, 0, 0, 0, 0, 0, 16, 0, 16, 0, 0};

  private WindowsLimits() {}

  /** Returns a few words on what the system accepted. */
  static String apply() {
    try (Arena arena = Arena.ofConfined()) {
      return String.join(
          "; ",
          joinJobOfOne(arena) ? "job object" : "no job object",
          renounceChildren(arena) ? "child policy" : "no child policy",
          lowerIntegrity(arena) ? "low integrity" : "no low integrity");
    }
  }

  /** The job has no name, so once its handle is closed nothing can lift the limit. */
  private static boolean joinJobOfOne(Arena arena) {
    MemorySegment limits = arena.allocate(BASIC_LIMITS_BYTES, Long.BYTES);
    limits.set(JAVA_INT, LIMIT_FLAGS_OFFSET, LIMIT_ACTIVE_PROCESS);
    limits.set(JAVA_INT, ACTIVE_PROCESS_LIMIT_OFFSET, 1);
    MemorySegment job =
        KERNEL32.callForAddress("CreateJobObjectW", MemorySegment.NULL, MemorySegment.NULL);
    return job.address() != 0
        && KERNEL32.call("SetInformationJobObject", job, BASIC_LIMITS, limits, BASIC_LIMITS_BYTES)
            != 0
        && KERNEL32.call("AssignProcessToJobObject", job, THIS_PROCESS) != 0
        && KERNEL32.call("CloseHandle", job) != 0;
  }

  private static boolean renounceChildren(Arena arena) {
    MemorySegment policy = arena.allocateFrom(JAVA_INT, NO_CHILD_PROCESS_CREATION);
    return KERNEL32.call(
            "SetProcessMitigationPolicy", CHILD_PROCESS_POLICY, policy, policy.byteSize())
        != 0;
  }

  private static boolean lowerIntegrity(Arena arena) {
    MemorySegment opened = arena.allocate(ADDRESS);
    if (ADVAPI32.call("OpenProcessToken", THIS_PROCESS, TOKEN_ADJUST_DEFAULT, opened) == 0) {
      return false;
    }
    MemorySegment token = opened.get(ADDRESS, 0);
    MemorySegment sid = arena.allocate(LOW_INTEGRITY_SID.length, Long.BYTES);
    sid.copyFrom(MemorySegment.ofArray(LOW_INTEGRITY_SID));
    MemorySegment label = arena.allocateFrom(JAVA_LONG, sid.address(), SE_GROUP_INTEGRITY);
    int bytes = (int) (label.byteSize() + sid.byteSize());
    int accepted = ADVAPI32.call("SetTokenInformation", token, TOKEN_INTEGRITY_LEVEL, label, bytes);
    KERNEL32.call("CloseHandle", token);
    return accepted != 0;
  }
}
