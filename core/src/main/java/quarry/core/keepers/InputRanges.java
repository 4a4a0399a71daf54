package quarry.core.keepers;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.cores.InputFetcher;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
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
 * Asks for and serves short ranges of chunks, each with its proof. It only saves bytes: whenever it
 * fails, the whole chunk is fetched.
 */
final class InputRanges {
  private static final long PATIENCE_MS = 1_500;
  private static final long DOUBT_MS = 30_000;

  /** More than the keepers that lack any one chunk, with a liar and some that are not keepers. */
  private static final int MAX_ASKED = 8;

  private static final int MAX_SILENCES = 2;
  private static final long OVERHEAD_BYTES = 1000;
  private static final int MAX_TREES = 256;
  private static final int MAX_REMEMBERED = 1024;

  /** Each answer may take a millisecond of hashing. These are in each second. */
  private static final int MAX_SERVED_PER_OWNER = 50;

  private static final int MAX_SERVED = 400;

  /**
   * What a chunk's ranges have wasted, in messages and in blocks that came before. Once that is its
   * size, the chunk is fetched, and so stays on the disk. One pass over it never comes to that.
   */
  private static final class Rent {
    private final BitSet blocks = new BitSet();
    private long wastedBytes;

    boolean paysFor(InputRange range) {
      int from = range.getOffset() / BlockTree.BLOCK_BYTES;
      int to = Math.ceilDiv(range.getOffset() + range.getSize(), BlockTree.BLOCK_BYTES);
      wastedBytes +=
          OVERHEAD_BYTES + (long) BlockTree.BLOCK_BYTES * blocks.get(from, to).cardinality();
      blocks.set(from, to);
      return wastedBytes > range.getChunk().getSize();
    }
  }

  private final KeeperContext keeperContext;
  private final Lru<Payload, BlockTree> trees = new Lru<>(MAX_TREES);
  private final Map<Long, Request> requests = new HashMap<>();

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

  /** The callback gets the bytes, or none. It runs once, later, unless the hold is released. */
  Payloads.Hold fetch(Hash job, InputRange range, List<PeerId> sources, Consumer<ByteString> done) {
    boolean isPaidFor = rents.computeIfAbsent(range.getChunk(), _ -> new Rent()).paysFor(range);
    PeerId last = lastSource.get(job);
    Iterator<PeerId> inOrder =
        sources.stream()
            .filter(peer -> !peer.equals(keeperContext.self()))
            .sorted(
                Comparator.<PeerId, Boolean>comparing(peer ->
                        keeperContext.nowMs() < doubtedUntilMs.getOrDefault(peer, Long.MIN_VALUE))
                    .thenComparing(peer -> !peer.equals(last)))
            .limit(isPaidFor ? 0 : MAX_ASKED)
            .toList()
            .iterator();
    Request request = new Request(job, range, inOrder, done);
    request.askNext();
    return request;
  }

  void receive(Identity from, RangeMessage message) {
    if (message.hasWanted()) {
      serve(from, message.getCall(), message.getWanted());
      return;
    }
    Request request = requests.get(message.getCall());
    if (request != null && from.peer().equals(request.asked)) {
      request.answered(from.peer(), message);
    }
  }

  private void serve(Identity asker, long call, InputRange range) {
    Malformed.unless(BlockTree.isSound(range), "no such range");
    RangeMessage.Builder answer = RangeMessage.newBuilder().setCall(call);
    Consumer<@Nullable ByteString> reply =
        chunk -> {
          if (chunk != null && chunk.size() == range.getChunk().getSize()) {
            answer
                .setData(chunk.substring(range.getOffset(), range.getOffset() + range.getSize()))
                .setProof(
                    trees
                        .computeIfAbsent(range.getChunk(), _ -> new BlockTree(chunk))
                        .proof(range));
          }
          keeperContext.send(asker.peer(), KeepersMessage.newBuilder().setRange(answer));
        };
    if (keeperContext.payloads().isHere(range.getChunk())
        && range.getSize() <= InputFetcher.MAX_RANGE_BYTES
        && affords(asker.owner())) {
      keeperContext.payloads().read(range.getChunk(), reply);
    } else {
      reply.accept(null);
    }
  }

  private boolean affords(OwnerId owner) {
    if (servedSecond != keeperContext.nowMs() / 1000) {
      servedSecond = keeperContext.nowMs() / 1000;
      served = 0;
      servedByOwner.clear();
    }
    return servedByOwner.merge(owner, 1, Integer::sum) <= MAX_SERVED_PER_OWNER
        && served++ < MAX_SERVED;
  }

  private final class Request implements Payloads.Hold {
    private final long call = ++calls;
    private final Hash job;
    private final InputRange range;
    private final Iterator<PeerId> sources;
    private final Consumer<ByteString> done;
    private Clock.Timer timer = () -> {};
    private @Nullable PeerId asked;
    private int silences;

    Request(Hash job, InputRange range, Iterator<PeerId> sources, Consumer<ByteString> done) {
      this.job = job;
      this.range = range;
      this.sources = sources;
      this.done = done;
      requests.put(call, this);
    }

    @Override
    public void release() {
      timer.cancel();
      requests.remove(call);
    }

    void askNext() {
      timer.cancel();
      asked = sources.hasNext() && silences < MAX_SILENCES ? sources.next() : null;
      PeerId source = asked;
      if (source == null) {
        timer = keeperContext.env().clock().after(0, () -> end(ByteString.EMPTY));
        return;
      }
      RangeMessage.Builder ask =
          RangeMessage.newBuilder().setCall(call).setWanted(range.toBuilder().clearBlockRoot());
      keeperContext.send(source, KeepersMessage.newBuilder().setRange(ask));
      timer = keeperContext.env().clock().after(PATIENCE_MS, () -> passOver(source));
    }

    void answered(PeerId source, RangeMessage answer) {
      if (answer.getData().isEmpty()) {
        askNext();
      } else if (BlockTree.proves(range, answer.getData(), answer.getProof())) {
        lastSource.put(job, source);
        keeperContext.env().monitor().count(InputFetcher.RANGE_BYTES, answer.getSerializedSize());
        end(answer.getData());
      } else {
        keeperContext.env().monitor().count("keepers_false_ranges", 1);
        passOver(source);
      }
    }

    private void passOver(PeerId source) {
      doubtedUntilMs.put(source, keeperContext.nowMs() + DOUBT_MS);
      silences++;
      askNext();
    }

    private void end(ByteString bytes) {
      release();
      done.accept(bytes);
    }
  }
}
