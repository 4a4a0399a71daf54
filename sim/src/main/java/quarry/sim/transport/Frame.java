package quarry.sim.transport;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.sim.world.SimNetwork;
import quarry.wire.Message;

/** What travels on a link, as in link.proto. */
sealed interface Frame {
  /** The tag and the length of a field. */
  int FIELD_BYTES = 3;

  /** As encoded, before a glossary shortens it. */
  int bytes();

  /** What it counts as in the meters of its two ends. */
  String kind();

  /** Empty if it has none. */
  default Message carried() {
    return switch (this) {
      case Direct it -> it.message();
      case Relayed it when it.message() != null -> it.message();
      default -> Message.getDefaultInstance();
    };
  }

  private static int bytesOf(Message message) {
    return FIELD_BYTES + message.getSerializedSize() + SimNetwork.bytesLeftOut(message);
  }

  /** Keeps a link alive, ends it, or says that it is slow. */
  enum Signal implements Frame {
    PING,
    PONG,
    BYE,
    SLOW,
    CROWDED;

    @Override
    public int bytes() {
      return 2;
    }

    @Override
    public String kind() {
      return TrafficKinds.SIGNALS;
    }
  }

  /** A message for the other end. */
  record Direct(Message message) implements Frame {
    @Override
    public int bytes() {
      return bytesOf(message);
    }

    @Override
    public String kind() {
      return TrafficKinds.of(message);
    }
  }

  /**
   * An envelope that passes through one relay. One with no message announces a long one, or if it
   * has no bytes either, asks whether the relay still has a link to the addressee.
   *
   * @param name tells the sender's long messages apart
   */
  record Relayed(
      Identity sender,
      PeerId to,
      @Nullable Message message,
      Hash name,
      int announcedBytes,
      String kind)
      implements Frame {
    private static final int SIGNATURE_BYTES = 64;

    Relayed(Identity sender, PeerId to, @Nullable Message message, Hash name, int announcedBytes) {
      this(
          sender,
          to,
          message,
          name,
          announcedBytes,
          message == null ? TrafficKinds.SIGNALS : TrafficKinds.of(message));
    }

    @Override
    public int bytes() {
      int signature = 3 * FIELD_BYTES + sender.credential().getSerializedSize() + SIGNATURE_BYTES;
      int address = 2 * FIELD_BYTES + Hash.BYTES;
      if (message != null) {
        return address + signature + bytesOf(message);
      }
      return announcedBytes == 0 ? address : 2 * address + signature;
    }

    Relayed emptied() {
      return new Relayed(sender, to, null, name, 0);
    }
  }

  /** Returned by a relay that has no link to the addressee. */
  record Bounced(Relayed envelope) implements Frame {
    @Override
    public int bytes() {
      return envelope.bytes();
    }

    @Override
    public String kind() {
      return TrafficKinds.BOUNCES;
    }
  }
}
