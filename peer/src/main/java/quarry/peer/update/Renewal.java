package quarry.peer.update;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.peer.client.KnownPeers;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.wire.MemberCertificate;

/**
 * Gets a renewed certificate for a profile that is not in the grid: it has no peer, or has expired.
 */
public final class Renewal {
  /** Running peers take theirs at least so long before they expire. */
  static final Duration MARGIN = Duration.ofMinutes(10);

  private static final int PEERS_TRIED = 3;
  private static final Duration ANSWER_TIME = Duration.ofSeconds(2);

  private Renewal() {}

  /** The renewed profile, or the same if it is far from its end or no renewal is to be had. */
  public static Profile fetchIfDue(Profile profile, @Nullable Contact first) throws IOException {
    return fetchIfDueAmong(profile, Stream.ofNullable(first).toList());
  }

  /** Asks all of those, beside a few that the profile knows. */
  static Profile fetchIfDueAmong(Profile profile, List<Contact> first) throws IOException {
    if (profile.expiryWarning(Instant.now()).isEmpty()) {
      return profile;
    }
    List<Contact> peers = KnownPeers.gateways(profile);
    Collections.shuffle(peers);
    List<MemberCertificate> offers =
        Stream.concat(first.stream(), peers.stream().limit(PEERS_TRIED))
            .gather(Gatherers.mapConcurrent(first.size() + PEERS_TRIED, peer -> ask(profile, peer)))
            .flatMap(Optional::stream)
            .toList();
    Profile latest = profile;
    for (MemberCertificate offer : offers) {
      latest = latest.renew(offer);
    }
    return latest;
  }

  private static Optional<MemberCertificate> ask(Profile profile, Contact peer) {
    try {
      return Optional.of(ClientConnection.renewalAt(profile, peer, ANSWER_TIME));
    } catch (IOException silent) {
      return Optional.empty();
    }
  }
}
