package quarry.core.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Network;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.transfer.Fetch.End;
import quarry.core.transfer.Source.Stock;
import quarry.core.transfer.Wanted.Asked;
import quarry.core.transfer.Wanted.Plain;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.TransferMessage;

/** Gets all that this peer wants on one topic, from many sources at once. */
final class Download {
  static final int MAX_NEWS = 2048;

  private static final long FIRST_REST_MS = 100;
  private static final int MOST_DOUBLINGS = 4;

  /**
   * A holder of only some of the payloads is asked for others so often before that is a failure.
   */
  private static final int FREE_GUESSES = 16;

  /** A near source that was busy so often in a row no longer keeps a far one from being asked. */
  private static final int NEAR_TRIES = 5;

  // The time from a source's news to the next poll. A long download can wait for more at once.
  private static final long SHORT_POLL_GAP_MS = 20;
  private static final long LONG_POLL_GAP_MS = 400;

  /** A poll that has no answer may have been lost. */
  private static final long POLL_AGAIN_MS = 2000;

  /** A reader that asks for a little at a time finds its crowd still there. */
  private static final long LINGER_MS = 10_000;

  /** A part may wait this long behind others on a slow link, besides the time of its own bytes. */
  private static final long SLOW_QUEUE_MS = 30_000;

  private static final long SLOWEST_BYTES_PER_MS = 8;
  static final long LOOK_AGAIN_MS = 500;

  /** A download with no more parts than this under way is falling behind its crowd. */
  private static final int HUNGRY_PARTS = 4;

  /** More come from a long list, for which one round of asking at its end is enough. */
  private static final int MAX_PROMPT_FETCHES = 256;

  private static final long NEVER = Long.MAX_VALUE;

  /** Whether it only makes one more copy of what others keep. */
  final boolean isSpare;

  private final Transfers transfers;
  private final Clock clock;
  private final RetryPolicy retryPolicy;
  private final Payload topic;
  private final PartPicker partPicker;
  private final Sources sources;
  private final RemoteFetchPolicy imports;

  /** The oldest first. */
  private final SequencedSet<Fetch> fetches = new LinkedHashSet<>();

  /** The parts that are asked for or being written. */
  private final SequencedSet<Wanted> underWay = new LinkedHashSet<>();

  /** The short names of the latest parts that it has stored, of so many in all. */
  private final List<Integer> stored = new ArrayList<>();

  private int storedCount;

  /** Whether a source has been busy, or is fetching too. */
  private boolean isInCrowd;

  private long progressMs;
  private long failingSinceMs = NEVER;
  private boolean hopeless;
  private Clock.@Nullable Timer alarm;
  private long alarmMs = NEVER;

  Download(Transfers transfers, RetryPolicy retryPolicy, Payload topic, boolean isSpare) {
    this.isSpare = isSpare;
    this.transfers = transfers;
    this.retryPolicy = retryPolicy;
    this.topic = topic;
    clock = transfers.env.clock();
    imports = new RemoteFetchPolicy(transfers.env.self().peer());
    partPicker = new PartPicker(transfers.env.random());
    sources = new Sources(transfers, retryPolicy.tries(), partPicker::forget);
  }

  void addSources(Fetch fetch, List<PeerId> peers) {
    if (fetches.isEmpty()) {
      progressed();
    }
    if (fetches.add(fetch)) {
      wantMore(fetch);
    }
    for (PeerId peer : peers) {
      Source source = sources.hint(peer);
      if (source != null && (fetch.hinted & source.bit) == 0) {
        fetch.hinted |= source.bit;
        source.failures = Math.min(source.failures, retryPolicy.tries() - 1);
        partPicker.reconsider(source);
        takeFromSlower(fetch, source);
      }
    }
    if (fetch.missing == 0) {
      end(fetch, End.STORED);
    }
    if (fetches.size() > MAX_PROMPT_FETCHES) {
      wakeAt(clock.nowMs());
    } else {
      proceed();
    }
  }

  void cancel(Fetch fetch) {
    remove(fetch);
    // Not now: the caller may be about to cancel the parts that would be asked for in its place.
    wakeAt(clock.nowMs());
  }

  void hurry(Fetch fetch) {
    fetch.wanted.forEach(partPicker::hurry);
  }

  /** A peer that asks this one is fetching too, and will have parts to give in return. */
  void meet(PeerId asker, Distance distance, boolean isImporter) {
    Source source =
        (isInCrowd && !fetches.isEmpty()) ? sources.refer(asker, distance, isImporter) : null;
    if (source != null) {
      source.stock = Stock.GROWING;
      source.imports = isImporter;
      wakeAt(clock.nowMs() + pollGapMs());
    }
  }

  boolean isImporter() {
    return imports.isImporter && !fetches.isEmpty();
  }

  TransferMessage.News newsSince(int seen) {
    int unseen = seen < 0 || seen > storedCount ? storedCount : storedCount - seen;
    return TransferMessage.News.newBuilder()
        .setStored(storedCount)
        .setImports(isImporter())
        .addAllParts(stored.subList(stored.size() - Math.min(unseen, MAX_NEWS), stored.size()))
        .build();
  }

  void receive(Identity from, TransferMessage.Answer answer) {
    Source source = sources.find(from.peer());
    if (source == null || source.lied) {
      return;
    }
    List<PeerId> others = answer.getOthersList().stream().map(PeerId::from).toList();
    source.owedSinceMs.remove(answer.getPart());
    if (source.distance != Distance.RELAYED) {
      source.distance = Distance.between(from, transfers.env.self());
    }
    hear(source, answer);
    Wanted wanted = partPicker.find(answer.getPart());
    if (wanted != null && wanted.state != Plain.WRITING) {
      answered(wanted, source, answer);
    }
    boolean isAppointed = answer.getAppointsImporter() && isInCrowd && sources.isPrimary(source);
    imports.isImporter |= isAppointed;
    others.forEach(other ->
        sources.refer(other, transfers.distanceTo(other, Distance.SAME_CAMPUS), isAppointed));
    proceed();
  }

  void unreachable(PeerId peer) {
    Source source = sources.find(peer);
    if (source != null) {
      source.owedSinceMs.clear();
      source.stock = source.stock == Stock.GROWING ? Stock.NO_MORE : source.stock;
      failAllOf(source);
      proceed();
    }
  }

  /** Sends what the windows allow, and gives up what nobody serves. */
  void advance() {
    List<Source> usable = sources.usable();
    boolean awaitsRoom = !hopeless && askAll(usable);
    if (!awaitsRoom && underWay.isEmpty() && !fetches.isEmpty()) {
      giveUpSome(usable);
    }
    if (awaitsRoom || !underWay.isEmpty()) {
      return;
    } else if (!fetches.isEmpty()) {
      // With nothing asked, nothing else may ever wake it.
      wakeAt(clock.nowMs() + POLL_AGAIN_MS);
    } else if (isInCrowd && storedCount > 0 && clock.nowMs() < progressMs + LINGER_MS) {
      wakeAt(progressMs + LINGER_MS);
    } else {
      transfers.ended(topic, this);
    }
  }

  /** Of the parts that count in the peer's windows. */
  long bytesUnderWay() {
    return underWay.stream().mapToLong(wanted -> wanted.part.getSize()).sum();
  }

  /** No chunk can be checked before its payload's index is here, so that is wanted alone. */
  private void wantMore(Fetch fetch) {
    while (fetch.passed < fetch.parts.size()) {
      Part part = fetch.parts.get(fetch.passed++);
      if (!transfers.store.has(part)) {
        fetch.wanted.add(partPicker.add(fetch, part));
        fetch.missing++;
        if (part.getNumber() == Parts.INDEX) {
          return;
        }
      }
    }
  }

  /** What a slow and silent source was given long for, the new one may bring at once. */
  private void takeFromSlower(Fetch fetch, Source quick) {
    for (Wanted wanted : fetch.wanted) {
      if (wanted.state instanceof Asked asked
          && asked.source().standing.slowness > quick.standing.slowness + 1
          && !isComing(wanted, asked.source())) {
        set(wanted, Plain.UNASKED);
      }
    }
  }

  private void hear(Source source, TransferMessage.Answer answer) {
    partPicker.reconsider(source);
    isInCrowd |= answer.hasNews() || answer.getBusy() || answer.getSerial() != 0;
    source.hasHadAny |= answer.getBusy() || !answer.getData().isEmpty();
    source.imports = answer.getNews().getImports();
    if (answer.hasNews()) {
      source.stock = Stock.GROWING;
      source.seen = answer.getNews().getStored();
      source.nextPollMs = clock.nowMs() + pollGapMs();
      partPicker.announce(source, answer.getNews().getPartsList());
    } else if (source.stock == Stock.GROWING) {
      source.stock = Stock.PRESUMED;
      source.seen = 0;
      source.nextGuessMs = Long.MIN_VALUE;
    }
  }

  private long pollGapMs() {
    return Math.clamp(
        4L * storedCount + transfers.downlink.usualMs() / 2, SHORT_POLL_GAP_MS, LONG_POLL_GAP_MS);
  }

  private void answered(Wanted wanted, Source source, TransferMessage.Answer answer) {
    Asked asked = wanted.state instanceof Asked it && it.source().equals(source) ? it : null;
    if (!answer.getData().isEmpty()) {
      // An overdue answer is as good as any.
      ByteString data = answer.getData();
      int size = wanted.part.getSize();
      write(wanted, answer.getIsDeflated() ? Deflation.inflate(data, size) : data, source, asked);
      return;
    } else if (asked == null) {
      return;
    } else if (wanted.isPaidCopy) {
      wanted.isPaidCopy = false;
      transfers.downlink.refund(wanted.part.getSize());
    }
    if (answer.getBusy()) {
      source.restsUntilMs = clock.nowMs() + backOffMs(source.busyAnswers++);
      retry(wanted);
    } else {
      lacks(source, wanted);
    }
  }

  private void lacks(Source source, Wanted wanted) {
    boolean wasAnnounced = wanted.holders.include(source);
    partPicker.retract(source, wanted);
    if (source.stock == Stock.GROWING && !wasAnnounced) {
      source.nextGuessMs = clock.nowMs() + backOffMs(source.wrongGuesses++);
      retry(wanted);
      return;
    }
    boolean isFirstGuess = !wasAnnounced && (wanted.lacking & source.bit) == 0;
    wanted.lacking |= source.bit;
    if (isFirstGuess && fetches.size() > 1 && source.wrongGuesses++ < FREE_GUESSES) {
      source.stock = Stock.NO_MORE;
      retry(wanted);
    } else {
      fail(wanted, false);
    }
  }

  private long backOffMs(int times) {
    long mostMs = FIRST_REST_MS << Math.min(times, MOST_DOUBLINGS);
    return transfers.env.random().nextLong(mostMs / 2, mostMs);
  }

  /** Says whether it stopped for a full window, which will wake it. */
  private boolean askAll(List<Source> usable) {
    Wanted first = partPicker.firstUnasked();
    if (first == null) {
      return false;
    }
    boolean isSmall = first.part.getWhole().getSize() <= Network.BULK_BYTES;
    Window total = transfers.total(isSmall);
    PartPicker.View view = viewOf(usable);
    // The whole campus waits for what comes from afar, and then for what its importers pass on.
    Distance upstream = imports.isImporter ? Distance.OTHER_CAMPUS : Distance.SAME_CAMPUS;
    usable.sort(Comparator.comparing(source -> !(source.imports && source.distance == upstream)));
    long direct = Sources.bitsOf(usable, it -> it.hasHadAny && it.distance != Distance.RELAYED);
    boolean sparesRelays = Long.bitCount(direct) > 1 && !insists();
    int awaitedSlowness = Integer.MAX_VALUE;
    for (Source source : usable) {
      // A full window of a good source is a shorter wait than a request that goes unanswered.
      if (((!isInCrowd || source.failures > 0) && source.standing.slowness > awaitedSlowness)
          || (source.distance != Distance.SAME_CAMPUS && !imports.allowsAny(view.nowMs()))
          || (source.distance == Distance.RELAYED && !source.isHinted && sparesRelays)) {
        continue;
      } else if (source.restsUntilMs > view.nowMs()) {
        wakeAt(source.restsUntilMs);
        continue;
      }
      Window window = source.standing.window(isSmall);
      Wanted next;
      while (total.hasRoom()
          && window.hasRoom()
          && (next = partPicker.pick(source, view, isInCrowd)) != null) {
        ask(next, source, isSmall);
      }
      if (partPicker.firstUnasked() == null) {
        return false;
      } else if (!total.hasRoom()) {
        total.await(this);
        return true;
      } else if (!window.hasRoom()) {
        window.await(this);
        awaitedSlowness = Math.min(awaitedSlowness, source.standing.slowness);
      } else if (source.stock == Stock.GROWING && source.pending == 0) {
        poll(source);
      }
    }
    if (isInCrowd || fetches.size() > 1) {
      wakeAt(view.nowMs() + LOOK_AGAIN_MS);
    }
    return awaitedSlowness < Integer.MAX_VALUE;
  }

  private PartPicker.View viewOf(List<Source> usable) {
    long nowMs = clock.nowMs();
    Predicate<Source> isNear =
        source ->
            isInCrowd
                && source.distance == Distance.SAME_CAMPUS
                && source.failures == 0
                && source.busyAnswers < NEAR_TRIES;
    return new PartPicker.View(
        Sources.bitsOf(usable, _ -> true),
        Sources.bitsOf(usable, source -> source.stock == Stock.PRESUMED && !source.isHinted),
        insists() ? 0 : Sources.bitsOf(usable, isNear),
        imports.allowed(usable, nowMs),
        nowMs);
  }

  private void ask(Wanted wanted, Source source, boolean isSmall) {
    if (isComing(wanted, source)) {
      awaitSlowly(wanted, source, isSmall);
      return;
    }
    source.owedSinceMs.put(wanted.part, clock.nowMs());
    long queuedBytes = source.standing.window(isSmall).usedBytes + wanted.part.getSize();
    long allowanceMs =
        source.standing.allowanceMs(queuedBytes, retryPolicy.patienceMs() - failingMs());
    await(wanted, source, isSmall, allowanceMs);
    // Those who are being served keep their turns, so one who is not has to go before them.
    boolean isPressing = insists() || underWay.size() <= HUNGRY_PARTS;
    send(source, TransferMessage.Want.newBuilder().setPart(wanted.part).setInsists(isPressing));
  }

  private void poll(Source source) {
    if (clock.nowMs() >= source.nextPollMs) {
      source.nextPollMs = clock.nowMs() + POLL_AGAIN_MS;
      send(source, TransferMessage.Want.newBuilder());
    }
    wakeAt(source.nextPollMs);
  }

  private void send(Source source, TransferMessage.Want.Builder want) {
    if (!topic.equals(want.getPart().getWhole())) {
      // Only a job's files have a topic of their own. Values are needed at once, and are mostly
      // numbers.
      want.setTopic(topic).setTakesDeflated(true);
    }
    transfers.send(
        source.peer,
        TransferMessage.newBuilder()
            .setWant(
                want.setSeen(source.seen)
                    .setImports(isImporter())
                    .setHidden(transfers.isHidden())));
  }

  private void await(Wanted wanted, Source source, boolean isSmall, long forMs) {
    long sentMs = source.owedSinceMs.getOrDefault(wanted.part, clock.nowMs());
    Clock.Timer timer = clock.after(forMs, () -> overdue(wanted));
    set(wanted, new Asked(source, isSmall, sentMs, source.failures, timer));
  }

  private void awaitSlowly(Wanted wanted, Source source, boolean isSmall) {
    failingSinceMs = NEVER;
    await(wanted, source, isSmall, LOOK_AGAIN_MS);
  }

  /** Bytes that flow are no failure, and copies of them would only fill a slow link. */
  private void overdue(Wanted wanted) {
    Asked asked = (Asked) wanted.state;
    Source source = asked.source();
    if (!isComing(wanted, source)) {
      fail(wanted, true);
    } else {
      source.standing.failed(source.standing.window(asked.isSmall()), retryPolicy.tries() - 1);
      if (!isWorthACopy(wanted, asked)) {
        awaitSlowly(wanted, source, asked.isSmall());
        return;
      }
      set(wanted, Plain.UNASKED);
    }
    proceed();
  }

  /** Whether the source's answer is likely on its way, or queued behind bytes that are. */
  private boolean isComing(Wanted wanted, Source source) {
    Long sinceMs = source.owedSinceMs.get(wanted.part);
    if (sinceMs == null || source.lied) {
      return false;
    }
    long ageMs = clock.nowMs() - sinceMs;
    return transfers.env.network().slowSenders().contains(source.peer)
        ? ageMs < SLOW_QUEUE_MS + wanted.part.getSize() / SLOWEST_BYTES_PER_MS
        : ageMs < SourceReputation.LONGEST_ALLOWANCE_MS && transfers.downlink.mayBeSlow();
  }

  /** One of the two copies is thrown away, so other parts are asked for first. */
  private boolean isWorthACopy(Wanted wanted, Asked asked) {
    boolean hasQuicker =
        sources.usable().stream()
            .anyMatch(other ->
                other.failures == 0
                    && other.restsUntilMs <= clock.nowMs()
                    && other.standing.slowness < asked.source().standing.slowness);
    boolean othersFlow =
        partPicker.firstUnasked() != null && clock.nowMs() - progressMs < LOOK_AGAIN_MS;
    if (!hasQuicker
        || othersFlow
        || clock.nowMs() - asked.sentMs() <= 3 * transfers.downlink.usualMs()) {
      return false;
    } else if (!transfers.downlink.mayBeSlow()) {
      return true;
    }
    wanted.isPaidCopy = transfers.downlink.spend(wanted.part.getSize());
    return wanted.isPaidCopy;
  }

  private void write(Wanted wanted, ByteString data, Source source, @Nullable Asked asked) {
    Part part = wanted.part;
    long tookMs = asked == null ? 0 : clock.nowMs() - asked.sentMs();
    Window total = transfers.total(asked != null && asked.isSmall());
    set(wanted, Plain.WRITING);
    total.usedBytes += part.getSize();
    source.pending++;
    transfers.store.write(
        part,
        data,
        written -> {
          total.usedBytes -= part.getSize();
          source.pending--;
          underWay.remove(wanted);
          if (written == Written.STORED && asked != null) {
            source.standing.answered(
                source.standing.window(asked.isSmall()), part.getSize(), tookMs);
            imports.gotPartFrom(source, tookMs, clock.nowMs());
            transfers.downlink.delivered(source.peer, part.getSize(), tookMs);
          }
          if (!wanted.fetch.ended) {
            written(wanted, source, written);
          }
          proceed();
        });
  }

  private void written(Wanted wanted, Source source, Written written) {
    switch (written) {
      case FALSE -> {
        if (!source.lied) {
          transfers.falsified(source.peer, wanted.part);
        }
        source.lied = true;
        source.standing.slowness = retryPolicy.tries() - 1;
        set(wanted, Plain.UNASKED);
        failAllOf(source);
      }
      case FULL -> end(wanted.fetch, End.FULL);
      case STORED -> {
        source.served(clock.nowMs());
        progressed();
        set(wanted, Plain.OVER);
        if (stored.size() == 2 * MAX_NEWS) {
          stored.subList(0, MAX_NEWS).clear();
        }
        stored.add(Wanted.shortName(wanted.part));
        storedCount++;
        wanted.fetch.missing--;
        wantMore(wanted.fetch);
        transfers.stored(topic, wanted.part);
        if (wanted.fetch.missing == 0) {
          end(wanted.fetch, End.STORED);
        }
      }
    }
  }

  private void failAllOf(Source source) {
    for (Wanted wanted : List.copyOf(underWay)) {
      if (wanted.state instanceof Asked asked && asked.source().equals(source)) {
        fail(wanted, true);
      }
    }
  }

  private void fail(Wanted wanted, boolean silent) {
    Asked asked = (Asked) wanted.state;
    Source source = asked.source();
    // A whole window that fails together is one failure.
    if (asked.failuresThen() >= source.failures) {
      source.restsUntilMs = clock.nowMs() + (FIRST_REST_MS << source.failures);
      source.failures++;
      if (silent) {
        source.standing.failed(source.standing.window(asked.isSmall()), retryPolicy.tries() - 1);
      }
    }
    retry(wanted);
  }

  private void retry(Wanted wanted) {
    set(wanted, Plain.UNASKED);
    List<Source> usable = sources.usable();
    hopeless = isOutOfPatience(usable) && usable.stream().noneMatch(it -> isComing(wanted, it));
  }

  /** Asked only after a failure or with nothing to ask, since waiting for room is no bad sign. */
  private boolean isOutOfPatience(List<Source> usable) {
    failingSinceMs = Math.min(failingSinceMs, clock.nowMs());
    boolean isQueueing =
        Sources.bitsOf(usable, source -> source.stock == Stock.GROWING) != 0
            && Sources.bitsOf(usable, source -> source.busyAnswers > 0) != 0;
    return failingMs() >= (isQueueing ? retryPolicy.crowdPatienceMs() : retryPolicy.patienceMs());
  }

  /** With nothing under way: ends the fetches that have no source left, or have waited enough. */
  private void giveUpSome(List<Source> usable) {
    long named = Sources.bitsOf(usable, _ -> true);
    boolean mayComeAnyway =
        Sources.bitsOf(
                usable,
                it -> it.stock == Stock.GROWING || (it.stock == Stock.PRESUMED && !it.isHinted))
            != 0;
    boolean isOver = hopeless || (mayComeAnyway && isOutOfPatience(usable));
    if (mayComeAnyway && !isOver) {
      return;
    }
    long oldMs = isOver ? clock.nowMs() - retryPolicy.patienceMs() : Long.MIN_VALUE;
    List<Fetch> lost =
        fetches.stream()
            .filter(it -> it.begunMs <= oldMs || (!mayComeAnyway && (it.hinted & named) == 0))
            .toList();
    lost.forEach(this::remove);
    if (isOver) {
      hopeless = false;
      failingSinceMs = fetches.isEmpty() ? NEVER : fetches.getFirst().begunMs;
    }
    if (!fetches.isEmpty() && (isOver || !lost.isEmpty())) {
      wakeAt(clock.nowMs());
    }
    lost.forEach(fetch -> fetch.done.accept(End.UNAVAILABLE));
  }

  /** The only place where a part changes its state, so that the windows stay right. */
  private void set(Wanted wanted, Wanted.State state) {
    if (wanted.state instanceof Asked asked) {
      asked.overdue().cancel();
      charge(wanted, asked, -1);
      underWay.remove(wanted);
    }
    partPicker.set(wanted, state);
    if (state instanceof Asked asked) {
      charge(wanted, asked, 1);
    }
    if (state instanceof Asked || state == Plain.WRITING) {
      underWay.add(wanted);
    }
  }

  private void charge(Wanted wanted, Asked asked, int times) {
    long bytes = (long) times * wanted.part.getSize();
    asked.source().pending += times;
    asked.source().standing.window(asked.isSmall()).usedBytes += bytes;
    transfers.total(asked.isSmall()).usedBytes += bytes;
  }

  /** After room was freed: those that waited for it go first. */
  private void proceed() {
    for (Source source : sources.all()) {
      source.standing.window(true).wake();
      source.standing.window(false).wake();
    }
    transfers.total(true).wake();
    transfers.total(false).wake();
    advance();
  }

  private void wakeAt(long atMs) {
    if (atMs >= alarmMs) {
      return;
    } else if (alarm != null) {
      alarm.cancel();
    }
    alarmMs = atMs;
    alarm =
        clock.after(
            atMs - clock.nowMs(),
            () -> {
              alarmMs = NEVER;
              proceed();
            });
  }

  private void progressed() {
    progressMs = clock.nowMs();
    failingSinceMs = NEVER;
    hopeless = false;
  }

  private boolean insists() {
    return failingMs() >= retryPolicy.insistsAfterMs();
  }

  long failingMs() {
    return failingSinceMs == NEVER ? 0 : clock.nowMs() - failingSinceMs;
  }

  private void remove(Fetch fetch) {
    fetch.ended = true;
    fetches.remove(fetch);
    fetch.wanted.forEach(wanted -> set(wanted, Plain.OVER));
  }

  private void end(Fetch fetch, End end) {
    remove(fetch);
    fetch.done.accept(end);
  }
}
