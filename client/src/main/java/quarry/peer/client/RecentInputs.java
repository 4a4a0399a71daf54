package quarry.peer.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;

/**
 * A profile's latest jobs with large inputs. Their keepers are asked for a new job's chunks, so the
 * same data is not sent again. It is a hint: a file that fails costs only that saving.
 */
public final class RecentInputs {
  public static final String FILE_NAME = "recent-inputs";

  private static final long LARGE_BYTES = 1 << 20;
  private static final int MAX_JOBS = 4;

  private final Path file;

  RecentInputs(Path profile) {
    file = profile.resolve(FILE_NAME);
  }

  /** Notes the job, and returns the IDs of those before it. */
  synchronized List<ByteString> before(Ticket ticket) {
    if (ticket.inputs().tree().getBytes() < LARGE_BYTES) {
      return List.of();
    }
    List<String> ids = new ArrayList<>();
    try {
      if (Presence.exists(file)) {
        PrivateFiles.read(file).lines().filter(id -> id.matches("[0-9a-f]{64}")).forEach(ids::add);
      }
      Stream<String> latest = Stream.concat(Stream.of(ticket.id().hex()), ids.stream());
      PrivateFiles.write(file, String.join("\n", latest.distinct().limit(MAX_JOBS).toList()));
    } catch (IOException onlyAHint) {
      // What has been read still helps.
    }
    return ids.stream().limit(MAX_JOBS).map(ByteString::fromHex).toList();
  }
}
