package quarry.core.kernel;

import java.util.Set;
import quarry.core.identity.PeerId;
import quarry.wire.Message;

/** Authenticated messages, addressed to keys. They may be lost, delayed, repeated or reordered. */
public interface Network {
  /** The largest message, which holds a task, its input and a value of the largest size. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Larger messages wait behind all others. */
  int BULK_BYTES = 128 << 10;

  /** Never blocks and never delivers inside this call. A peer may send to itself. */
  void send(PeerId to, Message message);

  /**
   * The newest protocol that this peer speaks. 0 where there are no releases, as in a simulation.
   */
  default int newestProtocol() {
    return 0;
  }

  /** This peer's version and platform. Empty where there are no releases. */
  default String release() {
    return "";
  }

  /** The peers from which a long message has been arriving slowly in the last few seconds. */
  default Set<PeerId> slowSenders() {
    return Set.of();
  }

  /** Whether such bytes are seen to come from the peer, or it says that it gets this one's. */
  default boolean isMidTransfer(PeerId peer) {
    return slowSenders().contains(peer);
  }

  /**
   * Whether long messages, to or from anyone, have lately crossed this peer's link or that one's
   * slowly. A full link loses packets, so any message between the two may then take many seconds.
   */
  default boolean isCrowded(PeerId peer) {
    return false;
  }

  /**
   * A hint for the next message to {@code to}: the relay has a link to it, which may spare a search
   * for one of its own relays. Says whether the hint is of use.
   */
  default boolean suggestRelay(PeerId to, PeerId relay) {
    return false;
  }

  /** This network in all else, whose messages go to {@code sender} in its place. */
  default Network sendingBy(Network sender) {
    Network real = this;
    return new Network() {
      @Override
      public void send(PeerId to, Message message) {
        sender.send(to, message);
      }

      @Override
      public int newestProtocol() {
        return real.newestProtocol();
      }

      @Override
      public boolean suggestRelay(PeerId to, PeerId relay) {
        return real.suggestRelay(to, relay);
      }

      @Override
      public String release() {
        return real.release();
      }

      @Override
      public Set<PeerId> slowSenders() {
        return real.slowSenders();
      }

      @Override
      public boolean isMidTransfer(PeerId peer) {
        return real.isMidTransfer(peer);
      }

      @Override
      public boolean isCrowded(PeerId peer) {
        return real.isCrowded(peer);
      }
    };
  }
}
