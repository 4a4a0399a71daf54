package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.cores.InputFetcher;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.kernel.Clock;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.inputs.BlockTree;
import quarry.wire.InputRange;
import quarry.wire.KeepersMessage;
import quarry.wire.Payload;
import quarry.wire.RangeMessage;

/**
 * Asks for and serves short ranges of chunks, each with its proof. A host serves what it has
 * fetched to its checkers. It only saves bytes: whenever it fails, the whole chunk is fetched.
 */
public final class InputRanges {
  /** What the messages for one range take, besides its bytes. */
  public static final long OVERHEAD_BYTES = 1000;

  private static final long PATIENCE_MS = 1_500;
  private static final long DOUBT_MS = 30_000;

  /** More than the keepers that lack any one chunk, with a liar and some that are not keepers. */
  private static final int MAX_ASKED = 8;

  /** Short reads that follow each other fetch so many times as much each time. */
  private static final int READ_AHEAD_FACTOR = 2;

  private static final int MAX_READ_AHEAD_BYTES = 32 << 10;

  private static final int MAX_SILENCES = 2;
  private static final int MAX_TREES = 256;
  private static final int MAX_REMEMBERED = 1024;

  /** Each answer may take a millisecond of hashing. These are in each second. */
  private static final int MAX_SERVED_PER_OWNER = 50;

  private static final int MAX_SERVED = 400;

  /** A range that the readers have not given, as another way of getting it sees it. */
  public interface Wanted {
    InputRange range();

    int aheadBytes();

    /** Says whether the answer is true. That ends the fetch. */
    boolean take(RangeMessage answer);

    /** Hands the fetch back, to end with these keepers. The listener hears whether one gave it. */
    void ask(List<PeerId> keepers, Consumer<Boolean> listener);
  }

  /** Another way of getting a range. */
  public interface Onward {
    Payloads.Hold fetch(Wanted wanted);
  }

  /**
   * Whom to ask, in this order.
   *
   * @param readers peers that have just read the range
   * @param row of depots that is asked, or negative for none. Those ask only earlier rows.
   */
  public record Sources(
      List<PeerId> readers, List<PeerId> keepers, @Nullable Onward onward, int row) {}

  /**
   * What a chunk's ranges have wasted, in messages and in blocks that came before. Once that is its
   * size, the chunk is fetched, and so stays on the disk. One pass over it never comes to that.
   */
  private static final class Rent {
    private final BitSet blocks = new BitSet();
    private long wastedBytes;

    boolean paysFor(InputRange range, long overheadBytes) {
      int from = range.getOffset() / BlockTree.BLOCK_BYTES;
      int to = Math.ceilDiv(range.getOffset() + range.getSize(), BlockTree.BLOCK_BYTES);
      wastedBytes +=
          overheadBytes + (long) BlockTree.BLOCK_BYTES * blocks.get(from, to).cardinality();
      blocks.set(from, to);
      return wastedBytes > range.getChunk().getSize();
    }
  }

  private final KeeperContext keeperContext;
  private final Lru<Payload, BlockTree> trees = new Lru<>(MAX_TREES);
  private final RangeCache cache = new RangeCache();
  private final Map<Long, Request> requests = new LinkedHashMap<>();

  /** By job. The next read is likely in the same segment. */
  private final Lru<Hash, PeerId> lastSource = new Lru<>(MAX_REMEMBERED);

  /** Those that have lately been silent or lied are asked last. */
  private final Lru<PeerId, Long> doubtedUntilMs = new Lru<>(MAX_REMEMBERED);

  private final Lru<Payload, Rent> rents = new Lru<>(MAX_REMEMBERED);
  private final Map<OwnerId, Integer> servedByOwner = new HashMap<>();
  private int served;
  private long servedSecond;
  private long calls;

  InputRanges(KeeperContext keeperContext) {
    this.keeperContext = keeperContext;
  }

  /**
   * The callback gets the bytes, or none. It runs once, later, unless the hold is released.
   *
   * @param overheadBytes what asking counts for, against the cost of the whole chunk
   */
  public Payloads.Hold fetch(
      Hash job, InputRange range, Sources sources, long overheadBytes, Consumer<ByteString> done) {
    Request request = new Request(job, range, sources, overheadBytes, done);
    // The cores of one peer mostly read side by side. But one that asks a later row may be waiting
    // for this very request, since this peer is a depot too.
    requests.values().stream()
        .filter(other -> other.row <= sources.row && other.willBring(range))
        .findFirst()
        .ifPresentOrElse(other -> other.followers.add(request), request::start);
    return request;
  }

  public void receive(Identity from, RangeMessage message) {
    if (message.hasWanted()) {
      serve(from, message);
      return;
    }
    Request request = requests.get(message.getCall());
    if (request != null && from.peer().equals(request.asked)) {
      request.answered(from.peer(), message);
    }
  }

  private void serve(Identity asker, RangeMessage ask) {
    Malformed.unless(BlockTree.isSound(ask.getWanted()), "no such range");
    serve(
        asker,
        ask.getWanted(),
        ask.getAhead(),
        answer ->
            keeperContext.send(
                asker.peer(), KeepersMessage.newBuilder().setRange(answer.setCall(ask.getCall()))));
  }

  public static boolean isServable(InputRange range) {
    return BlockTree.isSound(range) && range.getSize() <= InputFetcher.MAX_RANGE_BYTES;
  }

  public boolean has(InputRange range) {
    return cache.covering(range) != null || keeperContext.payloads().isHere(range.getChunk());
  }

  /**
   * The range must be sound. The answer has no data if it is not here, or the ration is used up.
   */
  public void serve(
      Identity asker, InputRange range, int aheadBytes, Consumer<RangeMessage.Builder> done) {
    Consumer<RangeCache.@Nullable Piece> reply =
        piece -> {
          RangeMessage.Builder answer = RangeMessage.newBuilder();
          if (piece != null) {
            int ahead = Math.clamp(aheadBytes, 0, MAX_READ_AHEAD_BYTES);
            int size = range.getSize() + ahead - ahead % BlockTree.BLOCK_BYTES;
            InputRange given = withSize(range, Math.min(size, piece.end() - range.getOffset()));
            answer.setData(piece.bytesOf(given)).setProof(piece.tree().proof(given));
          }
          done.accept(answer);
        };
    RangeCache.Piece cached = cache.covering(range);
    if ((cached == null && !keeperContext.payloads().isHere(range.getChunk()))
        || range.getSize() > InputFetcher.MAX_RANGE_BYTES
        || !affords(asker.owner())) {
      reply.accept(null);
    } else if (cached != null) {
      reply.accept(cached);
    } else {
      keeperContext.env().monitor().count("keepers_ranges_read", 1);
      keeperContext
          .payloads()
          .read(range.getChunk(), chunk -> reply.accept(whole(range.getChunk(), chunk)));
    }
  }

  private RangeCache.@Nullable Piece whole(Payload chunk, @Nullable ByteString bytes) {
    return bytes == null || bytes.size() != chunk.getSize()
        ? null
        : new RangeCache.Piece(
            InputRange.newBuilder().setChunk(chunk).setSize(bytes.size()).build(),
            bytes,
            trees.computeIfAbsent(
                chunk, _ -> keeperContext.env().heap().shared(new BlockTree(bytes))));
  }

  private static InputRange withSize(InputRange range, int size) {
    return range.toBuilder().setSize(size).build();
  }

  /** Counts one answer against the ration. */
  public boolean affords(OwnerId owner) {
    if (servedSecond != keeperContext.nowMs() / 1000) {
      servedSecond = keeperContext.nowMs() / 1000;
      served = 0;
      servedByOwner.clear();
    }
    return servedByOwner.merge(owner, 1, Integer::sum) <= MAX_SERVED_PER_OWNER
        && served++ < MAX_SERVED;
  }

  private final class Request implements Payloads.Hold, Wanted {
    private final long call = ++calls;
    private final Hash job;
    private final InputRange range;
    private final List<PeerId> readers;
    private final List<PeerId> keepers;
    private final int row;
    private final long overheadBytes;
    private final List<Request> followers = new ArrayList<>(0);
    private final Consumer<ByteString> done;
    private Clock.Timer timer = () -> {};
    private @Nullable PeerId asked;
    private Iterator<PeerId> sources = Collections.emptyIterator();
    private @Nullable Onward onward;
    private Payloads.@Nullable Hold elsewhere;
    private Consumer<Boolean> listener = _ -> {};
    private int ahead;
    private int silences;

    Request(
        Hash job,
        InputRange range,
        Sources sources,
        long overheadBytes,
        Consumer<ByteString> done) {
      this.job = job;
      this.range = range;
      readers = sources.readers;
      keepers = sources.keepers;
      onward = sources.onward;
      row = sources.row;
      this.overheadBytes = overheadBytes;
      this.done = done;
      requests.put(call, this);
    }

    boolean willBring(InputRange other) {
      return (asked != null || elsewhere != null)
          && other.getChunk().equals(range.getChunk())
          && other.getOffset() >= range.getOffset()
          && other.getOffset() + other.getSize() <= range.getOffset() + range.getSize() + ahead;
    }

    void start() {
      RangeCache.Piece cached = cache.covering(range);
      if (cached != null) {
        timer = keeperContext.env().clock().after(0, () -> end(cached.bytesOf(range)));
        return;
      }
      int fetchedBytes =
          Math.min(READ_AHEAD_FACTOR * cache.sizeBefore(range), MAX_READ_AHEAD_BYTES);
      ahead = Math.max(0, fetchedBytes - range.getSize());
      if (rents.computeIfAbsent(range.getChunk(), _ -> new Rent()).paysFor(range, overheadBytes)) {
        onward = null;
        askInTurn(Stream.empty());
      } else {
        askInTurn(Stream.concat(readers.stream(), keepers.stream()));
      }
    }

    @Override
    public InputRange range() {
      return range;
    }

    @Override
    public int aheadBytes() {
      return ahead;
    }

    @Override
    public void ask(List<PeerId> keepers, Consumer<Boolean> listener) {
      this.listener = listener;
      stopElsewhere();
      silences = 0;
      askInTurn(keepers.stream());
    }

    private void stopElsewhere() {
      if (elsewhere != null) {
        elsewhere.release();
        elsewhere = null;
      }
    }

    private void askInTurn(Stream<PeerId> peers) {
      PeerId last = lastSource.get(job);
      sources =
          peers
              .distinct()
              .filter(peer -> !peer.equals(keeperContext.self()))
              .sorted(
                  Comparator.<PeerId, Boolean>comparing(peer ->
                          keeperContext.nowMs() < doubtedUntilMs.getOrDefault(peer, Long.MIN_VALUE))
                      .thenComparing(peer -> !readers.contains(peer))
                      .thenComparing(peer -> !peer.equals(last)))
              .limit(MAX_ASKED)
              .toList()
              .iterator();
      askNext();
    }

    @Override
    public void release() {
      timer.cancel();
      stopElsewhere();
      if (requests.remove(call, this)) {
        followers.stream().filter(it -> requests.containsKey(it.call)).forEach(Request::start);
      }
    }

    void askNext() {
      timer.cancel();
      asked = sources.hasNext() && silences < MAX_SILENCES ? sources.next() : null;
      PeerId source = asked;
      if (source == null && onward != null) {
        elsewhere = onward.fetch(this);
        onward = null;
        return;
      } else if (source == null) {
        timer = keeperContext.env().clock().after(0, () -> end(ByteString.EMPTY));
        return;
      }
      InputRange wanted =
          readers.contains(source) ? range : range.toBuilder().clearBlockRoot().build();
      var ask = RangeMessage.newBuilder().setCall(call).setWanted(wanted).setAhead(ahead);
      keeperContext.send(source, KeepersMessage.newBuilder().setRange(ask));
      timer = keeperContext.env().clock().after(PATIENCE_MS, () -> passOver(source));
    }

    void answered(PeerId source, RangeMessage answer) {
      if (answer.getData().isEmpty()) {
        askNext();
      } else if (!take(answer, readers.contains(source) ? null : source)) {
        passOver(source);
      }
    }

    @Override
    public boolean take(RangeMessage answer) {
      return take(answer, null);
    }

    private boolean take(RangeMessage answer, @Nullable PeerId keeper) {
      ByteString data = answer.getData();
      InputRange given =
          withSize(range, Math.clamp(data.size(), range.getSize(), range.getSize() + ahead));
      BlockTree tree =
          BlockTree.isSound(given) ? BlockTree.above(given, data, answer.getProof()) : null;
      if (tree == null) {
        keeperContext.env().monitor().count("keepers_false_ranges", 1);
        return false;
      } else if (keeper != null) {
        lastSource.put(job, keeper);
      }
      cache.add(new RangeCache.Piece(given, data, keeperContext.env().heap().shared(tree)));
      keeperContext.env().monitor().count(InputFetcher.RANGE_BYTES, answer.getSerializedSize());
      end(data.substring(0, range.getSize()));
      return true;
    }

    private void passOver(PeerId source) {
      doubtedUntilMs.put(source, keeperContext.nowMs() + DOUBT_MS);
      silences++;
      askNext();
    }

    private void end(ByteString bytes) {
      release();
      listener.accept(!bytes.isEmpty());
      done.accept(bytes);
    }
  }
}
