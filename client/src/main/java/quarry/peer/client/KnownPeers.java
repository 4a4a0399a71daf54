package quarry.peer.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.kernel.Clock;
import quarry.peer.keys.Contact;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.peer.net.Refused;
import quarry.wire.PeerListing;

/** Peers that a client remembers, so that it can do without its first contacts. Only a cache. */
public final class KnownPeers {
  private static final int ASKED_ABOUT_REFUSAL = 3;
  private static final Duration GREETING_TIME = Duration.ofSeconds(2);
  public static final String FILE_NAME = "gateways-1.txt";

  private static final long FRESH_MS = Duration.ofHours(6).toMillis();
  private static final long AGAIN_MS = Duration.ofMinutes(1).toMillis();

  /** The client's thread waits meanwhile. */
  private static final Duration DISK_TIME = Duration.ofSeconds(1);

  private final Profile profile;
  private final Client client;
  private final Clock clock;
  private final Consumer<List<Contact>> learner;

  KnownPeers(Profile profile, Client client, Clock clock, Consumer<List<Contact>> learner) {
    this.profile = profile;
    this.client = client;
    this.clock = clock;
    this.learner = learner;
  }

  /** The profile's contacts, and then the remembered peers. */
  public static List<Contact> gateways(Profile profile) throws IOException {
    List<Contact> gateways = new ArrayList<>(profile.contacts());
    // Everyone's profile names the same contacts in the same order.
    Collections.shuffle(gateways);
    for (Contact known : remembered(profile)) {
      if (gateways.stream().noneMatch(contact -> contact.address().equals(known.address()))) {
        gateways.add(known);
      }
    }
    return gateways;
  }

  /** Gives a running client the remembered peers, and a new sample whenever the last one is old. */
  void start() {
    List<Contact> known = remembered(profile);
    learner.accept(known);
    long ageMs =
        Math.abs(clock.wallMs() - (known.isEmpty() ? 0 : file(profile).toFile().lastModified()));
    if (ageMs > freshMs(known)) {
      refresh();
    } else {
      clock.after(freshMs(known) - ageMs, this::refresh);
    }
  }

  /** A short sample may be all that a new or cut-off gateway knew. */
  private static long freshMs(List<Contact> sample) {
    return sample.size() < PeerSample.KEPT ? AGAIN_MS : FRESH_MS;
  }

  private void refresh() {
    client.listedPeers(answer -> {
      List<Contact> known = remembered(profile);
      long nextMs = AGAIN_MS;
      if (answer instanceof Answer.Got<List<PeerListing>> got) {
        known = PeerSample.renew(known, got.value());
        store(known);
        nextMs = freshMs(known);
      }
      learner.accept(known);
      clock.after(nextMs, this::refresh);
    });
  }

  private void store(List<Contact> sample) {
    try {
      String lines = sample.stream().map(it -> it + "\n").collect(Collectors.joining());
      DiskWait.run(
          DISK_TIME,
          file(profile),
          () -> {
            profile.requirePresent();
            PrivateFiles.write(file(profile), lines);
          });
    } catch (IOException e) {
      // This client has them anyway, and the next one asks again.
    }
  }

  private static List<Contact> remembered(Profile profile) {
    try {
      return DiskWait.get(DISK_TIME, file(profile), () -> Files.readAllLines(file(profile)))
          .stream()
          .map(Contact::parse)
          .toList();
    } catch (IOException | IllegalArgumentException missingOrDamaged) {
      return List.of();
    }
  }

  private static Path file(Profile profile) {
    return profile.folder().resolve(FILE_NAME);
  }

  /** Why peers turn this machine away, if some that it knows say so and none lets it in. */
  public static Optional<String> refusal(Profile profile) throws IOException {
    Optional<String> why = Optional.empty();
    for (Contact peer : gateways(profile).stream().limit(ASKED_ABOUT_REFUSAL).toList()) {
      try (var _ = ClientConnection.open(profile, peer, GREETING_TIME)) {
        return Optional.empty();
      } catch (IOException e) {
        if (e instanceof Refused refused && refused.isAboutThisSide()) {
          why = Optional.ofNullable(e.getMessage());
        }
      }
    }
    return why;
  }
}
