package quarry.peer.http;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import quarry.core.members.Members;
import quarry.peer.client.FolderMemory;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.Profile;

/** Remembers the campuses that this peer has seen, as the member list forgets one that is lost. */
final class Campuses {
  private static final Duration REMEMBERED_FOR = Duration.ofDays(7);

  private static final Duration SAVE_EVERY = Duration.ofMinutes(10);
  private static final String FILE_NAME = "campuses.1";

  private record Seen(int mostPeers, Instant last) {}

  private final Map<String, Seen> seen = new TreeMap<>();
  private Map<String, Integer> live = Map.of();
  private final Profile profile;
  private final Path file;
  private Set<String> savedLive = Set.of();
  private long savedNanos;

  Campuses(Profile profile) {
    this.profile = profile;
    file = profile.folder().resolve(FolderMemory.FOLDER_NAME).resolve(FILE_NAME);
    try {
      for (String line : PrivateFiles.read(file).lines().toList()) {
        String[] words = line.split(" ", 3);
        if (words.length == 3) {
          seen.put(words[2], new Seen(Integer.parseInt(words[0]), Instant.parse(words[1])));
        }
      }
    } catch (IOException | NumberFormatException | DateTimeParseException e) {
      // It is only for show, so a missing or damaged file stops nothing.
    }
  }

  /** Writes when a campus has come or gone, and otherwise seldom. Not for the peer's thread. */
  void save() {
    String text = textIfDue();
    try {
      if (!text.isEmpty()) {
        profile.requirePresent();
        PrivateFiles.write(file, text);
      }
    } catch (IOException e) {
      // A later write makes up for it.
    }
  }

  /** A peer's own campus is never lost, so one alone needs no file. */
  private synchronized String textIfDue() {
    if (seen.size() < 2
        || (live.keySet().equals(savedLive)
            && System.nanoTime() - savedNanos < SAVE_EVERY.toNanos())) {
      return "";
    }
    savedLive = Set.copyOf(live.keySet());
    savedNanos = System.nanoTime();
    return seen.entrySet().stream()
        .map(
            it -> it.getValue().mostPeers() + " " + it.getValue().last() + " " + it.getKey() + "\n")
        .collect(Collectors.joining());
  }

  /** Call it on the peer's thread. Returns the live peers by campus. */
  synchronized Map<String, Integer> look(Members members) {
    Instant now = Instant.now();
    live = new LinkedHashMap<>();
    for (String campus : members.campuses()) {
      int size = members.sizeOf(campus);
      live.put(campus, size);
      seen.merge(
          campus,
          new Seen(size, now),
          (before, _) -> new Seen(Math.max(before.mostPeers(), size), now));
    }
    seen.values().removeIf(it -> it.last().plus(REMEMBERED_FOR).isBefore(now));
    return live;
  }

  /** Those that had no live peer at the last look. */
  synchronized List<Map<String, Object>> lost() {
    return seen.entrySet().stream()
        .filter(it -> !live.containsKey(it.getKey()))
        .map(it ->
            Map.<String, Object>of(
                "name", it.getKey(),
                "most_peers", it.getValue().mostPeers(),
                "last_seen", it.getValue().last().toString()))
        .toList();
  }
}
