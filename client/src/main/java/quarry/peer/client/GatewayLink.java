package quarry.peer.client;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.peer.net.Refused;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Frame.Refusal;

/**
 * A client's link to one gateway. One thread dials and writes, and the requests that wait for a
 * dial share its outcome, so a frozen gateway costs the same however many wait for it.
 */
final class GatewayLink {
  private static final Duration DIAL_TIMEOUT = Duration.ofSeconds(8);

  /** Longer than any request takes: it only frees the links to frozen peers. */
  private static final long CALL_TIMEOUT_S = 70;

  /** How long a connection may bring nothing at all after a roll call's empty request. */
  private static final long MUTE_S = 5;

  /** On a slow link, a longer request may hold up those behind it for seconds. */
  private static final int SHORT_REQUEST_BYTES = 16 << 10;

  private final AtomicInteger uploads = new AtomicInteger();
  private final Contact contact;
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("quarry-call").factory());
  private volatile Profile profile;
  private @Nullable CompletableFuture<ClientConnection> dial;
  private volatile @Nullable ClientConnection connection;
  private volatile @Nullable IOException trouble;
  private volatile boolean closed;

  GatewayLink(Profile profile, Contact contact) {
    this.profile = profile;
    this.contact = contact;
  }

  boolean leadsTo(Contact peer) {
    return contact.equals(peer)
        || (contact.key() == null && contact.address().equals(peer.address()));
  }

  /** Never blocks. The reply is null if the link fails. */
  void call(ClientRequest request, Consumer<@Nullable ClientReply> reply) {
    var _ =
        open()
            .thenCompose(open -> send(open, request))
            .whenComplete((answer, _) -> reply.accept(answer));
  }

  void warm() {
    var _ = open();
  }

  private synchronized CompletableFuture<ClientConnection> open() {
    if (dial == null || (dial.isDone() && !isOpen())) {
      dial = CompletableFuture.supplyAsync(this::connect, thread);
    }
    return dial;
  }

  private ClientConnection connect() {
    try {
      if (closed) {
        throw new IOException("the link is closed");
      }
      ClientConnection made = greet();
      connection = made;
      trouble = null;
      if (closed) {
        made.close();
      }
      return made;
    } catch (IOException e) {
      trouble = e;
      throw new CompletionException(e);
    }
  }

  /** A client may outlast its certificate, and its member may have been renewed meanwhile. */
  private ClientConnection greet() throws IOException {
    try {
      return ClientConnection.open(profile, contact, DIAL_TIMEOUT);
    } catch (Refused refused) {
      if (refused.code() != Refusal.Code.EXPIRED || !refused.isAboutThisSide() || !renew()) {
        throw refused;
      }
      return ClientConnection.open(profile, contact, DIAL_TIMEOUT);
    }
  }

  /** Takes a later certificate from the profile's folder, or else from the gateway. */
  private boolean renew() {
    Identity own = profile.identity();
    try {
      Profile latest = Profile.open(profile.folder());
      if (latest.identity().expiresMs() <= own.expiresMs()) {
        latest = latest.renew(ClientConnection.renewalAt(latest, contact, DIAL_TIMEOUT));
      }
      boolean isLater =
          latest.identity().peer().equals(own.peer())
              && latest.identity().owner().equals(own.owner())
              && latest.identity().expiresMs() > own.expiresMs();
      profile = isLater ? latest : profile;
      return isLater;
    } catch (IOException noRenewal) {
      return false;
    }
  }

  private CompletableFuture<ClientReply> send(ClientConnection open, ClientRequest request) {
    int upload = request.getSerializedSize() > SHORT_REQUEST_BYTES ? 1 : 0;
    uploads.addAndGet(upload);
    if (request.getSerializedSize() == 0 && uploads.get() == 0) {
      closeIfMute(open);
    }
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(open::send, thread)
        .orTimeout(CALL_TIMEOUT_S, TimeUnit.SECONDS)
        .whenComplete((_, failure) -> {
          uploads.addAndGet(-upload);
          if (failure != null) {
            // That also frees the thread, if it is writing to a frozen peer.
            open.close();
            trouble = explain(open, failure);
          }
        });
  }

  /** After a change of network a connection is dead, though nothing says so. */
  private static void closeIfMute(ClientConnection open) {
    long before = open.packetsRead();
    CompletableFuture.delayedExecutor(MUTE_S, TimeUnit.SECONDS)
        .execute(() -> {
          if (open.packetsRead() == before) {
            open.close();
          }
        });
  }

  private static IOException explain(ClientConnection open, Throwable failure) {
    if (failure.getCause() instanceof Refused refused) {
      return refused;
    }
    return new IOException(
        failure instanceof TimeoutException
            ? open.server() + " did not answer in time"
            : "the connection to " + open.server() + " broke",
        failure);
  }

  boolean isOpen() {
    ClientConnection current = connection;
    return current != null && current.isOpen();
  }

  boolean sendsSlowly() {
    ClientConnection current = connection;
    return current != null && current.sendsSlowly();
  }

  boolean hasFailed() {
    return trouble != null && !isOpen();
  }

  boolean refusesThisSide() {
    return trouble instanceof Refused refused && refused.isAboutThisSide();
  }

  void close() {
    closed = true;
    ClientConnection current = connection;
    if (current != null) {
      current.close();
    }
  }

  @Override
  public String toString() {
    IOException cause = trouble;
    return contact.address() + (cause == null ? "" : ": " + cause.getMessage());
  }
}
