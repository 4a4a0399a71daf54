package quarry.core.keepers.gateway;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.InputPages;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.inputs.InputIndex;
import quarry.wire.InputTree;
import quarry.wire.KeepersMessage;
import quarry.wire.Payload;
import quarry.wire.SegmentMessage;

/**
 * A gateway's part in one job's upload: it has the index, and passes the segments on to the first
 * keepers through a window, so it never holds more of a job than that. It keeps nothing that a
 * retry needs, since the keepers say what they have.
 */
final class InputUpload {
  /** After so long with no word from a quorum of the keepers, it tells the client so. */
  private static final long CUT_OFF_MS = 3_000;

  private static final int WINDOW_SEGMENTS = 12;
  private static final int MAX_WANTED = 64;
  private static final int MAX_RELATED_JOBS = 64;
  private static final long ROLL_CALL_MS = CUT_OFF_MS / 3;

  private sealed interface State {}

  /** The root, or with an index its pages, must come from the client. */
  private record Indexing(List<Payload> awaited, @Nullable InputIndex index) implements State {}

  private record Parsing() implements State {}

  private record Placing(InputIndex index) implements State {}

  /** There is no more that this gateway can do. The keepers' receipts say what came of it. */
  private record Over() implements State {}

  private record Failed(String reason) implements State {}

  final KeeperContext context;
  final Chain chain;

  /** Who is asked whether it has a segment's chunks already. */
  final Set<PeerId> neighbours = new LinkedHashSet<>();

  /** Those that have let an answer be waited for in vain, and have not answered since. */
  final Set<PeerId> silent = new HashSet<>();

  /** Keepers that have held a segment up, and are no longer given one to pass on. */
  final Set<PeerId> slow = new HashSet<>();

  /** Keepers whose copies are no longer waited for. */
  final Set<PeerId> lagging = new HashSet<>();

  /** When a keeper was last seen to gain a chunk. */
  long movedMs = Long.MIN_VALUE;

  private final BooleanSupplier hasRoom;
  private final Runnable changed;
  private final Set<PeerId> refusers = new HashSet<>();
  private final Map<PeerId, Integer> ranks = new HashMap<>();

  /** The keepers that have spoken since {@link #heardMs}, when a quorum last had. */
  private final Set<PeerId> heard = new HashSet<>();

  private final List<Payloads.Hold> holds = new ArrayList<>();
  private final SortedMap<Integer, SegmentUpload> window = new TreeMap<>();
  private State state;
  private int nextSegment;
  private long placedBytes;
  private @Nullable List<ByteString> relatedJobs;
  private long heardMs;
  private long calledMs;

  /** {@code hasRoom} says whether the gateway may hold one more segment. */
  InputUpload(KeeperContext context, Chain chain, BooleanSupplier hasRoom, Runnable changed) {
    this.context = context;
    this.chain = chain;
    this.hasRoom = hasRoom;
    this.changed = changed;
    heardMs = context.nowMs();
    List<Payload> root = List.of(chain.job().body().getInputTree().getRoot());
    state = new Indexing(root, null);
    hold(root);
  }

  /** One request must not reach the whole grid, so a client with many jobs names them in turn. */
  void lookNear(List<ByteString> jobs) {
    if (jobs.equals(relatedJobs)) {
      return;
    }
    relatedJobs = jobs;
    int seats = chain.committee().shape().size();
    neighbours.clear();
    neighbours.addAll(chain.committee().seatedPeers());
    Stream.concat(
            Stream.of(chain.id().bytes(), chain.job().body().getResumes()), relatedJobs.stream())
        .filter(id -> id.size() == Hash.BYTES)
        .limit(MAX_RELATED_JOBS)
        .map(id -> context.closest(Hash.from(id).a(), seats + FirstCommitteeSearch.SPARES))
        .forEach(near -> neighbours.addAll(KeeperContext.peers(near)));
    window.values().forEach(SegmentUpload::askNewcomers);
  }

  boolean isCutOff() {
    return context.nowMs() - heardMs >= CUT_OFF_MS;
  }

  private void hear(PeerId keeper) {
    heard.add(keeper);
    if (chain.committee().seatOf(context.self()) >= 0) {
      heard.add(context.self());
    }
    if (heard.size() >= chain.committee().shape().quorum()) {
      heard.clear();
      heardMs = context.nowMs();
    }
  }

  /**
   * Only a few keepers may be awaited, or none, so it asks them all before it counts on a silence.
   */
  private void callRoll() {
    List<PeerId> others =
        chain.committee().seatedPeers().stream().filter(it -> !it.equals(context.self())).toList();
    if (others.isEmpty() || others.stream().anyMatch(context.env().network()::isCrowded)) {
      heardMs = context.nowMs();
    } else if (context.nowMs() - Math.max(heardMs, calledMs) >= ROLL_CALL_MS) {
      calledMs = context.nowMs();
      SegmentMessage.Builder ask =
          SegmentMessage.newBuilder()
              .setJobId(chain.id().bytes())
              .setSegment(InputIndex.MAX_SEGMENTS)
              .setAsk(SegmentMessage.Ask.getDefaultInstance());
      others.forEach(it -> context.send(it, KeepersMessage.newBuilder().setSegment(ask)));
    }
  }

  boolean isOver() {
    return state instanceof Over;
  }

  /** Whether it is over because the keepers have all of the inputs. */
  boolean isComplete() {
    return isOver() && placedBytes == chain.job().inputBytes();
  }

  @Nullable String failure() {
    return state instanceof Failed(String reason) ? reason : null;
  }

  /** A segment that one keeper has counts half, so that a client soon sees this gateway work. */
  long placedBytes() {
    return state instanceof Placing(InputIndex index)
        ? placedBytes
            + window.entrySet().stream()
                .filter(it -> it.getValue().hasBeenPassedOn())
                .mapToLong(it -> index.bytesOf(it.getKey()) / 2)
                .sum()
        : placedBytes;
  }

  int segmentsHeld() {
    return window.size();
  }

  /** What the client should send next. */
  List<Payload> wanted() {
    Stream<Payload> wanted =
        state instanceof Indexing indexing
            ? indexing.awaited().stream()
            : window.values().stream().flatMap(SegmentUpload::fromClient);
    return wanted
        .filter(one -> !context.payloads().isHere(one))
        .distinct()
        .limit(MAX_WANTED)
        .toList();
  }

  void receive(PeerId from, SegmentMessage message) {
    boolean isKeeper = chain.committee().seatOf(from) >= 0;
    if (message.hasHave() ? !neighbours.contains(from) : !isKeeper) {
      return;
    }
    if (isKeeper) {
      hear(from);
    }
    if (message.hasHave()) {
      silent.remove(from);
      if (isKeeper) {
        ranks.put(from, message.getHave().getRank());
      }
    } else if (message.getAnswer() == SegmentMessage.Answer.REFUSED) {
      refusers.add(from);
    }
    SegmentUpload segment = window.get(message.getSegment());
    if (segment != null) {
      segment.receive(from, message);
    }
    advance();
  }

  /** Call it when chunks have come, and as time passes. */
  void advance() {
    if (state instanceof Indexing indexing && wanted().isEmpty()) {
      InputIndex index = indexing.index();
      if (index == null) {
        parseRoot();
      } else {
        state = new Placing(index);
        placedBytes = chain.job().inputBytes() - index.streamBytes();
      }
    }
    if (state instanceof Placing(InputIndex index)) {
      place(index);
    }
    if (!isOver()) {
      callRoll();
    }
    changed.run();
  }

  void close() {
    state = new Over();
    emptyWindow();
    holds.forEach(Payloads.Hold::release);
  }

  void fail(String reason) {
    state = new Failed(reason);
    changed.run();
  }

  /** Keeps these for as long as the gateway knows the upload. */
  void hold(List<Payload> payloads) {
    holds.add(context.payloads().holdFiles(chain.id(), payloads));
  }

  boolean isAble(PeerId keeper) {
    return !refusers.contains(keeper) && context.members().isAlive(keeper);
  }

  private void parseRoot() {
    state = new Parsing();
    InputTree tree = chain.job().body().getInputTree();
    InputPages.read(
        context.payloads(),
        tree.getRoot(),
        root -> new InputIndex(tree, root),
        index -> {
          if (state instanceof Parsing) {
            state = new Indexing(index.pages(), index);
            hold(index.pages());
            advance();
          }
        },
        this::fail);
  }

  private void place(InputIndex index) {
    for (int segment : List.copyOf(window.keySet())) {
      if (requireNonNull(window.get(segment)).advance()) {
        requireNonNull(window.remove(segment)).close();
        placedBytes += index.bytesOf(segment);
      }
    }
    while (nextSegment < index.segments()
        && (window.isEmpty() || (window.size() < WINDOW_SEGMENTS && hasRoom.getAsBoolean()))) {
      window.put(nextSegment, new SegmentUpload(this, index, nextSegment));
      nextSegment++;
    }
    if (window.isEmpty() || isPointless()) {
      state = new Over();
      emptyWindow();
    }
  }

  /** The job has moved on or has all that it needs, or too few keepers will take it. */
  private boolean isPointless() {
    FaultTolerance shape = chain.committee().shape();
    return ranks.values().stream().filter(rank -> rank > 1).count() > shape.lying()
        || ranks.values().stream().filter(rank -> rank > 0).count() >= shape.quorum()
        || chain.committee().seatedPeers().stream().filter(this::isAble).count() < shape.quorum();
  }

  private void emptyWindow() {
    window.values().forEach(SegmentUpload::close);
    window.clear();
  }
}
