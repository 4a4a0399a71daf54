package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Blobs;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.payloads.Payloads;
import quarry.core.payloads.Pins;
import quarry.model.Hash;
import quarry.model.inputs.InputIndex;
import quarry.wire.InputTree;
import quarry.wire.Payload;

/**
 * Fetches and pins segments of one job's inputs, a few at a time, and before them its whole index.
 * It does not know why they are wanted.
 */
final class InputShare {
  private static final int SEGMENTS_AT_ONCE = 3;

  /** A demand goes on past a segment that nobody serves, but not through a whole job of them. */
  private static final int MAX_FAILURES = SEGMENTS_AT_ONCE;

  /** A fetch that has gained no chunk in this time also asks the upload's gateway. */
  private static final long STALL_MS = 1_000;

  /** Says which segments are wanted, once it is known how many there are. */
  interface Selection {
    Selection ALL = (_, _) -> true;

    boolean has(int segments, int segment);
  }

  private static final class Demand {
    final Selection selection;
    final List<PeerId> indexSources;
    final Sources sources;
    final Consumer<Blobs.Result> done;
    @Nullable BitSet pending;
    int failures;
    Blobs.Result result = Blobs.Result.STORED;

    Demand(
        Selection selection,
        List<PeerId> indexSources,
        Sources sources,
        Consumer<Blobs.Result> done) {
      this.selection = selection;
      this.indexSources = indexSources;
      this.sources = sources;
      this.done = done;
    }
  }

  /** Whom to ask for a segment, the likeliest first. */
  interface Sources {
    List<PeerId> of(int segments, int segment);
  }

  final Job job;
  private final KeeperContext keeperContext;
  private final Pins pins;
  private final List<Demand> demands = new ArrayList<>();
  private final Map<Payloads.Hold, List<Payload>> fetches = new LinkedHashMap<>();

  /** Invariant: these segments are pinned and whole, and so is the index if there is one. */
  private final BitSet kept = new BitSet();

  private final BitSet coming = new BitSet();

  /** First sources of fetches that have stalled, which are not relied on alone again. */
  private final Set<PeerId> stalled = new HashSet<>();

  private List<PeerId> fallback = List.of();
  private @Nullable InputIndex index;
  private boolean isIndexComing;
  private boolean closed;

  InputShare(KeeperContext keeperContext, Pins pins, Job job) {
    this.keeperContext = keeperContext;
    this.pins = pins;
    this.job = job;
  }

  /** The callback runs once, later, unless the share is closed. */
  void demand(
      Selection selection,
      List<PeerId> indexSources,
      Sources sources,
      Consumer<Blobs.Result> done) {
    demands.add(new Demand(selection, indexSources, sources, done));
    keeperContext.env().clock().after(0, this::advance);
  }

  /** The gateway has a segment until enough keepers do, so it can replace one that withholds. */
  void fallBackOn(PeerId gateway) {
    fallback = List.of(gateway);
  }

  /** For a segment that is on its way from a gateway which the client has left. */
  void addSources(int segment, List<PeerId> sources) {
    InputIndex known = index;
    if (known != null && coming.get(segment)) {
      parse(
          known.pageOf(segment),
          page -> known.chunksIn(segment, page),
          _ -> {},
          chunks -> keeperContext.payloads().addSources(chunks, sources));
    } else if (known == null) {
      List.copyOf(fetches.values())
          .forEach(some -> keeperContext.payloads().addSources(some, sources));
    }
  }

  boolean isIdle() {
    return demands.isEmpty();
  }

  boolean has(Selection selection) {
    return index != null && missing(index, selection).isEmpty();
  }

  long keptBytes() {
    return index == null ? 0 : kept.stream().mapToLong(index::bytesOf).sum();
  }

  /** With what has come of the segments that are on their way. */
  long arrivedBytes() {
    return keptBytes()
        + fetches.values().stream()
            .flatMap(List::stream)
            .filter(keeperContext.payloads()::isHere)
            .mapToLong(Payload::getSize)
            .sum();
  }

  /** A pinned payload is gone. Whatever is demanded from now on is looked over again. */
  void doubt() {
    kept.clear();
    index = null;
    demands.forEach(demand -> demand.pending = null);
  }

  void close() {
    closed = true;
    demands.clear();
    List.copyOf(fetches.keySet()).forEach(Payloads.Hold::release);
    pins.release(job.id());
  }

  private void advance() {
    InputIndex known = index;
    if (known == null) {
      if (!demands.isEmpty() && !isIndexComing) {
        fetchIndex(demands.getLast().indexSources);
      }
      return;
    }
    for (Demand demand : List.copyOf(demands)) {
      BitSet pending = demand.pending == null ? missing(known, demand.selection) : demand.pending;
      demand.pending = pending;
      for (int next = pending.nextSetBit(0);
          next >= 0 && !closed && coming.cardinality() < SEGMENTS_AT_ONCE;
          next = pending.nextSetBit(next + 1)) {
        if (!coming.get(next)) {
          fetchSegment(known, next, demand.sources.of(known.segments(), next));
        }
      }
      if (pending.isEmpty()) {
        end(demand, demand.result);
      }
    }
  }

  private BitSet missing(InputIndex known, Selection selection) {
    BitSet missing = new BitSet();
    for (int segment = 0; segment < known.segments(); segment++) {
      missing.set(segment, !kept.get(segment) && selection.has(known.segments(), segment));
    }
    return missing;
  }

  private void end(Demand demand, Blobs.Result result) {
    if (demands.remove(demand)) {
      demand.done.accept(result);
    }
  }

  private void fetchIndex(List<PeerId> sources) {
    isIndexComing = true;
    InputTree tree = job.body().getInputTree();
    Consumer<Blobs.Result> failed =
        result -> {
          isIndexComing = false;
          List.copyOf(demands).forEach(demand -> end(demand, result));
        };
    Consumer<InputIndex> fetchPages =
        parsed -> store(parsed.pages(), sources, failed, () -> indexArrived(parsed));
    store(
        List.of(tree.getRoot()),
        sources,
        failed,
        () -> parse(tree.getRoot(), root -> new InputIndex(tree, root), failed, fetchPages));
  }

  private void indexArrived(InputIndex parsed) {
    isIndexComing = false;
    index = parsed;
    advance();
  }

  private void fetchSegment(InputIndex known, int segment, List<PeerId> sources) {
    coming.set(segment);
    Consumer<Blobs.Result> ended = result -> segmentEnded(segment, result);
    parse(
        known.pageOf(segment),
        page -> known.chunksIn(segment, page),
        ended,
        chunks -> store(chunks, sources, ended, () -> ended.accept(Blobs.Result.STORED)));
  }

  private void segmentEnded(int segment, Blobs.Result result) {
    coming.clear(segment);
    kept.set(segment, result == Blobs.Result.STORED);
    for (Demand demand : demands) {
      BitSet pending = demand.pending;
      if (pending != null && pending.get(segment)) {
        pending.clear(segment);
        if (result != Blobs.Result.STORED) {
          demand.result = result;
          if (++demand.failures == MAX_FAILURES) {
            pending.clear();
          }
        }
      }
    }
    advance();
  }

  private <T> void parse(
      Payload page,
      Function<ByteString, T> parser,
      Consumer<Blobs.Result> failed,
      Consumer<T> then) {
    InputPages.read(
        keeperContext.payloads(),
        page,
        parser,
        parsed -> {
          if (!closed) {
            then.accept(parsed);
          }
        },
        _ -> failed.accept(Blobs.Result.UNAVAILABLE));
  }

  private void store(
      List<Payload> payloads, List<PeerId> sources, Consumer<Blobs.Result> failed, Runnable then) {
    // A cached copy may have rotted. If a new one is lost too, the disk does not keep what it
    // takes.
    Runnable giveUp = () -> failed.accept(Blobs.Result.DISK_FULL);
    store(payloads, sources, failed, then, () -> store(payloads, sources, failed, then, giveUp));
  }

  private void store(
      List<Payload> payloads,
      List<PeerId> sources,
      Consumer<Blobs.Result> failed,
      Runnable then,
      Runnable onDamage) {
    Consumer<Boolean> pinned =
        isPinned -> {
          if (!isPinned && !closed && keeperContext.payloads().missingBytes(payloads) > 0) {
            onDamage.run();
          } else if (!isPinned) {
            failed.accept(Blobs.Result.DISK_FULL);
          } else if (!closed) {
            then.run();
          }
        };
    Payloads.Hold[] hold = new Payloads.Hold[1];
    Consumer<Payloads.Fetched> fetched =
        end -> {
          if (end.missing().isEmpty()) {
            pins.add(job.id(), payloads, pinned);
          } else {
            boolean isFull = keeperContext.payloads().lackedRoomFor(end.missing());
            failed.accept(isFull ? Blobs.Result.DISK_FULL : Blobs.Result.UNAVAILABLE);
          }
          fetches.remove(hold[0]);
          hold[0].release();
        };
    Hash crowd = keeperContext.crowdForCopies(job.id());
    hold[0] = keeperContext.payloads().fetchFiles(job.id(), crowd, payloads, sources, fetched);
    fetches.put(hold[0], payloads);
    if (!sources.isEmpty()) {
      watch(hold[0], sources.getFirst(), -1);
    }
  }

  private void watch(Payloads.Hold fetch, PeerId source, long hereBefore) {
    List<Payload> payloads = fetches.get(fetch);
    if (payloads == null || closed) {
      return;
    }
    long here = payloads.stream().filter(keeperContext.payloads()::isHere).count();
    if (here == hereBefore) {
      stalled.add(source);
    }
    if (stalled.contains(source)) {
      keeperContext.payloads().addSources(payloads, fallback);
    }
    keeperContext.env().clock().after(STALL_MS, () -> watch(fetch, source, here));
  }
}
