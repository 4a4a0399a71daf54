package quarry.core.keepers.storage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;

/**
 * Sends a keeper's messages. One with many seats shares most of them with the same few peers, so
 * what it has to say in committees waits a moment, and goes to each in one bundle. See
 * journal/what-a-job-costs-its-keepers.md.
 */
public final class Outbox {
  /** A bundle is one event for its reader, who may have to verify each part. */
  public static final int MAX_PARTS = 32;

  /** With fewer, two messages would seldom meet. */
  private static final int MANY_SEATS = 32;

  /** A hand-over waits for this about five times. */
  private static final long GATHER_MS = 40;

  /** Far below what would wait behind other messages. */
  private static final int MAX_BYTES = 32 << 10;

  private static final class Bundle {
    final List<KeepersMessage> parts = new ArrayList<>();
    int bytes;
  }

  private final Env env;
  private final Members members;
  private final Map<PeerId, Bundle> waiting = new LinkedHashMap<>();
  private IntSupplier seats = () -> 0;
  private boolean isTimed;

  public Outbox(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  public void countSeatsBy(IntSupplier seats) {
    this.seats = seats;
  }

  /** Messages for one peer leave in the order in which they were given. */
  void send(PeerId to, KeepersMessage message) {
    if (!mayWait(to, message)) {
      flush(to);
      post(to, message);
      return;
    }
    Bundle bundle = waiting.computeIfAbsent(to, _ -> new Bundle());
    bundle.parts.add(message);
    bundle.bytes += message.getSerializedSize();
    if (bundle.parts.size() == MAX_PARTS || bundle.bytes >= MAX_BYTES) {
      flush(to);
    } else if (!isTimed) {
      isTimed = true;
      env.clock().after(GATHER_MS, this::flush);
    }
  }

  private boolean mayWait(PeerId to, KeepersMessage message) {
    return seats.getAsInt() >= MANY_SEATS
        && isOfCommittees(message)
        && message.getSerializedSize() < MAX_BYTES
        && !to.equals(env.self().peer())
        && readsBundles(members.find(to));
  }

  /** The kinds that a bundle may have. */
  public static boolean isOfCommittees(KeepersMessage message) {
    return switch (message.getKindCase()) {
      case STAND, PROPOSAL, INVITE, ACCEPTANCE, REGRET, INVENTORY, COPY, LISTING -> true;
      default -> false;
    };
  }

  /** Those of protocol 6 would drop one unread. */
  private boolean readsBundles(@Nullable Member member) {
    return member != null && member.abilities().protocol() >= env.network().newestProtocol();
  }

  private void flush() {
    isTimed = false;
    List.copyOf(waiting.keySet()).forEach(this::flush);
  }

  private void flush(PeerId to) {
    Bundle bundle = waiting.remove(to);
    if (bundle != null && bundle.parts.size() == 1) {
      post(to, bundle.parts.getFirst());
    } else if (bundle != null) {
      KeepersMessage.Builder whole = KeepersMessage.newBuilder();
      whole.getBundleBuilder().addAllParts(bundle.parts);
      post(to, whole.build());
    }
  }

  private void post(PeerId to, KeepersMessage message) {
    env.network().send(to, Message.newBuilder().setKeepers(message).build());
  }
}
