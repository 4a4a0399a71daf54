package quarry.peer.client;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** A client's links to its gateways, each opened when it is first needed. */
final class Connections implements Transport {
  private final Profile profile;
  private final List<GatewayLink> links;
  private final int given;
  private final Executor loop;
  private boolean closed;

  Connections(Profile profile, List<Contact> contacts, Executor loop) {
    this.profile = profile;
    this.links =
        new CopyOnWriteArrayList<>(
            contacts.stream().map(contact -> new GatewayLink(profile, contact)).toList());
    given = contacts.size();
    this.loop = loop;
  }

  @Override
  public int count() {
    return links.size();
  }

  /** No gateway changes its number. Beyond a limit, a new one takes that of one that has failed. */
  @Override
  public synchronized void learn(List<Contact> peers) {
    for (Contact peer : peers) {
      if (closed || links.stream().anyMatch(link -> link.leadsTo(peer))) {
        continue;
      }
      GatewayLink link = new GatewayLink(profile, peer);
      if (links.size() < given + 2 * PeerSample.KEPT) {
        links.add(link);
      } else {
        IntStream.range(given, links.size())
            .filter(number -> links.get(number).hasFailed())
            .findFirst()
            .ifPresent(number -> links.set(number, link).close());
      }
    }
  }

  @Override
  public void send(int gateway, ClientRequest request, Consumer<@Nullable ClientReply> reply) {
    links.get(gateway).call(request, answer -> loop.execute(() -> reply.accept(answer)));
  }

  @Override
  public boolean isConnected(int gateway) {
    return links.get(gateway).isOpen();
  }

  @Override
  public boolean sendsSlowly(int gateway) {
    return links.get(gateway).sendsSlowly();
  }

  @Override
  public void warm(int gateways) {
    links.stream().limit(gateways).forEach(GatewayLink::warm);
  }

  @Override
  public Optional<String> refusal() {
    if (links.stream().anyMatch(GatewayLink::isOpen)) {
      return Optional.empty();
    }
    return links.stream()
        .filter(GatewayLink::refusesThisSide)
        .map(GatewayLink::toString)
        .findFirst();
  }

  @Override
  public Optional<String> trouble() {
    return links.stream().filter(GatewayLink::hasFailed).map(GatewayLink::toString).findFirst();
  }

  @Override
  public synchronized void close() {
    closed = true;
    links.forEach(GatewayLink::close);
  }
}
