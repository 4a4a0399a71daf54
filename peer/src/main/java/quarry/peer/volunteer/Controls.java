package quarry.peer.volunteer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.Presence;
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
    delete(PAUSE_FILE_NAME);
  }

  /** The end of the pause that is in force, if one is, or may be for all that the disk says. */
  public Optional<Instant> pausedUntil(Instant now) {
    Path file = folder.resolve(PAUSE_FILE_NAME);
    try {
      return Presence.exists(file, folder)
          ? Optional.of(Instant.parse(PrivateFiles.read(file).strip())).filter(now::isBefore)
          : Optional.empty();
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
    delete(AGREED_FILE_NAME);
    delete(REFUSED_FILE_NAME);
    PrivateFiles.write(folder.resolve(LEAVE_FILE_NAME), "");
  }

  /** True once for each request. */
  public boolean takeLeaveRequest() throws IOException {
    return take(LEAVE_FILE_NAME);
  }

  /** The answer is in a name, which needs neither free space nor a sync that may hang. */
  public void answerLeave(boolean handedOver) throws IOException {
    Path file = folder.resolve(handedOver ? AGREED_FILE_NAME : REFUSED_FILE_NAME);
    DiskWait.run(DiskWait.PATIENT, file, () -> Files.write(file, new byte[0]));
  }

  /** Whether the peer could pass everything on, once it has said. */
  public Optional<Boolean> leaveAnswer() throws IOException {
    if (Presence.exists(folder.resolve(REFUSED_FILE_NAME))) {
      return Optional.of(false);
    }
    return Presence.exists(folder.resolve(AGREED_FILE_NAME)) ? Optional.of(true) : Optional.empty();
  }

  private void delete(String name) throws IOException {
    DiskWait.run(DiskWait.PATIENT, folder, () -> Files.deleteIfExists(folder.resolve(name)));
  }

  private boolean take(String name) throws IOException {
    Path file = folder.resolve(name);
    return DiskWait.get(
        DiskWait.PATIENT, file, () -> Files.exists(file) && Files.deleteIfExists(file));
  }
}
