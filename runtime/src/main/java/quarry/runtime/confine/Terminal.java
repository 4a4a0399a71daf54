package quarry.runtime.confine;

import java.io.IOException;

/**
 * The terminal from which the peer was started. When a process in the background reads its own
 * terminal, the kernel stops its whole process group, which may hold the user's other programs.
 */
final class Terminal {
  private static final long O_NONBLOCK = 0x800;
  private static final long TIOCNOTTY = 0x5422;

  private Terminal() {}

  /** Not by a new session, which Linux would give as much of the processor as the user's own. */
  static void leave(Kernel kernel) {
    try {
      long terminal = kernel.open("/dev/tty", O_NONBLOCK);
      kernel.call(SystemCall.IOCTL, terminal, TIOCNOTTY);
      kernel.call(SystemCall.CLOSE, terminal);
    } catch (IOException noTerminal) {
      // A service has none to leave.
    }
  }
}
