package quarry.peer.volunteer;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** What Windows offers only through its libraries. */
public final class Windows {
  private static final int PROCESS_SET_INFORMATION = 0x200;
  private static final int IDLE_PRIORITY_CLASS = 0x40;

  private Windows() {}

  public static boolean isThisSystem() {
    return Platform.current() == Platform.WINDOWS;
  }

  /** Does what {@code nice -n 19} does elsewhere. */
  public static void lowerPriority(Process process) {
    Object handle =
        call("kernel32", "OpenProcess", ADDRESS, PROCESS_SET_INFORMATION, 0, (int) process.pid());
    call("kernel32", "SetPriorityClass", JAVA_INT, handle, IDLE_PRIORITY_CLASS);
    call("kernel32", "CloseHandle", JAVA_INT, handle);
  }

  /** The first byte of SYSTEM_POWER_STATUS is the state of the mains line. */
  static Power power() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(12, 4);
      boolean filled = (int) call("kernel32", "GetSystemPowerStatus", JAVA_INT, status) != 0;
      byte line = filled ? status.get(JAVA_BYTE, 0) : -1;
      return line == 0 ? Power.BATTERY : line == 1 ? Power.MAINS : Power.UNKNOWN;
    }
  }

  /** The second word of NL_NETWORK_CONNECTIVITY_HINT is the cost: 2 if capped, 3 if by the byte. */
  static boolean isMetered() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment hint = arena.allocate(12, 4);
      return (int) call("iphlpapi", "GetNetworkConnectivityHint", JAVA_INT, hint) == 0
          && hint.get(JAVA_INT, 4) >= 2;
    }
  }

  /** LASTINPUTINFO holds its own size, then a time in milliseconds that wraps at 32 bits. */
  static Optional<Duration> sinceLastInput() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment input = arena.allocateFrom(JAVA_INT, 8, 0);
      if ((int) call("user32", "GetLastInputInfo", JAVA_INT, input) == 0) {
        return Optional.empty();
      }
      int agoMs = (int) call("kernel32", "GetTickCount", JAVA_INT) - input.get(JAVA_INT, 4);
      return Optional.of(Duration.ofMillis(Integer.toUnsignedLong(agoMs)));
    }
  }

  /** Each argument is an integer or an address. */
  private static Object call(
      String library, String function, MemoryLayout result, Object... arguments) {
    MemoryLayout[] layouts =
        Stream.of(arguments)
            .map(argument -> argument instanceof Integer ? JAVA_INT : ADDRESS)
            .toArray(MemoryLayout[]::new);
    try {
      return Linker.nativeLinker()
          .downcallHandle(
              SymbolLookup.libraryLookup(library, Arena.global()).findOrThrow(function),
              FunctionDescriptor.of(result, layouts))
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("cannot call " + function, e);
    }
  }
}
