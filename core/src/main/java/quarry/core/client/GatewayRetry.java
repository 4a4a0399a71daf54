package quarry.core.client;

import java.util.BitSet;
import java.util.function.Consumer;
import quarry.core.kernel.Clock;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/**
 * Tries one gateway after another, round and round, until it has a result or its time is up. It
 * passes over the silent ones.
 */
abstract class GatewayRetry<R> {
  /** Under the promised 10 seconds, to leave time for a command to start and print. */
  static final long LIMIT_MS = 8_500;

  /** After this long the next gateway is asked as well. */
  static final long PATIENCE_MS = 2_000;

  private static final long PAUSE_BETWEEN_ROUNDS_MS = 400;

  final GatewayRotation rotation;
  final Clock clock;
  private final Consumer<R> done;
  private final BitSet tried = new BitSet();
  private Clock.Timer deadline = () -> {};
  private boolean finished;
  private int first;
  private int current;
  private int tries;
  private String trouble = GatewayRotation.LATE;

  GatewayRetry(GatewayRotation rotation, Consumer<R> done) {
    this.rotation = rotation;
    this.clock = rotation.clock();
    this.done = done;
  }

  /** Begins a try, which ends in {@link #finish} or {@link #moveOn}. */
  abstract void attempt(int gateway);

  /** The result when the time is up. */
  abstract R giveUp(String lastTrouble);

  final void start(long limitMs) {
    if (rotation.count() == 0) {
      trouble = "no peer is known";
      allow(0);
    } else {
      allow(limitMs);
      first = rotation.preferred();
      begin(rotation.roll().firstFrom(first));
    }
  }

  /** Moves the deadline to this long from now. */
  final void allow(long limitMs) {
    deadline.cancel();
    deadline = clock.after(limitMs, () -> finish(giveUp(trouble)));
  }

  final void ask(
      int gateway, ClientRequest request, long patienceMs, GatewayRotation.Reader reader) {
    int turn = tries;
    rotation.ask(
        gateway,
        request,
        patienceMs,
        reply -> {
          if (!finished) {
            reader.read(reply);
          }
        },
        why -> moveOn(turn, why));
  }

  /** The number of the try that is under way. */
  final int turn() {
    return tries;
  }

  /** Ends that try. A late reply to an earlier one is still read, but starts no second round. */
  final void moveOn(int ended, String why) {
    if (ended != tries || finished) {
      return;
    }
    trouble = why;
    tries++;
    int next = rotation.roll().firstFrom(current + 1);
    clock.after(
        placeInRound(next) <= placeInRound(current) ? PAUSE_BETWEEN_ROUNDS_MS : 0,
        () -> {
          if (!finished) {
            begin(next);
          }
        });
  }

  private void begin(int gateway) {
    current = gateway;
    tried.set(gateway);
    attempt(gateway);
  }

  private int placeInRound(int gateway) {
    return Math.floorMod(gateway - first, rotation.count());
  }

  /** Whether every gateway has been tried, counting the try under way. */
  final boolean hasTriedAll() {
    return tried.cardinality() >= rotation.count();
  }

  final boolean isFinished() {
    return finished;
  }

  final void finish(R result) {
    if (!finished) {
      finished = true;
      deadline.cancel();
      // On its own turn, so that nothing the caller throws is blamed on a gateway.
      clock.after(0, () -> done.accept(result));
    }
  }

  static void expect(ClientReply reply, boolean isExpected) {
    if (!isExpected) {
      throw unexpected(reply);
    }
  }

  /** Why a reply is not the kind that was hoped for. */
  static Malformed unexpected(ClientReply reply) {
    if (reply.hasBusy()) {
      return new Malformed(plain(reply.getBusy().getReason()));
    }
    return new Malformed(
        reply.hasRefused() ? plain(reply.getRefused()) : "a peer answered another question");
  }

  /** A gateway's words, fit to print: short, and with nothing that a terminal would obey. */
  static String plain(String text) {
    return text.substring(0, Math.min(text.length(), 300)).replaceAll("\\p{Cc}", " ");
  }
}
