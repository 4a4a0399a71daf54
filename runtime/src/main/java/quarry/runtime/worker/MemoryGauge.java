package quarry.runtime.worker;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/**
 * The most memory that one thread's running task can hold: what it has allocated, or the whole heap
 * if that is less. A worker that runs out ends at once, so the peer must know beforehand.
 */
final class MemoryGauge {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long NOTABLE_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private long call = -1;
  private long lastBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long bytesBeforeCall;
  private long toldBytes;

  /** The figure in MiB if it has grown enough to tell, and else 0. A new call has a new number. */
  int newsMiB(long runningCall) {
    if (runningCall != call) {
      call = runningCall;
      bytesBeforeCall = lastBytes;
      toldBytes = 0;
    }
    lastBytes = THREADS.getCurrentThreadAllocatedBytes();
    long bytes = lastBytes - bytesBeforeCall;
    if (bytes >= NOTABLE_BYTES) {
      bytes = Math.min(bytes, Runtime.getRuntime().totalMemory());
    }
    if (bytes < NOTABLE_BYTES || bytes < toldBytes + toldBytes / 16) {
      return 0;
    }
    toldBytes = bytes;
    return (int) Math.ceilDiv(bytes, 1 << 20);
  }
}
