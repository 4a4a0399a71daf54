package quarry.peer.volunteer;

import java.io.File;
import java.nio.file.Path;
import java.util.Optional;

/** The drive that holds a peer's folder. */
public final class Drive {
  private static final long LEAST_FREE_BYTES = 64 << 20;

  /** A small drive is not full for being small. */
  private static final int LEAST_FREE_PARTS = 20;

  private Drive() {}

  /** Says so if it is too full to take a job's code and what is finished of it. */
  public static Optional<String> shortage(Path folder) {
    File place = folder.toFile();
    long leastBytes = Math.min(LEAST_FREE_BYTES, place.getTotalSpace() / LEAST_FREE_PARTS);
    return place.getUsableSpace() < leastBytes
        ? Optional.of("the drive of " + folder + " is full")
        : Optional.empty();
  }
}
