package quarry.core.keepers.depots;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.payloads.Payloads;
import quarry.wire.DepotMessage;

/**
 * Gets one thing from a row of depots. It asks one after another, at pauses that grow, and takes an
 * answer from any that it has asked. When all have failed, it waits for a {@link KeeperTurn}.
 */
abstract class Errand implements Payloads.Hold {
  /** For a depot's first word. */
  static final long PATIENCE_MS = 1_500;

  private static final long LONGEST_PAUSE_MS = 6_000;

  /** For a depot that has said that it is fetching, and again for its bytes. */
  private static final long PROMISED_MS = 3_000;

  /** A whole chunk may also queue behind those of all the row's readers. */
  private static final long QUEUED_MS = 8_000;

  private static final long SLOWEST_BYTES_PER_MS = 500;
  private static final long FIRST_PAUSE_MS = 50;

  /** Depots that only promise must not keep it from the keepers for longer. */
  private static final long ENOUGH_MS = 30_000;

  private static final long GIVE_UP_MS = 70_000;

  final Errands errands;
  final Route route;

  private final long call;
  private final List<PeerId> readers;
  private final long promisedMs;

  /** In the order in which they were asked. */
  private final List<PeerId> asked = new ArrayList<>(1);

  private final Set<PeerId> askedInThisPass = new HashSet<>(2);
  private @Nullable PeerId current;
  private @Nullable PeerId lastAsked;
  private long begunMs;
  private long askedMs;
  private boolean hasPromised;
  private boolean hasTriedEnough;
  private int silences;
  private int refusals;
  private Clock.Timer timer = () -> {};

  /** {@code readers} have just read it themselves. They are asked first, and fetch nothing. */
  Errand(Errands errands, Route route, List<PeerId> readers, long bytes) {
    this.errands = errands;
    this.route = route;
    this.readers = readers;
    promisedMs =
        PROMISED_MS
            + (bytes > Depot.SMALL_CHUNK_BYTES ? QUEUED_MS : 0)
            + bytes / SLOWEST_BYTES_PER_MS;
    call = errands.open(this);
  }

  /** In the order in which to ask them. */
  abstract List<PeerId> depots();

  abstract void describe(DepotMessage.Ask.Builder ask);

  /** Takes any answer but "lacking" and "coming". */
  abstract void answered(PeerId from, DepotMessage answer);

  /** Nobody is asked after this. */
  abstract void askKeepers();

  /** Nor after this. */
  abstract void giveUp();

  /** Whether it gives up once so many have failed. */
  boolean isOverAfter(int asked) {
    return false;
  }

  /** It ends no sooner than in a later event. */
  final void start() {
    begunMs = errands.context.nowMs();
    pause(0);
  }

  @Override
  public void release() {
    stopAsking();
  }

  final void receive(PeerId from, DepotMessage answer) {
    if (!asked.contains(from)) {
      return;
    } else if (!answer.hasWord() || answer.getWord() == DepotMessage.Word.HERE) {
      answered(from, answer);
    } else if (answer.getWord() != DepotMessage.Word.COMING) {
      refusedBy(from);
    } else if (!hasPromised) {
      hasPromised = from.equals(current);
      awaitBytesOf(from);
    }
  }

  /** Call it once for each depot at most. */
  final void awaitBytesOf(PeerId depot) {
    if (depot.equals(current)) {
      await(depot, promisedMs);
    }
  }

  final void refusedBy(PeerId depot) {
    if (depot.equals(current)) {
      current = null;
      long pauseMs = readers.contains(depot) ? 0 : doubled(FIRST_PAUSE_MS, refusals++);
      pause(hasTriedEnough ? LONGEST_PAUSE_MS : pauseMs);
    }
  }

  /** Those that were asked before it have done worse. {@code pace} is of this kind of errand. */
  final void servedBy(@Nullable PeerId source, Pace pace) {
    stopAsking();
    asked.stream()
        .takeWhile(it -> !it.equals(source))
        .filter(it -> !readers.contains(it))
        .forEach(errands.doubts::add);
    if (source != null
        && source.equals(lastAsked)
        && pace.isUnusual(errands.context.nowMs() - askedMs)) {
      errands.doubts.add(source);
    }
  }

  final void stopAsking() {
    timer.cancel();
    current = null;
    errands.close(call);
  }

  private void askNext() {
    PeerId next = next();
    long waitedMs = errands.context.nowMs() - begunMs;
    hasTriedEnough |= next == null || waitedMs >= ENOUGH_MS;
    boolean hasNoHope = next == null || errands.doubts.has(next);
    if ((hasNoHope && errands.turn.isHeld()) || (hasTriedEnough && errands.turn.take())) {
      stopAsking();
      errands.context.env().monitor().count(Depots.PASSED_BY, 1);
      askKeepers();
    } else if (isOverAfter(asked.size()) || waitedMs >= GIVE_UP_MS) {
      stopAsking();
      giveUp();
    } else if (next == null) {
      askedInThisPass.retainAll(readers);
      pause(LONGEST_PAUSE_MS);
    } else {
      ask(next);
    }
  }

  /** The row is drawn anew each time, since the list changes in a cut. */
  private @Nullable PeerId next() {
    List<PeerId> left =
        Stream.concat(readers.stream(), depots().stream())
            .filter(it -> !askedInThisPass.contains(it))
            .toList();
    return left.stream()
        .filter(it -> !errands.doubts.has(it))
        .findFirst()
        .orElse(left.isEmpty() ? null : left.getFirst());
  }

  private void ask(PeerId peer) {
    current = peer;
    lastAsked = peer;
    askedMs = errands.context.nowMs();
    hasPromised = false;
    askedInThisPass.add(peer);
    if (!asked.contains(peer)) {
      asked.add(peer);
    }
    boolean isDepot = !readers.contains(peer) || depots().contains(peer);
    DepotMessage.Ask.Builder ask = isDepot ? route.ask() : DepotMessage.Ask.newBuilder();
    describe(ask);
    errands.send(peer, DepotMessage.newBuilder().setCall(call).setAsk(ask));
    await(peer, doubled(PATIENCE_MS, silences));
  }

  private void await(PeerId peer, long forMs) {
    after(
        forMs,
        () -> {
          silences++;
          errands.doubts.add(peer);
          askNext();
        });
  }

  private void pause(long forMs) {
    after(forMs, this::askNext);
  }

  private void after(long delayMs, Runnable action) {
    timer.cancel();
    timer = errands.context.env().clock().after(delayMs, action);
  }

  private static long doubled(long firstMs, int times) {
    return Math.min(LONGEST_PAUSE_MS, firstMs << Math.min(times, Byte.SIZE));
  }
}
