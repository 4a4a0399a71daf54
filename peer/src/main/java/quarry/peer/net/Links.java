package quarry.peer.net;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.identity.Trust;
import quarry.core.kernel.Monitor;
import quarry.core.kernel.RateLimit;
import quarry.core.transport.LinkRules;
import quarry.peer.keys.Contact;
import quarry.wire.Frame;
import quarry.wire.Frame.Hello;
import quarry.wire.Frame.Refusal.Code;

/** Every connection of a peer: it opens and admits them, and keeps them within the limits. */
final class Links {

  /** What all the machines of one member share. */
  private final class Allowance {
    final Budget halfReceived = receiving.part(Packets.MAX_FRAME_BYTES + (8 << 20));
    final RateLimit packets = RateLimit.perSecond(limits.packetsPerOwnerPerSecond());
    int links;
  }

  private final Sockets sockets;
  private final Greeter greeter;
  private final Trust trust;
  private final Loop loop;
  private final Monitor monitor;
  private final Limits limits;
  private final Link.Listener listener;
  private final Budget receiving;
  private final RateLimit dials;
  private final Set<Link> open = new LinkedHashSet<>();
  private final Map<OwnerId, Allowance> allowances = new HashMap<>();

  private long dialsDueUntilMs;

  Links(Host host, Sockets sockets, Greeter greeter, Link.Listener listener) {
    this.sockets = sockets;
    this.greeter = greeter;
    this.listener = listener;
    trust = host.trust();
    loop = host.loop();
    monitor = host.monitor();
    limits = host.limits();
    receiving = new Budget(limits.queuedBytes());
    dials = RateLimit.perSecond(limits.dialsPerSecond());
  }

  List<Link> all() {
    return List.copyOf(open);
  }

  Handshake.Outcome acceptor() {
    return new Greeting(null, null, _ -> {}, _ -> monitor.count("net_strangers_turned_away", 1));
  }

  /** Calls one of the two back, later. */
  void dial(
      Contact contact,
      Hello.Purpose purpose,
      Consumer<Identity> answered,
      Consumer<IOException> failed) {
    if (dialsDueUntilMs - loop.nowMs() > LinkRules.MAX_DIAL_DELAY_MS) {
      loop.execute(() -> failed.accept(new IOException("too many dials are waiting")));
      return;
    }
    long delayMs = dials.book(loop.nowMs(), 1);
    dialsDueUntilMs = loop.nowMs() + delayMs;
    loop.after(
        delayMs,
        () -> {
          monitor.count("net_dials", 1);
          sockets.connect(
              contact.address(),
              greeter.hello(purpose, contact.key()),
              new Greeting(purpose, contact.key(), answered, failed));
        });
  }

  /** Must be told of every link that closes. */
  void forget(Link link) {
    open.remove(link);
    allowances.computeIfPresent(
        link.other().owner(), (_, allowance) -> --allowance.links == 0 ? null : allowance);
  }

  /** Whether this machine's own link may be full. */
  boolean isCrowded() {
    return open.stream().anyMatch(Link::isSlow);
  }

  void tick() {
    if (isCrowded()) {
      all().forEach(link -> link.tellCrowded(open.size() <= LinkRules.LINKS_TOLD_AT_ONCE));
    }
    List<Link> quiet = new ArrayList<>();
    int kept = 0;
    for (Link link : all()) {
      if (stillAdmitted(link)) {
        link.tick();
      }
      if (open.contains(link) && !link.isRetired()) {
        kept++;
        if (link.idleTicks() >= LinkRules.SPARE_AFTER_TICKS && !link.isClient()) {
          quiet.add(link);
        } else if (link.idleTicks() >= LinkRules.IDLE_AFTER_TICKS) {
          link.retire();
        }
      }
    }
    int most = LinkRules.keeps(limits.idleLinks(), kept - quiet.size());
    quiet.sort(Comparator.comparingInt(Link::idleTicks).reversed());
    for (Link link : quiet) {
      if (kept-- > most || link.idleTicks() >= LinkRules.IDLE_AFTER_TICKS) {
        link.retire();
      }
    }
    monitor.gauge("net_links", open.size());
  }

  /** Closes the link if its member or its protocol is no longer admitted. */
  boolean stillAdmitted(Link link) {
    try {
      greeter.requireAdmitted(link.other());
      greeter.requireSharedProtocol(link.hello());
      return true;
    } catch (Refused refused) {
      link.wire().refuse(refused);
      return false;
    }
  }

  /** Judges the other side's hello, and answers it if that side has dialled. */
  private final class Greeting implements Handshake.Outcome {
    private final Hello.@Nullable Purpose dialledFor;
    private final @Nullable PeerId wanted;
    private final Consumer<Identity> answered;
    private final Consumer<IOException> failed;

    Greeting(
        Hello.@Nullable Purpose dialledFor,
        @Nullable PeerId wanted,
        Consumer<Identity> answered,
        Consumer<IOException> failed) {
      this.dialledFor = dialledFor;
      this.wanted = wanted;
      this.answered = answered;
      this.failed = failed;
    }

    @Override
    public void greeted(Handshake handshake, Wire wire, Frame first, @Nullable Identity signer) {
      wire.setReader(new Deaf());
      try {
        Identity other =
            dialledFor == null
                ? greeter.admitDialler(first, signer)
                : greeter.admit(first, signer, wanted);
        Hello.Purpose purpose = dialledFor == null ? first.getHello().getPurpose() : dialledFor;
        if (dialledFor == null) {
          // Only queued: a refusal below still drops it.
          wire.send(greeter.hello(Hello.Purpose.PEER, null));
        }
        Link.Met met = new Link.Met(wire, other, first.getHello(), purpose, dialledFor != null);
        if (purpose == Hello.Purpose.PROBE) {
          endProbe(met);
        } else if (purpose == Hello.Purpose.RENEWAL) {
          endProbe(met);
          listener.findRenewal(other, it -> wire.send(Frame.newBuilder().setRenewal(it).build()));
        } else {
          admit(met);
          handshake.admitted();
        }
        answered.accept(other);
      } catch (Refused refused) {
        wire.refuse(refused);
        failed.accept(refused);
      }
    }

    @Override
    public void failed(IOException cause) {
      failed.accept(cause);
    }
  }

  /** The prober hangs up. The probed side gives its hello time to leave. */
  private void endProbe(Link.Met met) {
    loop.after(met.dialled() ? 0 : Strangers.GRACE_MS, () -> met.wire().close(new IOException()));
  }

  private record Deaf() implements Wire.Reader {
    @Override
    public void read(@Nullable Frame frame) {}

    @Override
    public void closed(IOException cause) {}
  }

  private void admit(Link.Met met) throws Refused {
    Allowance known = allowances.get(met.other().owner());
    Allowance allowance = known == null ? new Allowance() : known;
    if (allowance.links >= limits.linksPerOwner() || open.size() >= limits.links()) {
      throw new Refused(Code.BUSY, "The peer has too many connections. Try another.");
    }
    allowance.links++;
    allowances.put(met.other().owner(), allowance);
    Link link = new Link(met, loop, allowance.packets, listener);
    met.wire().decoder().allowLargeFrames(allowance.halfReceived);
    met.wire().decoder().limitBy(JvmHeap.OWN);
    met.wire().startShortening();
    met.wire().setReader(link);
    open.add(link);
    if (greeter.isBehind(met.hello())) {
      link.send(Frame.newBuilder().setCharter(trust.charter()).build());
    }
    listener.opened(link);
    if (open.size() > LinkRules.makesRoomAbove(limits.links())) {
      open.stream()
          .filter(spare -> !spare.isRetired() && !spare.isClient())
          .max(Comparator.comparingDouble(Link::dispensability))
          .ifPresent(Link::retire);
    }
  }
}
