package quarry.core.transport;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Malformed;
import quarry.wire.Message;

/**
 * A keeper with many seats shares most of them with the same few peers. So what it has to say to
 * fellow keepers waits a moment, and goes to each in one bundle. See
 * journal/what-a-job-costs-its-keepers.md.
 */
public final class Bundles implements Network {
  /** A bundle is one event for its reader, who may have to verify each part. */
  private static final int MAX_PARTS = 32;

  /** With fewer, two messages would seldom meet. */
  private static final int MANY_SEATS = 32;

  /** A hand-over waits for this about five times. */
  private static final long GATHER_MS = 40;

  /** Twice this is still no bulk, which would wait behind other messages. */
  private static final int FULL_BYTES = 32 << 10;

  private static final class Waiting {
    final List<Message> messages = new ArrayList<>();
    int bytes;
  }

  private final Env env;
  private final Members members;
  private final Map<PeerId, Waiting> waiting = new LinkedHashMap<>(0);
  private IntSupplier seats = () -> 0;
  private boolean isTimed;

  public Bundles(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  /** The messages of a bundle, or else the message itself. Throws {@link Malformed}. */
  public static List<Message> open(Message message) {
    if (!message.hasBundle()) {
      return List.of(message);
    }
    List<Message.Part> parts = message.getBundle().getPartsList();
    Malformed.unless(parts.size() <= MAX_PARTS, "a bundle has too many parts");
    List<Message> messages = parts.stream().map(Bundles::messageOf).toList();
    Malformed.unless(
        messages.stream().allMatch(Bundles::mayBePart), "a bundle has what must come alone");
    return messages;
  }

  public void countSeatsBy(IntSupplier seats) {
    this.seats = seats;
  }

  /** Any other message goes at once, and a keeper's takes those that wait along before it. */
  @Override
  public void send(PeerId to, Message message) {
    if (seats.getAsInt() < MANY_SEATS || !mayBePart(message) || !readsBundles(to)) {
      if (message.hasKeepers() || message.getWork().getLoan().hasRoot()) {
        flush(to);
      }
      env.network().send(to, message);
      return;
    }
    Waiting bundle = waiting.computeIfAbsent(to, _ -> new Waiting());
    bundle.messages.add(message);
    bundle.bytes += message.getSerializedSize();
    if (bundle.messages.size() == MAX_PARTS || bundle.bytes >= FULL_BYTES) {
      flush(to);
    } else if (!isTimed) {
      isTimed = true;
      env.clock().after(GATHER_MS, this::flush);
    }
  }

  private static boolean mayBePart(Message message) {
    boolean isBetweenKeepers =
        switch (message.getKeepers().getKindCase()) {
          case STAND, PROPOSAL, INVITE, ACCEPTANCE, REGRET, INVENTORY, COPY, LISTING -> true;
          default -> message.getWork().getLoan().hasRoot();
        };
    return isBetweenKeepers && message.getSerializedSize() < FULL_BYTES;
  }

  private boolean readsBundles(PeerId peer) {
    Member member = peer.equals(env.self().peer()) ? null : members.find(peer);
    return member != null && member.abilities().protocol() == env.network().newestProtocol();
  }

  private void flush() {
    isTimed = false;
    List.copyOf(waiting.keySet()).forEach(this::flush);
  }

  private void flush(PeerId to) {
    Waiting bundle = waiting.remove(to);
    if (bundle != null && bundle.messages.size() == 1) {
      env.network().send(to, bundle.messages.getFirst());
    } else if (bundle != null) {
      Message.Bundle.Builder parts = Message.Bundle.newBuilder();
      bundle.messages.forEach(message -> parts.addParts(partOf(message)));
      env.network().send(to, Message.newBuilder().setBundle(parts).build());
    }
  }

  private static Message.Part.Builder partOf(Message message) {
    return message.hasWork()
        ? Message.Part.newBuilder().setWork(message.getWork())
        : Message.Part.newBuilder().setKeepers(message.getKeepers());
  }

  private static Message messageOf(Message.Part part) {
    return part.hasWork()
        ? Message.newBuilder().setWork(part.getWork()).build()
        : Message.newBuilder().setKeepers(part.getKeepers()).build();
  }
}
