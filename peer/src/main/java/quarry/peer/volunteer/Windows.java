package quarry.peer.volunteer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static quarry.runtime.confine.NativeLibrary.KERNEL32;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Optional;
import quarry.runtime.confine.NativeLibrary;

/** What Windows offers only through its libraries. */
public final class Windows {
  private static final NativeLibrary IPHLPAPI = new NativeLibrary("iphlpapi");
  private static final NativeLibrary USER32 = new NativeLibrary("user32");
  private static final int PROCESS_SET_INFORMATION = 0x200;
  private static final int IDLE_PRIORITY_CLASS = 0x40;

  private Windows() {}

  public static boolean isThisSystem() {
    return Platform.current() == Platform.WINDOWS;
  }

  /** Does what {@code nice -n 19} does elsewhere. */
  public static void lowerPriority(Process process) {
    MemorySegment handle =
        KERNEL32.callForAddress("OpenProcess", PROCESS_SET_INFORMATION, 0, (int) process.pid());
    KERNEL32.call("SetPriorityClass", handle, IDLE_PRIORITY_CLASS);
    KERNEL32.call("CloseHandle", handle);
  }

  /** The first byte of SYSTEM_POWER_STATUS is the state of the mains line. */
  static Power power() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(12, 4);
      boolean filled = KERNEL32.call("GetSystemPowerStatus", status) != 0;
      byte line = filled ? status.get(JAVA_BYTE, 0) : -1;
      return line == 0 ? Power.BATTERY : line == 1 ? Power.MAINS : Power.UNKNOWN;
    }
  }

  /** The second word of NL_NETWORK_CONNECTIVITY_HINT is the cost: 2 if capped, 3 if by the byte. */
  static boolean isMetered() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment hint = arena.allocate(12, 4);
      return IPHLPAPI.call("GetNetworkConnectivityHint", hint) == 0 && hint.get(JAVA_INT, 4) >= 2;
    }
  }

  /** LASTINPUTINFO holds its own size, then a time in milliseconds that wraps at 32 bits. */
  static Optional<Duration> sinceLastInput() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment input = arena.allocateFrom(JAVA_INT, 8, 0);
      if (USER32.call("GetLastInputInfo", input) == 0) {
        return Optional.empty();
      }
      int agoMs = KERNEL32.call("GetTickCount") - input.get(JAVA_INT, 4);
      return Optional.of(Duration.ofMillis(Integer.toUnsignedLong(agoMs)));
    }
  }
}
