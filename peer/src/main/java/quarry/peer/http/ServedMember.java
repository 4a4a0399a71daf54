package quarry.peer.http;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.Trust;
import quarry.peer.Daemon;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.KnownPeers;
import quarry.peer.keys.Profile;
import quarry.peer.update.Renewal;

/** The member for whom the API acts, whose membership may be renewed or may end while it runs. */
final class ServedMember implements AutoCloseable {
  private static final Duration RENEWAL_MARGIN = Duration.ofMinutes(10);
  private static final Duration BETWEEN_INQUIRIES = Duration.ofSeconds(5);

  /** An inquiry that takes longer serves the next request. */
  private static final Duration INQUIRY_WAIT = Duration.ofSeconds(1);

  private final Daemon daemon;

  /** One for each certificate, since requests may still use the earlier ones. */
  private final List<GridClient> clients = new ArrayList<>();

  private volatile Profile profile;
  private volatile Optional<String> turnedAway = Optional.empty();
  private @Nullable Profile ofLastClient;
  private @Nullable Thread inquiry;
  private long inquiredNanos;

  ServedMember(Daemon daemon, Profile profile) {
    this.daemon = daemon;
    this.profile = profile;
  }

  Identity identity() {
    return profile.identity();
  }

  synchronized GridClient client() {
    Profile latest = profile;
    if (!latest.equals(ofLastClient)) {
      clients.add(GridClient.inside(latest, daemon));
      ofLastClient = latest;
    }
    return clients.getLast();
  }

  /** Takes up a renewal first, and tells a member whom no retry can help the true reason. */
  Route guard(Route route) {
    return route.with(request -> {
      inquireIfDue();
      try {
        return route.handler().answer(request);
      } catch (GridException e) {
        throw explained(Router.explain(e));
      } catch (Problem problem) {
        throw explained(problem);
      }
    });
  }

  private Problem explained(Problem problem) {
    if (problem.kind() != Problem.Kind.BUSY && problem.kind() != Problem.Kind.NO_ANSWER) {
      return problem;
    }
    Trust trust = daemon.profile().trust();
    Optional<String> why =
        trust.isRevoked(identity())
            ? Optional.of("this machine or its member has been revoked; ask the operator why")
            : trust.isExpired(identity())
                ? Optional.of("your membership has expired; ask the operator to renew it")
                : turnedAway.filter(_ -> isAlone());
    return why.map(it -> problem.as(Problem.Kind.FORBIDDEN, it)).orElse(problem);
  }

  private boolean isAlone() {
    return daemon.volunteer().status().getConnection().getPeersAlive() <= 1;
  }

  private boolean expiresSoon() {
    return identity().expiresMs() - RENEWAL_MARGIN.toMillis() < System.currentTimeMillis();
  }

  private void inquireIfDue() throws InterruptedException {
    Thread begun = expiresSoon() || isAlone() ? beginInquiry() : null;
    if (begun != null) {
      begun.join(INQUIRY_WAIT);
    }
  }

  private synchronized @Nullable Thread beginInquiry() {
    if (inquiry != null
        && (inquiry.isAlive() || System.nanoTime() - inquiredNanos < BETWEEN_INQUIRIES.toNanos())) {
      return null;
    }
    inquiredNanos = System.nanoTime();
    inquiry = Thread.startVirtualThread(this::inquire);
    return inquiry;
  }

  /** A revoked peer is turned away before it gets the charter that says so, so this asks others. */
  private void inquire() {
    try {
      if (expiresSoon()) {
        Profile stored = Profile.open(profile.folder());
        Profile latest =
            stored.identity().expiresMs() > identity().expiresMs()
                ? stored
                : Renewal.fetchIfDue(stored, null);
        if (latest.identity().owner().equals(identity().owner())
            && latest.identity().expiresMs() > identity().expiresMs()) {
          profile = latest;
        }
      }
      turnedAway = isAlone() ? KnownPeers.refusal(profile) : Optional.empty();
    } catch (IOException e) {
      // The profile cannot be read at present. A later request asks again.
    }
  }

  @Override
  public synchronized void close() {
    clients.forEach(GridClient::close);
  }
}
