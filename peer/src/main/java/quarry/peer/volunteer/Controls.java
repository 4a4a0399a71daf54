package quarry.peer.volunteer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.stream.Stream;
import quarry.peer.keys.PrivateFiles;

/**
 * A volunteer's orders to their peer, as files in its data folder. Only its user can write there,
 * no port is needed, and a pause outlasts a restart.
 */
public record Controls(Path folder) {
  public static final String PAUSE_FILE_NAME = "paused";
  public static final String STOP_FILE_NAME = "stop";
  public static final String LEAVE_FILE_NAME = "leave";
  public static final String AGREED_FILE_NAME = "leave-agreed";
  public static final String REFUSED_FILE_NAME = "leave-refused";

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
    Files.deleteIfExists(folder.resolve(AGREED_FILE_NAME));
    Files.deleteIfExists(folder.resolve(REFUSED_FILE_NAME));
    PrivateFiles.write(folder.resolve(LEAVE_FILE_NAME), "");
  }

  /** True once for each request. */
  public boolean takeLeaveRequest() throws IOException {
    return take(LEAVE_FILE_NAME);
  }

  /** The answer is in a name, since an empty file needs no free space on the disk. */
  public void answerLeave(boolean handedOver) throws IOException {
    PrivateFiles.write(folder.resolve(handedOver ? AGREED_FILE_NAME : REFUSED_FILE_NAME), "");
  }

  /** Whether the peer could pass everything on, once it has said. */
  public Optional<Boolean> leaveAnswer() {
    return Stream.of(REFUSED_FILE_NAME, AGREED_FILE_NAME)
        .filter(name -> Files.exists(folder.resolve(name)))
        .findFirst()
        .map(AGREED_FILE_NAME::equals);
  }

  private boolean take(String name) throws IOException {
    Path file = folder.resolve(name);
    return Files.exists(file) && Files.deleteIfExists(file);
  }
}
