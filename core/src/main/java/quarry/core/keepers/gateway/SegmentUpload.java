package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Stripes;
import quarry.core.keepers.storage.InputPages;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.payloads.Payloads;
import quarry.model.Malformed;
import quarry.model.inputs.InputIndex;
import quarry.wire.KeepersMessage;
import quarry.wire.Payload;
import quarry.wire.SegmentMessage;

/**
 * One segment on its way through a gateway. The client sends only the chunks that the grid lacks.
 * One keeper fetches them from the gateway and the others from that keeper, so the gateway's link
 * carries each byte once in each direction.
 */
final class SegmentUpload {
  private static final long ASK_MS = 500;

  /** A client that is not sending may lack the chunks, which the grid may have after all. */
  private static final long ASK_AGAIN_MS = 3_000;

  private static final long OFFER_AGAIN_MS = 15_000;

  /** An offer or its answer may be lost, if no keeper has gained a chunk for so long. */
  private static final long STALL_MS = 1_000;

  private static final long LAG_MS = 20_000;
  private static final int MAX_CLAIMANTS = 8;

  private sealed interface State {}

  private record Reading() implements State {}

  private record Asking(long untilMs) implements State {}

  private record Receiving(long askAgainMs) implements State {}

  private record Offering() implements State {}

  private record Closed() implements State {}

  private final InputUpload upload;
  private final KeeperContext context;
  private final FaultTolerance shape;
  private final int number;
  private final boolean isOnly;
  private final List<PeerId> holders = new ArrayList<>();
  private final Map<PeerId, BitSet> claims = new LinkedHashMap<>();
  private final Map<PeerId, Long> offeredMs = new LinkedHashMap<>();
  private final List<PeerId> keptBy = new ArrayList<>();
  private final Set<PeerId> failed = new HashSet<>();

  /** Those that owe an answer to the question of how far they are, and since when. */
  private final Map<PeerId, Long> unansweredMs = new HashMap<>();

  private State state = new Reading();
  private List<Payload> chunks = List.of();
  private Payloads.Hold hold = () -> {};
  private long lastKeptMs;
  private long polledMs;
  private long chosenMs;

  SegmentUpload(InputUpload upload, InputIndex index, int number) {
    this.upload = upload;
    this.number = number;
    context = upload.context;
    Committee committee = upload.chain.committee();
    shape = committee.shape();
    isOnly = index.segments() == 1;
    Stripes.holders(shape, index.segments(), number).stream()
        .filter(seat -> !committee.isVacant(seat))
        .forEach(seat -> holders.add(committee.peers().get(seat)));
    Collections.shuffle(holders, context.env().random());
    InputPages.read(
        context.payloads(),
        index.pageOf(number),
        page -> index.chunksIn(number, page),
        this::begin,
        upload::fail);
  }

  /** The chunks that too few peers claim to have for one of them to be honest. */
  Stream<Payload> fromClient() {
    if (!(state instanceof Receiving)) {
      return Stream.empty();
    }
    return IntStream.range(0, chunks.size()).filter(i -> !isClaimed(i)).mapToObj(chunks::get);
  }

  void receive(PeerId from, SegmentMessage message) {
    if (message.hasHave()) {
      ByteString bits = message.getHave().getChunks();
      Malformed.unless(bits.size() <= InputIndex.MAX_SEGMENT_CHUNKS / Byte.SIZE, "too many chunks");
      BitSet has = BitSet.valueOf(bits.asReadOnlyByteBuffer());
      BitSet had = claims.put(from, has);
      if (unansweredMs.remove(from) != null && mayHaveLostAWord(from, has)) {
        sendOffer(from);
      }
      if (offeredMs.containsKey(from)
          && has.cardinality() > (had == null ? 0 : had.cardinality())) {
        upload.movedMs = context.nowMs();
      }
    } else if (!offeredMs.containsKey(from) || keptBy.contains(from)) {
      return;
    } else if (message.getAnswer() == SegmentMessage.Answer.KEPT) {
      keptBy.add(from);
      lastKeptMs = context.nowMs();
      upload.movedMs = lastKeptMs;
      upload.lagging.remove(from);
    } else if (failed.add(from)) {
      offeredMs.remove(from);
      upload.slow.add(keptBy.isEmpty() ? from : keptBy.getFirst());
      if (failed.size() == shape.lying() + 1) {
        claims.clear();
        state = new Receiving(context.nowMs() + OFFER_AGAIN_MS);
      }
    }
  }

  /** Says whether the gateway is done with it. */
  boolean advance() {
    long nowMs = context.nowMs();
    if (state instanceof Asking(long untilMs)
        && (nowMs >= untilMs || unanswered().allMatch(upload.silent::contains))) {
      unanswered().forEach(upload.silent::add);
      state = new Receiving(nowMs + ASK_AGAIN_MS);
    }
    if (state instanceof Receiving(long askAgainMs)) {
      if (fromClient().allMatch(context.payloads()::isHere)) {
        state = new Offering();
      } else if (nowMs >= askAgainMs) {
        unanswered().forEach(this::ask);
        state = new Receiving(nowMs + OFFER_AGAIN_MS);
      }
    }
    if (!(state instanceof Offering)) {
      return false;
    } else if (isOnly && isHere()) {
      // Each keeper fetches it when it is asked to save the job, which spares a round of syncs.
      upload.hold(chunks);
      return true;
    }
    offer();
    poll();
    return isPlaced();
  }

  boolean hasBeenPassedOn() {
    return !keptBy.stream().allMatch(context.self()::equals);
  }

  void close() {
    state = new Closed();
    hold.release();
  }

  void askNewcomers() {
    if (state instanceof Asking || state instanceof Receiving) {
      unanswered().forEach(this::ask);
    }
  }

  private void begin(List<Payload> listed) {
    if (state instanceof Reading) {
      chunks = listed;
      hold = context.payloads().holdFiles(upload.chain.id(), chunks);
      if (isOnly && isHere()) {
        state = new Offering();
      } else {
        state = new Asking(context.nowMs() + ASK_MS);
        unanswered().forEach(this::ask);
      }
      upload.advance();
    }
  }

  private boolean isClaimed(int chunk) {
    return claims.values().stream().filter(has -> has.get(chunk)).count() > shape.lying();
  }

  private boolean isHere() {
    return chunks.stream().allMatch(context.payloads()::isHere);
  }

  private Stream<PeerId> unanswered() {
    return upload.neighbours.stream().filter(peer -> !claims.containsKey(peer));
  }

  private void ask(PeerId peer) {
    SegmentMessage.Builder ask =
        message().setAsk(SegmentMessage.Ask.newBuilder().addAllChunks(chunks));
    context.send(peer, KeepersMessage.newBuilder().setSegment(ask));
  }

  /** Finds out whether the upload moves. Bytes that cross a slow link show that unasked. */
  private void poll() {
    long nowMs = context.nowMs();
    if (nowMs - polledMs < ASK_MS) {
      return;
    }
    polledMs = nowMs;
    if (awaited().anyMatch(context.env().network()::isMidTransfer)) {
      upload.movedMs = nowMs;
      unansweredMs.clear();
      return;
    }
    for (PeerId keeper : awaited().toList()) {
      unansweredMs.putIfAbsent(keeper, nowMs);
      ask(keeper);
    }
  }

  /** A keeper with no chunk may lack the offer, and one with all may have answered it. */
  private boolean mayHaveLostAWord(PeerId keeper, BitSet has) {
    return !keptBy.contains(keeper)
        && context.nowMs() - offeredMs.getOrDefault(keeper, context.nowMs()) >= STALL_MS
        && (has.isEmpty() || has.cardinality() == chunks.size());
  }

  private boolean isSilent(PeerId keeper) {
    return upload.silent.contains(keeper) || silenceMs(keeper) >= ASK_MS / 2;
  }

  private long silenceMs(PeerId keeper) {
    return context.nowMs() - unansweredMs.getOrDefault(keeper, context.nowMs());
  }

  private void offer() {
    List<PeerId> awaited = awaited().toList();
    if (!keptBy.isEmpty()) {
      awaited.stream().filter(peer -> !hasFreshOffer(peer)).forEach(this::offer);
    } else if (awaited.stream().noneMatch(this::hasFreshOffer)) {
      List<PeerId> offered = awaited.stream().filter(offeredMs::containsKey).toList();
      upload.slow.addAll(offered);
      // Each one that is at work takes a copy over this peer's link, which may just be slow.
      if (offered.stream().filter(peer -> !isSilent(peer)).count() <= shape.lying()
          || context.nowMs() - chosenMs >= OFFER_AGAIN_MS) {
        chosenMs = context.nowMs();
        awaited.stream()
            .filter(peer -> !offered.contains(peer))
            .min(
                Comparator.<PeerId, Boolean>comparing(upload.slow::contains)
                    .thenComparing(this::isSilent)
                    .thenComparing(context.self()::equals))
            .ifPresent(this::offer);
      }
      offered.forEach(this::offer);
    }
  }

  private boolean hasFreshOffer(PeerId keeper) {
    Long sinceMs = offeredMs.get(keeper);
    return sinceMs != null
        && context.nowMs() - sinceMs < OFFER_AGAIN_MS
        && (context.nowMs() - sinceMs < STALL_MS
            || (upload.movedMs > context.nowMs() - STALL_MS && silenceMs(keeper) < ASK_MS));
  }

  private void offer(PeerId keeper) {
    if (offeredMs.isEmpty()) {
      polledMs = context.nowMs();
    }
    offeredMs.put(keeper, context.nowMs());
    sendOffer(keeper);
  }

  private void sendOffer(PeerId keeper) {
    Set<PeerId> sources =
        new LinkedHashSet<>(keptBy.subList(0, Math.min(keptBy.size(), shape.lying() + 1)));
    claimants().forEach(sources::add);
    List<PeerId> listed = new ArrayList<>(sources.stream().limit(2L * MAX_CLAIMANTS - 1).toList());
    if (keptBy.isEmpty() || failed.contains(keeper)) {
      listed.add(context.self());
    }
    SegmentMessage.Offer.Builder offer =
        SegmentMessage.Offer.newBuilder().setRecord(upload.chain.record());
    listed.forEach(source -> offer.addSources(source.bytes()));
    context.send(keeper, KeepersMessage.newBuilder().setSegment(message().setOffer(offer)));
  }

  /** Few peers, among whom each chunk that is claimed often enough still is. */
  private List<PeerId> claimants() {
    int[] named = new int[chunks.size()];
    List<PeerId> claimants = new ArrayList<>();
    claims.forEach((peer, claimed) -> {
      BitSet has = claimed.get(0, named.length);
      if (has.stream().anyMatch(i -> named[i] <= shape.lying() && isClaimed(i))) {
        has.stream().forEach(i -> named[i]++);
        claimants.add(peer);
      }
    });
    return claimants;
  }

  /** A holder that is left behind can still fetch the segment from the others. */
  private boolean isPlaced() {
    if (keptBy.size() > shape.lying() && context.nowMs() - lastKeptMs >= LAG_MS) {
      awaited().forEach(upload.lagging::add);
    }
    return keptBy.size() > shape.lying() + shape.crashed()
        || (keptBy.size() > shape.lying()
            && awaited()
                .allMatch(it -> upload.lagging.contains(it) || silenceMs(it) >= 2 * STALL_MS));
  }

  private Stream<PeerId> awaited() {
    return holders.stream().filter(peer -> upload.isAble(peer) && !keptBy.contains(peer));
  }

  private SegmentMessage.Builder message() {
    return SegmentMessage.newBuilder().setJobId(upload.chain.id().bytes()).setSegment(number);
  }
}
