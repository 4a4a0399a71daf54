package quarry.core.transfer;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Network;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.TransferMessage;

/**
 * Gets the parts of one whole from many sources at once. They are asked for in order, so a peer
 * that began earlier has what a later one wants, and nobody needs to tell what it has.
 */
public final class Download {
  /** How it ended. */
  public enum End {
    STORED,
    FULL,
    UNAVAILABLE
  }

  private static final int MAX_SOURCES = 32;
  private static final long FIRST_REST_MS = 100;

  /** Parts this near to being asked for are worth another peer's wait. */
  private static final int SOON_PARTS = 16;

  /** A part may wait this long behind others on a slow link, besides the time of its own bytes. */
  private static final long SLOW_QUEUE_MS = 30_000;

  private static final long SLOWEST_BYTES_PER_MS = 8;
  private static final long LOOK_AGAIN_MS = 500;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Source {
    final PeerId peer;
    final Standing standing;

    /** When each part that it has not answered was asked for, be that request given up or not. */
    final Map<Part, Long> owedSinceMs = new HashMap<>();

    int pending;
    int failures;
    boolean lied;
    long restsUntilMs = Long.MIN_VALUE;

    Source(PeerId peer, Standing standing) {
      this.peer = peer;
      this.standing = standing;
    }
  }

  private record Request(Source source, long sentMs, int failuresThen, Clock.Timer overdue) {}

  private final Transfers transfers;
  private final Clock clock;
  private final Terms terms;
  private final Payload whole;
  private final List<Part> parts;
  private final boolean small;
  private final Window total;
  private final Consumer<End> done;

  /** In the order of preference. */
  private final Map<PeerId, Source> sources = new LinkedHashMap<>();

  /** Of the parts that were asked for and are not stored. */
  private final Map<Part, Integer> places = new HashMap<>();

  // Each part before the next one is in one of these three, or is stored.
  private final Map<Part, Request> requests = new LinkedHashMap<>();
  private final SortedSet<Part> again =
      new TreeSet<>(Comparator.comparing(part -> places.getOrDefault(part, -1)));
  private final Set<Part> writing = new HashSet<>();

  /** Paid for with the downlink's credit, and not answered yet. */
  private final Set<Part> paidCopies = new HashSet<>();

  private int next;
  private long failingSinceMs = NEVER;
  private boolean hopeless;
  private boolean ended;
  private Clock.@Nullable Timer rest;

  Download(Transfers transfers, Terms terms, Payload whole, List<Part> parts, Consumer<End> done) {
    this.transfers = transfers;
    this.whole = whole;
    this.parts = parts;
    this.done = done;
    clock = transfers.env.clock();
    this.terms = terms;
    small = whole.getSize() <= Network.BULK_BYTES;
    total = transfers.total(small);
  }

  /** The first call starts it. It may end inside this call. */
  public void addSources(List<PeerId> peers) {
    peers.forEach(peer -> addSource(peer, 2 * MAX_SOURCES));
    proceed();
  }

  /** Ends it without a callback. */
  public void cancel() {
    if (ended) {
      return;
    }
    ended = true;
    if (rest != null) {
      rest.cancel();
    }
    List.copyOf(requests.keySet()).forEach(this::forget);
    transfers.ended(whole);
    wakeOthers();
  }

  /** Whether the asker does well to wait for the part here. Two that ask each other do not. */
  boolean willSoonHave(Part part, PeerId asker) {
    Source source = sources.get(asker);
    return (source == null || source.pending == 0)
        && (isOpen(part)
            || writing.contains(part)
            || parts.subList(next, Math.min(parts.size(), next + SOON_PARTS)).contains(part));
  }

  void receive(PeerId from, TransferMessage.Answer answer, List<PeerId> others) {
    Source source = sources.get(from);
    Part part = answer.getPart();
    if (source == null) {
      return;
    }
    source.owedSinceMs.remove(part);
    if (source.lied || !isOpen(part)) {
      return;
    }
    others.forEach(other -> addSource(other, MAX_SOURCES));
    Request request = requests.get(part);
    boolean awaited = request != null && request.source.peer.equals(from);
    boolean wasPaid = paidCopies.remove(part);
    if (awaited && !answer.getData().isEmpty()) {
      transfers.downlink.delivered(from, part.getSize());
    } else if (awaited && wasPaid) {
      transfers.downlink.refund(part.getSize());
    }
    if (!answer.getData().isEmpty()) {
      // An overdue answer is as good as any.
      write(part, answer.getData(), source, awaited ? request : null);
    } else if (awaited && answer.getBusy()) {
      retry(part);
      source.restsUntilMs = clock.nowMs() + Uploads.PERIOD_MS;
    } else if (awaited) {
      fail(part, source, false);
    }
    proceed();
  }

  void unreachable(PeerId peer) {
    Source source = sources.get(peer);
    if (source == null) {
      return;
    }
    source.owedSinceMs.clear();
    if (source.pending > 0) {
      failAllOf(source);
      proceed();
    }
  }

  /** Sends what the windows allow, and sees whether it is over. */
  void advance() {
    Part part;
    while (!ended && (part = nextWanted()) != null) {
      Source source = choose();
      if (source == null) {
        return;
      }
      ask(part, source);
    }
    if (requests.isEmpty() && writing.isEmpty()) {
      end(End.STORED);
    }
  }

  private void addSource(PeerId peer, int most) {
    if (sources.size() >= most
        || sources.containsKey(peer)
        || peer.equals(transfers.env.self().peer())) {
      return;
    }
    Standing standing = transfers.standingOf(peer);
    sources.put(peer, new Source(peer, standing));
    // What a slow source was given long for, the new one may bring at once.
    for (var entry : List.copyOf(requests.entrySet())) {
      if (entry.getValue().source.standing.slowness > standing.slowness + 1) {
        forget(entry.getKey());
        again.add(entry.getKey());
      }
    }
  }

  private boolean isOpen(Part part) {
    return requests.containsKey(part) || again.contains(part);
  }

  private @Nullable Part nextWanted() {
    if (!again.isEmpty()) {
      return again.getFirst();
    }
    // No chunk can be checked before the index is here.
    if (next > 0
        && parts.getFirst().getNumber() == Parts.INDEX
        && !transfers.store.has(parts.getFirst())) {
      return null;
    }
    while (next < parts.size() && transfers.store.has(parts.get(next))) {
      next++;
    }
    return next < parts.size() ? parts.get(next) : null;
  }

  /** The source to ask now. If there is none, it arranges to go on later, or gives up. */
  private @Nullable Source choose() {
    long nowMs = clock.nowMs();
    List<Source> left =
        sources.values().stream().filter(s -> !s.lied && s.failures < terms.tries()).toList();
    if (left.isEmpty() || hopeless) {
      if (requests.isEmpty() && writing.isEmpty()) {
        end(End.UNAVAILABLE);
      }
      return null;
    }
    if (!total.hasRoom()) {
      total.await(this);
      return null;
    }
    List<Source> awake =
        left.stream()
            .filter(source -> source.restsUntilMs <= nowMs)
            .sorted(Comparator.comparingInt(source -> source.failures + source.standing.slowness))
            .toList();
    for (Source source : awake) {
      // A full window of a good source is a shorter wait than a request that goes unanswered.
      if (source.standing.slowness <= awake.getFirst().standing.slowness) {
        if (window(source).hasRoom()) {
          return source;
        }
        window(source).await(this);
      }
    }
    if (rest != null) {
      rest.cancel();
    }
    left.stream()
        .mapToLong(source -> source.restsUntilMs)
        .filter(untilMs -> untilMs > nowMs)
        .min()
        .ifPresent(untilMs -> rest = clock.after(untilMs - nowMs, this::advance));
    return null;
  }

  private void ask(Part part, Source source) {
    if (!again.remove(part)) {
      places.put(part, next++);
    }
    source.pending++;
    window(source).usedBytes += part.getSize();
    total.usedBytes += part.getSize();
    if (isComing(part, source)) {
      awaitSlowly(part, source);
      return;
    }
    source.owedSinceMs.put(part, clock.nowMs());
    Clock.Timer overdue =
        clock.after(
            source.standing.allowanceMs(window(source), terms.patienceMs() - failingMs()),
            () -> overdue(part, source));
    requests.put(part, new Request(source, clock.nowMs(), source.failures, overdue));
    var want =
        TransferMessage.Want.newBuilder()
            .setPart(part)
            .setInsists(failingMs() >= terms.insistsAfterMs());
    transfers.send(source.peer, TransferMessage.newBuilder().setWant(want));
  }

  /** Bytes that flow are no failure, and copies of them would only fill a slow link. */
  private void overdue(Part part, Source source) {
    if (!isComing(part, source)) {
      fail(part, source, true);
    } else {
      source.standing.failed(window(source), terms.tries() - 1);
      if (!hasQuickerThan(source) || !affordsCopy(part)) {
        awaitSlowly(part, source);
        return;
      }
      forget(part);
      again.add(part);
    }
    proceed();
  }

  private void awaitSlowly(Part part, Source source) {
    failingSinceMs = NEVER;
    long sentMs = source.owedSinceMs.getOrDefault(part, clock.nowMs());
    Clock.Timer timer = clock.after(LOOK_AGAIN_MS, () -> overdue(part, source));
    requests.put(part, new Request(source, sentMs, source.failures, timer));
  }

  /** Whether the source's answer is likely on its way, or queued behind bytes that are. */
  private boolean isComing(Part part, Source source) {
    Long sinceMs = source.owedSinceMs.get(part);
    if (sinceMs == null || source.lied) {
      return false;
    }
    long ageMs = clock.nowMs() - sinceMs;
    return transfers.env.network().slowSenders().contains(source.peer)
        ? ageMs < SLOW_QUEUE_MS + part.getSize() / SLOWEST_BYTES_PER_MS
        : ageMs < Standing.LONGEST_ALLOWANCE_MS && transfers.downlink.mayBeSlow();
  }

  private boolean affordsCopy(Part part) {
    if (!transfers.downlink.mayBeSlow()) {
      return true;
    }
    boolean paid = transfers.downlink.spend(part.getSize());
    if (paid) {
      paidCopies.add(part);
    }
    return paid;
  }

  private boolean hasQuickerThan(Source slow) {
    return sources.values().stream()
        .anyMatch(other ->
            !other.lied
                && other.failures == 0
                && other.restsUntilMs <= clock.nowMs()
                && other.standing.slowness < slow.standing.slowness);
  }

  private void write(Part part, ByteString data, Source source, @Nullable Request request) {
    long tookMs = request == null ? 0 : clock.nowMs() - request.sentMs;
    forget(part);
    again.remove(part);
    writing.add(part);
    int bytes = data.size();
    total.usedBytes += bytes;
    transfers.store.write(
        part,
        data,
        written -> {
          writing.remove(part);
          total.usedBytes -= bytes;
          if (written == Written.FALSE) {
            lied(source, part);
          } else if (written == Written.FULL) {
            end(End.FULL);
          } else {
            source.failures = 0;
            failingSinceMs = NEVER;
            hopeless = false;
            if (request != null) {
              source.standing.answered(window(source), part.getSize(), tookMs);
            }
            places.remove(part);
            transfers.stored(part);
          }
          proceed();
        });
  }

  private void lied(Source source, Part part) {
    if (!source.lied) {
      transfers.falsified(source.peer, part);
    }
    source.lied = true;
    source.standing.slowness = terms.tries() - 1;
    again.add(part);
    failAllOf(source);
  }

  private void failAllOf(Source source) {
    for (var entry : List.copyOf(requests.entrySet())) {
      if (entry.getValue().source.peer.equals(source.peer)) {
        fail(entry.getKey(), source, true);
      }
    }
  }

  private void fail(Part part, Source source, boolean silent) {
    Request request = requests.get(part);
    retry(part);
    // A whole window that fails together is one failure.
    if (request != null && request.failuresThen >= source.failures) {
      source.restsUntilMs = clock.nowMs() + (FIRST_REST_MS << source.failures);
      source.failures++;
      if (silent) {
        source.standing.failed(window(source), terms.tries() - 1);
      }
    }
  }

  private void retry(Part part) {
    forget(part);
    again.add(part);
    failingSinceMs = Math.min(failingSinceMs, clock.nowMs());
    // Judged only at a failure, since waiting for room is no sign that nobody serves it.
    hopeless =
        failingMs() >= terms.patienceMs()
            && sources.values().stream().noneMatch(source -> isComing(part, source));
  }

  private void forget(Part part) {
    Request request = requests.remove(part);
    if (request != null) {
      request.overdue.cancel();
      request.source.pending--;
      window(request.source).usedBytes -= part.getSize();
      total.usedBytes -= part.getSize();
    }
  }

  /** After room was freed: those that waited for it go first. */
  private void proceed() {
    wakeOthers();
    advance();
  }

  private void wakeOthers() {
    for (Source source : List.copyOf(sources.values())) {
      window(source).wake();
    }
    total.wake();
  }

  private long failingMs() {
    return failingSinceMs == NEVER ? 0 : clock.nowMs() - failingSinceMs;
  }

  private Window window(Source source) {
    return source.standing.window(small);
  }

  private void end(End end) {
    if (!ended) {
      cancel();
      done.accept(end);
    }
  }
}
