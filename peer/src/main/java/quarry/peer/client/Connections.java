package quarry.peer.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.peer.net.Refused;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** A client's links to its gateways, each opened when it is first needed. */
final class Connections implements Transport {
  private static final Duration DIAL_TIMEOUT = Duration.ofSeconds(8);

  /** Longer than any request takes: it only frees the links to frozen peers. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(70);

  private final Profile profile;
  private final List<Link> links;
  private final int given;
  private final Executor loop;
  private volatile boolean closed;

  Connections(Profile profile, List<Contact> contacts, Executor loop) {
    this.profile = profile;
    this.links = new CopyOnWriteArrayList<>(contacts.stream().map(Link::new).toList());
    given = contacts.size();
    this.loop = loop;
  }

  @Override
  public int count() {
    return links.size();
  }

  /** No gateway changes its number. Beyond a limit, a new one takes that of one that has failed. */
  @Override
  public void learn(List<Contact> peers) {
    for (Contact peer : peers) {
      if (links.stream().anyMatch(link -> link.contact.address().equals(peer.address()))) {
        continue;
      }
      if (links.size() < given + 2 * KnownPeers.KEPT) {
        links.add(new Link(peer));
      } else {
        IntStream.range(given, links.size())
            .filter(number -> !links.get(number).isOpen() && links.get(number).trouble != null)
            .findFirst()
            .ifPresent(number -> links.set(number, new Link(peer)).close());
      }
    }
  }

  @Override
  public void send(int gateway, ClientRequest request, Consumer<@Nullable ClientReply> reply) {
    inBackground(() -> {
      ClientReply answer = links.get(gateway).call(request);
      loop.execute(() -> reply.accept(answer));
    });
  }

  @Override
  public boolean sendsSlowly(int gateway) {
    ClientConnection connection = links.get(gateway).connection;
    return connection != null && connection.sendsSlowly();
  }

  @Override
  public void warm(int gateways) {
    links.stream().limit(gateways).forEach(link -> inBackground(link::open));
  }

  @Override
  public Optional<String> refusal() {
    if (links.stream().anyMatch(Link::isOpen)) {
      return Optional.empty();
    }
    return links.stream()
        .filter(link -> link.trouble instanceof Refused refused && refused.isAboutThisSide())
        .map(Link::toString)
        .findFirst();
  }

  @Override
  public Optional<String> trouble() {
    return links.stream().filter(link -> link.trouble != null).map(Link::toString).findFirst();
  }

  @Override
  public void close() {
    closed = true;
    links.forEach(Link::close);
  }

  private static void inBackground(Runnable blocking) {
    Thread.ofPlatform().daemon().name("quarry-call").start(blocking);
  }

  private final class Link {
    private final Contact contact;
    private volatile @Nullable ClientConnection connection;
    private volatile @Nullable IOException trouble;

    Link(Contact contact) {
      this.contact = contact;
    }

    @Nullable ClientReply call(ClientRequest request) {
      ClientConnection open = open();
      try {
        return open == null ? null : open.call(request, CALL_TIMEOUT);
      } catch (IOException e) {
        trouble = e.getCause() instanceof Refused refused ? refused : e;
        return null;
      }
    }

    synchronized @Nullable ClientConnection open() {
      try {
        if (!isOpen() && !closed) {
          connection = ClientConnection.open(profile, contact, DIAL_TIMEOUT);
          trouble = null;
        }
      } catch (IOException e) {
        trouble = e;
      }
      if (closed) {
        close();
      }
      return isOpen() ? connection : null;
    }

    boolean isOpen() {
      ClientConnection current = connection;
      return current != null && current.isOpen();
    }

    void close() {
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
}
