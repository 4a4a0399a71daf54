package quarry.peer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.core.keepers.Keepers;
import quarry.peer.client.FolderMemory;
import quarry.peer.client.KnownPeers;
import quarry.peer.client.RecentInputs;
import quarry.peer.client.Ticket;
import quarry.peer.disk.FolderLock;
import quarry.peer.disk.PayloadFiles;
import quarry.peer.disk.SetAside;
import quarry.peer.disk.SqliteDisk;
import quarry.peer.disk.Stamps;
import quarry.peer.http.Access;
import quarry.peer.http.Retries;
import quarry.peer.http.StagedUploads;
import quarry.peer.http.WebServer;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.Profile;
import quarry.peer.update.Releases;
import quarry.peer.volunteer.Controls;
import quarry.peer.volunteer.Preferences;
import quarry.peer.volunteer.Volunteer;

/** What another process can do to a peer through its folder. */
public final class DataFolder {
  private static final Duration STOP_TIME = Duration.ofSeconds(40);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final String START_FAILURE_NAME = "start-failed.txt";
  private static final Pattern GENERATED_NAME =
      Pattern.compile("[0-9a-f]{16}|([0-9a-f]{64}|campuses)\\.1|lock-\\d+|\\.draft\\d+");
  private static final List<String> PEER_FILE_NAMES =
      List.of(
          SqliteDisk.FILE_NAME,
          SqliteDisk.FILE_NAME + "-wal",
          SqliteDisk.FILE_NAME + "-shm",
          EventLog.FILE_NAME,
          EventLog.OLDER_FILE_NAME,
          Volunteer.STATUS_FILE_NAME,
          Preferences.FILE_NAME,
          Preferences.UNCONFINED_FILE_NAME,
          Preferences.HOURS_FILE_NAME,
          Controls.PAUSE_FILE_NAME,
          Controls.STOP_FILE_NAME,
          Controls.LEAVE_FILE_NAME,
          Controls.AGREED_FILE_NAME,
          Controls.REFUSED_FILE_NAME,
          START_FAILURE_NAME,
          FolderLock.FILE_NAME,
          WebServer.LOCK_FILE_NAME,
          Access.URL_FILE_NAME,
          Access.TOKEN_FILE_NAME,
          Access.METRICS_TOKEN_FILE_NAME,
          KnownPeers.FILE_NAME);

  private DataFolder() {}

  /** Keeps the reason for `quarry volunteer`, since nobody sees what a service prints. */
  public static void recordStartFailure(Path folder, String reason) {
    try {
      if (Profile.exists(folder) && !FolderLock.isHeld(folder)) {
        PrivateFiles.write(folder.resolve(START_FAILURE_NAME), reason);
      }
    } catch (IOException | UncheckedIOException fullOrForbidden) {
      // The caller reports the first failure.
    }
  }

  /** Why the last peer could not start, if it could not. */
  public static Optional<String> startFailure(Path folder) throws IOException {
    Path file = folder.resolve(START_FAILURE_NAME);
    return Presence.exists(file) ? Optional.of(PrivateFiles.read(file)) : Optional.empty();
  }

  public static void clearStartFailure(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(START_FAILURE_NAME));
  }

  /** Has the peer pass on the jobs and results that it keeps. Throws unless it did. */
  public static void bequeath(Path folder) throws IOException, InterruptedException {
    List<Path> aside = SetAside.files(folder);
    if (!aside.isEmpty()) {
      throw new IOException(
          "%s was set aside and cannot be handed over, so this machine has not left. It may have the last copy of a result. Move such files to another folder and try again, or give them up with --force"
              .formatted(aside.getFirst()));
    } else if (!FolderLock.isHeld(folder)) {
      int kept = SqliteDisk.countRows(folder, Keepers.KEPT_TABLE);
      if (kept > 0) {
        throw new IOException(
            "no peer is running to hand over the jobs and results that this machine keeps (%d), so it has not left. These may be the last copies. Start `quarry peer` and try again, or give them up with --force"
                .formatted(kept));
      }
    } else if (!askToLeave(folder)) {
      throw new IOException(
          "other peers did not take over all the jobs and results that this machine keeps, so it has not left. Too few are online, have room or are fast enough, or a job has lost too many of its keepers to be handed over. Try again later, or give them up with --force. A machine that was revoked or has expired can hand nothing over, and leaves only with --force");
    }
  }

  private static boolean askToLeave(Path folder) throws IOException, InterruptedException {
    Controls controls = new Controls(folder);
    controls.requestLeave();
    for (long polls = 0; FolderLock.isHeld(folder) && controls.leaveAnswer().isEmpty(); polls++) {
      if (polls == STOP_TIME.dividedBy(POLL) && controls.takeLeaveRequest()) {
        break;
      }
      Thread.sleep(POLL);
    }
    return controls
        .leaveAnswer()
        .orElseThrow(() ->
            new IOException(
                "the peer in "
                    + folder
                    + " did not say that it has handed over, so nothing was deleted"));
  }

  /** Has the peer hand over and exit, if one is running, and waits for that. */
  public static void stopPeer(Path folder) throws IOException, InterruptedException {
    for (long polls = 0; FolderLock.isHeld(folder); polls++) {
      if (polls > STOP_TIME.dividedBy(POLL)) {
        throw new IOException("the peer in " + folder + " does not stop; end its process");
      }
      new Controls(folder).requestStop();
      Thread.sleep(POLL);
    }
  }

  /** Releases up to 0.4.0 also joined in folders that other users can read. */
  public static void closeToOthers(Path folder) throws IOException {
    List<Path> own = new ArrayList<>(SetAside.files(folder));
    PEER_FILE_NAMES.forEach(name -> own.add(folder.resolve(name)));
    own.add(folder.resolve(PayloadFiles.FOLDER_NAME));
    for (Path path : own) {
      try {
        PrivateFiles.closeToOthers(path);
      } catch (FileSystemException absentOrReadOnly) {
        // A peer must start on a disk that takes no change.
      }
    }
  }

  /** A user may have a folder of the same name, if an earlier release joined beside it. */
  private static boolean isOwn(String folderName, Path file) {
    return switch (folderName) {
      case PayloadFiles.FOLDER_NAME -> PayloadFiles.isOwn(file);
      case FolderMemory.FOLDER_NAME, Stamps.FOLDER_NAME ->
          GENERATED_NAME.matcher(String.valueOf(file.getFileName())).matches();
      default -> !Files.isDirectory(file);
    };
  }

  /**
   * Deletes the profile and the peer's files by name, since the folder may also hold a user's own.
   * Returns the names of those. If there are none, the folder goes too, unless it is a mount point
   * or the like.
   */
  public static List<String> erase(Path folder) throws IOException {
    new Releases(folder).erase();
    List<String> names = new ArrayList<>(PEER_FILE_NAMES);
    SetAside.files(folder).forEach(file -> names.add(String.valueOf(file.getFileName())));
    names.addAll(Profile.FILE_NAMES);
    for (String name :
        List.of(
            Ticket.FOLDER_NAME,
            FolderMemory.FOLDER_NAME,
            Retries.FOLDER_NAME,
            StagedUploads.FOLDER_NAME,
            RecentInputs.FILE_NAME,
            PayloadFiles.FOLDER_NAME,
            Stamps.FOLDER_NAME)) {
      Path inner = folder.resolve(name);
      if (Files.isDirectory(inner)) {
        try (Stream<Path> files = Files.list(inner)) {
          for (Path file : files.toList()) {
            if (isOwn(name, file)) {
              Files.delete(file);
            }
          }
        }
      }
      // This leaves a folder that holds anything else.
      boolean _ = inner.toFile().delete();
    }
    try (DirectoryStream<Path> drafts =
        Files.newDirectoryStream(folder, PrivateFiles.DRAFT_PREFIX + "[0-9]*")) {
      drafts.forEach(draft -> names.add(String.valueOf(draft.getFileName())));
    }
    for (String name : names) {
      Files.deleteIfExists(folder.resolve(name));
    }
    try (Stream<Path> files = Files.list(folder)) {
      List<String> left = files.map(file -> folder.relativize(file).toString()).sorted().toList();
      if (left.isEmpty()) {
        // An empty folder that must stay does no harm.
        folder.toRealPath().toFile().delete();
      }
      return left;
    }
  }
}
