package quarry.peer.volunteer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.OptionalInt;
import quarry.peer.keys.PrivateFiles;

/**
 * A volunteer's orders to their peer, as files in its data folder. Only its user can write there,
 * no port is needed, and a pause outlasts a restart.
 */
public record Controls(Path folder) {
  public static final String PAUSE_FILE_NAME = "paused";
  public static final String STOP_FILE_NAME = "stop";
  public static final String LEAVE_FILE_NAME = "leave";
  public static final String ANSWER_FILE_NAME = "leave-answer";

  /** {@link Instant#MAX} means until resumed. */
  public void pauseUntil(Instant end) throws IOException {
    // An empty file needs no free space on the disk.
    PrivateFiles.write(folder.resolve(PAUSE_FILE_NAME), end.equals(Instant.MAX) ? "" : end + "\n");
  }

  public void resume() throws IOException {
    Files.deleteIfExists(folder.resolve(PAUSE_FILE_NAME));
  }

  /** The end of the pause that is in force, if one is. */
  public Optional<Instant> pausedUntil(Instant now) {
    Path file = folder.resolve(PAUSE_FILE_NAME);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.of(Instant.parse(PrivateFiles.read(file).strip())).filter(now::isBefore);
    } catch (IOException | DateTimeParseException noEnd) {
      return Optional.of(Instant.MAX);
    }
  }

  /** Asks the peer to hand over and exit, on every system alike. */
  public void requestStop() throws IOException {
    PrivateFiles.write(folder.resolve(STOP_FILE_NAME), "");
  }

  /** True once for each request. */
  public boolean takeStopRequest() throws IOException {
    return take(STOP_FILE_NAME);
  }

  /** Asks the peer to pass on all that it keeps, and to exit if it could. */
  public void requestLeave() throws IOException {
    Files.deleteIfExists(folder.resolve(ANSWER_FILE_NAME));
    PrivateFiles.write(folder.resolve(LEAVE_FILE_NAME), "");
  }

  /** True once for each request. */
  public boolean takeLeaveRequest() throws IOException {
    return take(LEAVE_FILE_NAME);
  }

  public void answerLeave(int jobsLeft) throws IOException {
    // An empty file needs no free space on the disk.
    PrivateFiles.write(folder.resolve(ANSWER_FILE_NAME), jobsLeft == 0 ? "" : jobsLeft + "\n");
  }

  /** How many jobs the peer could not pass on, once it has said. */
  public OptionalInt leaveAnswer() throws IOException {
    Path file = folder.resolve(ANSWER_FILE_NAME);
    return Files.exists(file)
        ? OptionalInt.of(Integer.parseInt("0" + PrivateFiles.read(file).strip()))
        : OptionalInt.empty();
  }

  private boolean take(String name) throws IOException {
    Path file = folder.resolve(name);
    return Files.exists(file) && Files.deleteIfExists(file);
  }
}
