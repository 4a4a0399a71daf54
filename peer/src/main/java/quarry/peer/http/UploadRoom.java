package quarry.peer.http;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The peer's heap must hold a few copies of all the submissions under way. */
final class UploadRoom {
  private static final long QUEUE_LIMIT_S = 10;
  private static final int SMALL_BYTES = 1 << 20;

  private final Semaphore largeBytes = new Semaphore(Upload.MAX_BYTES);
  private final Semaphore smallBytes = new Semaphore(16 * SMALL_BYTES);

  /** One submission's part of it. */
  final class Share implements AutoCloseable {
    private long bytes;
    private int small;
    private int large;

    /** For what is still to be read. It waits a while for room. */
    void await(long more) throws InterruptedException {
      grow(more, QUEUE_LIMIT_S);
    }

    /** For what is in the heap already, and so must go at once if there is no room. */
    void take(long more) throws InterruptedException {
      grow(more, 0);
    }

    private void grow(long more, long waitS) throws InterruptedException {
      bytes += more;
      int wanted = Math.clamp(bytes, 0, Upload.MAX_BYTES);
      if (wanted <= SMALL_BYTES) {
        acquire(smallBytes, wanted - small, waitS);
        small = wanted;
      } else {
        acquire(largeBytes, wanted - large, waitS);
        large = wanted;
      }
    }

    @Override
    public void close() {
      smallBytes.release(small);
      largeBytes.release(large);
    }
  }

  Share share() {
    return new Share();
  }

  private static void acquire(Semaphore room, int bytes, long waitS) throws InterruptedException {
    if (!room.tryAcquire(bytes, waitS, TimeUnit.SECONDS)) {
      throw Problem.busy("this peer is taking other large jobs", QUEUE_LIMIT_S);
    }
  }
}
