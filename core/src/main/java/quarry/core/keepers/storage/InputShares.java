package quarry.core.keepers.storage;

import static java.util.Objects.requireNonNull;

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
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Blobs;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Stripes;
import quarry.core.kernel.Repeater;
import quarry.core.payloads.Pins;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.model.inputs.InputIndex;
import quarry.wire.Busy;
import quarry.wire.InputTree;
import quarry.wire.KeepersMessage;
import quarry.wire.Payload;
import quarry.wire.SegmentMessage;

/**
 * This peer's shares of all jobs' inputs: how much room they get, how long each stays, and their
 * repair.
 *
 * <p>Invariant: a job's inputs are pinned only while its record needs them or an upload of it has
 * lately moved, so a broken upload leaves nothing but cache.
 */
public final class InputShares {
  /** Every holder of an ended job's record keeps inputs up to this size whole, for a replay. */
  public static final long MAX_ENDED_BYTES = 257L << 20;

  private static final long REVIEW_MS = 5_000;
  private static final long UPLOAD_LEASE_MS = 120_000;

  /** An heir is a better repair, and has usually come by then. */
  private static final long AWAY_MS = 30_000;

  /** A short job is over by then, and a long one has begun to read. */
  private static final long COPY_ALL_MS = 15_000;

  /**
   * Copies beyond the shares take only so small a part of the room and traffic that new jobs need.
   */
  private static final int SPARE_PER_COPIED = 4;

  private static final int MAX_REPAIR_DOUBLINGS = 6;
  private static final int MAX_OFFERED_SOURCES = 16;

  /** A share comes in once, goes out once to other keepers, and about once to the job's steps. */
  private static final int TRAFFIC_PER_BYTE = 3;

  /** Each job that repeats a chunk lists it again, which takes memory. */
  private static final int BYTES_PER_LISTED = 16;

  private static final class Kept {
    final InputShare share;

    /** The room that the share has been promised. */
    final long bytes;

    /** The segments of offers that are yet to be answered, and whom to answer. */
    final Map<Integer, Set<PeerId>> offers = new HashMap<>();

    final Map<Integer, Long> awaySinceMs = new HashMap<>();

    /** Ended jobs of the same researcher with the same inputs, which count on this copy. */
    final SequencedSet<Hash> twins = new LinkedHashSet<>();

    /** A closed share calls nobody back, and a twin may be among those who wait for it. */
    final List<Consumer<Blobs.Result>> waitingEnds = new ArrayList<>(0);

    int seatedReviews;
    long leasedUntilMs = Long.MIN_VALUE;
    long repairAtMs = Long.MIN_VALUE;
    int failedRepairs;
    InputShare.@Nullable Selection dueAfterEnd;
    private long countedBytes;

    Kept(InputShare share, long bytes) {
      this.share = share;
      this.bytes = bytes;
    }

    /** What has been stored since the last call. */
    long countNewBytes() {
      long before = countedBytes;
      countedBytes = Math.max(before, share.keptBytes());
      return countedBytes - before;
    }

    long roomBytes() {
      return Math.max(bytes, share.keptBytes());
    }
  }

  private record Inputs(OwnerId owner, InputTree tree) {
    static Inputs of(Job job) {
      return new Inputs(job.owner(), job.body().getInputTree());
    }
  }

  public final UploadLoad uploadLoad;
  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final ValuePins valuePins;
  private final Pins pins;
  private final Map<Hash, Kept> jobs = new LinkedHashMap<>();
  private final Map<Hash, Kept> keptForTwins = new HashMap<>();
  private Predicate<Hash> isNeeded = _ -> true;
  private LongSupplier spareTrafficBytes = () -> Long.MAX_VALUE;
  private boolean affordsAll;
  private final Repeater reviews;

  public InputShares(KeeperContext keeperContext, RecordStore recordStore, ValuePins valuePins) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.valuePins = valuePins;
    uploadLoad = new UploadLoad(keeperContext.env().clock());
    reviews =
        new Repeater(
            keeperContext.env().clock(), () -> REVIEW_MS, () -> !jobs.isEmpty(), this::review);
    pins = keeperContext.payloads().pins("keeper_inputs_1");
    pins.onLoss(id -> Optional.ofNullable(jobs.get(id)).ifPresent(kept -> kept.share.doubt()));
  }

  /** After the store has loaded. The test says whether a job's record still needs its files. */
  public void start(Predicate<Hash> isNeeded) {
    this.isNeeded = isNeeded;
    keeperContext.env().monitor().watchInvariants(this::checkInvariants);
    Map<Inputs, Kept> ended = new HashMap<>();
    for (Entry entry :
        recordStore.entries().values().stream()
            .filter(it -> isNeeded.test(it.id))
            .sorted(Comparator.comparing(it -> !pins.has(it.id)))
            .toList()) {
      Chain chain = chainOf(entry);
      Kept twin =
          isKeptWhole(chain) && !pins.has(entry.id) ? ended.get(Inputs.of(chain.job())) : null;
      if (twin != null) {
        addTwin(twin, entry.id);
      } else if (chain.job().inputBytes() > 0) {
        repair(open(chain), chain);
        if (isKeptWhole(chain)) {
          ended.put(Inputs.of(chain.job()), open(chain));
        }
      }
    }
    releaseStrayPins();
  }

  public void readSpareTrafficFrom(LongSupplier bytes) {
    spareTrafficBytes = bytes;
  }

  /** Why a new job's share of that size does not fit here, or null. */
  @Nullable Busy hindrance(OwnerId researcher, long shareBytes) {
    if (shareBytes <= 0) {
      return null;
    }
    if (hindrance(shareBytes, roomBytesOf(_ -> true), roomBytesOf(researcher::equals)) == null) {
      return null;
    }
    return hindrance(shareBytes, storedBytesOf(_ -> true), storedBytesOf(researcher::equals));
  }

  private @Nullable Busy hindrance(long shareBytes, long allBytes, long ownBytes) {
    // A fifth stays for running jobs' data.
    long roomBytes = roomBesideResults() / 5 * 4;
    if (shareBytes > roomBytes - allBytes) {
      return Admission.busy(
          Busy.Cause.DISK_FULL,
          "too few keepers have room for their share of the job's inputs, %d MB each"
              .formatted(Math.ceilDiv(shareBytes, 1_000_000)));
    } else if (shareBytes <= PayloadHash.CHUNK_BYTES) {
      return null;
    } else if (ownBytes > roomBytes / 2
        || (ownBytes > roomBytes / 16 && shareBytes > roomBytes / 2 - ownBytes)) {
      return Admission.busy(
          Busy.Cause.DISK_FULL,
          "your other jobs' inputs fill your share of the disks" + Admission.HOW_TO_FREE);
    } else if (!affordsTraffic(allBytes + shareBytes)) {
      return Admission.busy(
          Busy.Cause.DISK_FULL, "the job's inputs would use up its keepers' traffic for today");
    }
    return null;
  }

  /**
   * How much less the inputs of these researchers' ended jobs take than their sizes add up to. It
   * reads all their pins.
   *
   * @param ofRecords leaves out what the records' loads do not count: equal inputs, and large ones
   */
  long repeatedBytes(Predicate<OwnerId> whose, boolean ofRecords) {
    Map<OwnerId, Set<Payload>> seen = new HashMap<>();
    Set<Inputs> counted = new HashSet<>();
    long bytes = 0;
    for (Kept kept : jobs.values()) {
      Job job = kept.share.job;
      if (whose.test(job.owner())
          && hasEnded(job.id())
          && (!ofRecords || (job.inputBytes() <= MAX_ENDED_BYTES && counted.add(Inputs.of(job))))) {
        Set<Payload> own = seen.computeIfAbsent(job.owner(), _ -> new HashSet<>());
        for (Payload chunk : pins.of(job.id())) {
          bytes += own.add(chunk) ? 0 : chunk.getSize();
        }
      }
    }
    return bytes - bytes / BYTES_PER_LISTED;
  }

  /** The sizes of the inputs that are kept of the researcher's ended jobs. */
  long endedBytes(OwnerId researcher) {
    return jobs.values().stream()
        .map(kept -> kept.share.job)
        .filter(job -> job.owner().equals(researcher) && hasEnded(job.id()))
        .mapToLong(Job::inputBytes)
        .sum();
  }

  /** Whether an upload leaves this peer half of its traffic. Its owner's may use most of it. */
  boolean affordsToPassOn(OwnerId researcher, long inputBytes) {
    boolean isOwn = researcher.equals(keeperContext.env().self().owner());
    return inputBytes
        <= Math.max(InputIndex.SEGMENT_BYTES, spareTrafficBytes.getAsLong() / 4 * (isOwn ? 3 : 1));
  }

  /** Whether this peer can take over a share of a saved job. */
  public boolean canInherit(Chain chain) {
    return jobs.containsKey(chain.id())
        || shareBytes(chain) <= spareTrafficBytes.getAsLong() / TRAFFIC_PER_BYTE;
  }

  /** Gets and pins the shares of those seats. The callback runs once, unless the job is dropped. */
  public void keep(Chain chain, BitSet seats, PeerId source, Consumer<Blobs.Result> done) {
    uploadLoad.codeArrived(chain.id());
    if (chain.job().inputBytes() == 0) {
      done.accept(Blobs.Result.STORED);
    } else if (chain.rank() == 1 && seats.equals(ownSeat(chain)) && !admits(chain)) {
      done.accept(Blobs.Result.DISK_FULL);
    } else {
      demand(open(chain), chain, sharesOf(chain, seats, new BitSet()), List.of(source), done);
    }
  }

  /** The same for a job that has ended. */
  public void keepEnded(Chain chain, List<PeerId> sources, Consumer<Blobs.Result> done) {
    if (!chain.hasEnded() || !hasEnded(chain.id()) || chain.job().inputBytes() == 0) {
      done.accept(Blobs.Result.STORED);
      return;
    }
    Kept kept = Optional.ofNullable(keptForTwins.get(chain.id())).orElseGet(() -> open(chain));
    if (lacksRoom(kept, chain)) {
      done.accept(Blobs.Result.DISK_FULL);
    } else {
      kept.waitingEnds.add(done);
      demand(
          kept,
          chain,
          dueAfterEnd(kept),
          sources,
          result -> {
            if (kept.waitingEnds.remove(done)) {
              done.accept(result);
            }
          });
    }
  }

  /** Whether some of the ended job's inputs that belong here have yet to come. */
  public boolean lacksEnded(Hash id) {
    Kept kept = keptForTwins.getOrDefault(id, jobs.get(id));
    return kept != null && !kept.share.has(dueAfterEnd(kept));
  }

  /**
   * Of large inputs, the job's last keepers keep their shares, and other holders all. So no more
   * holders lack a segment than keepers did.
   */
  private boolean isKeptWhole(Chain chain) {
    return chain.hasEnded()
        && (chain.job().inputBytes() <= MAX_ENDED_BYTES || ownSeat(chain).isEmpty());
  }

  private InputShare.Selection dueAfterEnd(Kept kept) {
    if (kept.dueAfterEnd == null) {
      Chain chain = chainOf(requireNonNull(recordStore.find(kept.share.job.id())));
      kept.dueAfterEnd =
          isKeptWhole(chain)
              ? InputShare.Selection.ALL
              : sharesOf(chain, ownSeat(chain), new BitSet());
    }
    return kept.dueAfterEnd;
  }

  /** Large inputs of an ended job get only the room and traffic that a new job's would. */
  private boolean lacksRoom(Kept kept, Chain chain) {
    long missingBytes = chain.job().inputBytes() - kept.share.keptBytes();
    return isKeptWhole(chain)
        && chain.job().inputBytes() > MAX_ENDED_BYTES
        && !pins.has(kept.share.job.id())
        && hindrance(missingBytes, storedBytesOf(_ -> true), 0) != null;
  }

  private boolean hasEnded(Hash id) {
    return recordStore.rank(id) == Chain.ENDED;
  }

  /** A sweep may fail thousands of times with one input, and one list of its chunks is enough. */
  private void mergeTwins() {
    Map<Inputs, Kept> firsts = new HashMap<>();
    for (Kept kept : List.copyOf(jobs.values())) {
      Job job = kept.share.job;
      Entry entry = recordStore.find(job.id());
      if (entry != null
          && entry.hasEnded()
          && entry.durable
          && entry.keepsBlobs
          && kept.share.isIdle()
          && kept.share.has(InputShare.Selection.ALL)
          && dueAfterEnd(kept).equals(InputShare.Selection.ALL)) {
        Kept first = firsts.putIfAbsent(Inputs.of(job), kept);
        if (first != null) {
          kept.twins.forEach(twin -> addTwin(first, twin));
          addTwin(first, job.id());
          jobs.remove(job.id());
          kept.share.close();
        }
      }
    }
  }

  private void addTwin(Kept kept, Hash twin) {
    kept.twins.add(twin);
    keptForTwins.put(twin, kept);
  }

  /** The latest twin takes the pins over, since it is likely to stay longest. */
  private void passToTwin(Kept kept) {
    Hash id = kept.twins.removeLast();
    keptForTwins.remove(id);
    Chain chain = chainOf(requireNonNull(recordStore.find(id)));
    Kept heir = open(chain);
    kept.twins.forEach(twin -> addTwin(heir, twin));
    pins.retain(id, pins.of(kept.share.job.id()));
    repair(heir, chain);
    for (Consumer<Blobs.Result> waiter : kept.waitingEnds) {
      keeperContext.env().clock().after(0, () -> waiter.accept(Blobs.Result.UNAVAILABLE));
    }
    kept.waitingEnds.clear();
  }

  private long storedBytesOf(Predicate<OwnerId> whose) {
    return roomBytesOf(whose) - repeatedBytes(whose, false);
  }

  /** About how much a newcomer to the job's committee has yet to copy. */
  public long missingBytes(Chain chain) {
    Kept kept = jobs.get(chain.id());
    return ownSeat(chain).isEmpty()
        ? chain.job().inputBytes() - (kept == null ? 0 : kept.share.arrivedBytes())
        : 0;
  }

  /** Lets the job's inputs go, unless its record or an upload needs them. */
  public void tidy(Hash id) {
    if (!isNeeded.test(id)) {
      Optional.ofNullable(keptForTwins.remove(id)).ifPresent(it -> it.twins.remove(id));
    }
    Kept kept = jobs.get(id);
    Entry entry = recordStore.find(id);
    boolean isPastUpload = entry != null && entry.rank > 1;
    if (kept != null
        && !isNeeded.test(id)
        && (isPastUpload || keeperContext.nowMs() >= kept.leasedUntilMs)) {
      jobs.remove(id);
      if (!kept.twins.isEmpty()) {
        passToTwin(kept);
      }
      kept.share.close();
    }
  }

  public void answerAsk(PeerId from, SegmentMessage ask) {
    List<Payload> chunks = ask.getAsk().getChunksList();
    Malformed.unless(chunks.size() <= InputIndex.MAX_SEGMENT_CHUNKS, "too many chunks");
    BitSet here = new BitSet();
    for (int i = 0; i < chunks.size(); i++) {
      here.set(i, keeperContext.payloads().isHere(chunks.get(i)));
    }
    Entry entry = recordStore.find(Hash.from(ask.getJobId()));
    SegmentMessage.Have.Builder have =
        SegmentMessage.Have.newBuilder()
            .setChunks(ByteString.copyFrom(here.toByteArray()))
            .setRank(entry != null && entry.durable ? entry.rank : 0);
    keeperContext.send(from, KeepersMessage.newBuilder().setSegment(ask.toBuilder().setHave(have)));
  }

  /** {@code maySave} says whether this peer's offer of a first seat in a job still stands. */
  public void takeOffer(PeerId gateway, SegmentMessage offer, Predicate<Chain> maySave) {
    int segment = offer.getSegment();
    Malformed.unless(
        segment >= 0
            && segment < InputIndex.MAX_SEGMENTS
            && offer.getOffer().getSourcesCount() <= MAX_OFFERED_SOURCES,
        "an offer of inputs is out of bounds");
    List<PeerId> sources = offer.getOffer().getSourcesList().stream().map(PeerId::from).toList();
    Chain chain = Chain.verify(offer.getOffer().getRecord(), keeperContext.signatures());
    if (chain.job().inputBytes() == 0 || !maySave.test(chain) || !admits(chain)) {
      answer(gateway, offer, SegmentMessage.Answer.REFUSED);
      return;
    }
    boolean isNew = !jobs.containsKey(chain.id());
    Kept kept = open(chain);
    if (isNew) {
      kept.leasedUntilMs = keeperContext.nowMs() + UPLOAD_LEASE_MS;
    }
    kept.share.fallBackOn(gateway);
    if (jobs.values().stream().anyMatch(other -> !other.offers.isEmpty())) {
      uploadLoad.renew(chain.id().a(), chain.job().owner(), chain.job().owner(), kept.bytes);
    }
    Set<PeerId> offerers = kept.offers.computeIfAbsent(segment, _ -> new LinkedHashSet<>());
    if (offerers.size() == MAX_OFFERED_SOURCES) {
      return;
    } else if (offerers.add(gateway) && offerers.size() == 1) {
      SegmentMessage named = offer.toBuilder().clearOffer().build();
      InputShare.Selection own = sharesOf(chain, ownSeat(chain), new BitSet());
      kept.share.demand(
          (segments, one) -> one == segment && own.has(segments, one),
          keeperContext.sources(gateway, sources),
          (_, _) -> sources,
          result -> offerEnded(kept, named, result));
    } else {
      kept.share.addSources(segment, sources);
    }
  }

  /** Empty if this peer has none. */
  public BitSet ownSeat(Chain chain) {
    BitSet seats = new BitSet();
    int seat = chain.committee().seatOf(keeperContext.self());
    if (seat >= 0) {
      seats.set(seat);
    }
    return seats;
  }

  private void checkInvariants() {
    for (Kept kept : jobs.values()) {
      if (kept.share.keptBytes() > 0 && !pins.has(kept.share.job.id())) {
        throw new IllegalStateException("segments count as kept, and are not pinned");
      }
    }
  }

  private boolean admits(Chain chain) {
    return jobs.containsKey(chain.id())
        || hindrance(chain.job().owner(), shareBytes(chain)) == null;
  }

  private void offerEnded(Kept kept, SegmentMessage offer, Blobs.Result result) {
    if (result == Blobs.Result.STORED) {
      kept.leasedUntilMs = keeperContext.nowMs() + UPLOAD_LEASE_MS;
      uploadLoad.arrived(kept.countNewBytes());
    }
    SegmentMessage.Answer answer =
        switch (result) {
          case STORED -> SegmentMessage.Answer.KEPT;
          case UNAVAILABLE -> SegmentMessage.Answer.UNAVAILABLE;
          case DISK_FULL -> SegmentMessage.Answer.REFUSED;
        };
    // One that the client has left may still be offering too.
    requireNonNull(kept.offers.remove(offer.getSegment()))
        .forEach(gateway -> answer(gateway, offer, answer));
  }

  private void answer(PeerId gateway, SegmentMessage offer, SegmentMessage.Answer answer) {
    keeperContext.send(
        gateway, KeepersMessage.newBuilder().setSegment(offer.toBuilder().setAnswer(answer)));
  }

  private boolean affordsTraffic(long keptBytes) {
    return keptBytes <= spareTrafficBytes.getAsLong() / 2 / TRAFFIC_PER_BYTE;
  }

  private long roomBytesOf(Predicate<OwnerId> whose) {
    return jobs.values().stream()
        .filter(kept -> whose.test(kept.share.job.owner()))
        .mapToLong(Kept::roomBytes)
        .sum();
  }

  private static long shareBytes(Chain chain) {
    return Stripes.shareBytes(chain.committee().shape(), chain.job().inputBytes());
  }

  private static InputShare.Selection sharesOf(Chain chain, BitSet seats, BitSet away) {
    FaultTolerance shape = chain.committee().shape();
    return (segments, segment) -> Stripes.holders(shape, segments, segment, away).intersects(seats);
  }

  private Kept open(Chain chain) {
    Kept kept =
        jobs.computeIfAbsent(
            chain.id(),
            _ ->
                new Kept(
                    new InputShare(keeperContext, pins, chain.job()),
                    chain.hasEnded() ? 0 : shareBytes(chain)));
    reviews.keepGoing();
    return kept;
  }

  /** Asks a segment's holders first, then {@code others}, and then the other keepers. */
  private void demand(
      Kept kept,
      Chain chain,
      InputShare.Selection selection,
      List<PeerId> others,
      Consumer<Blobs.Result> done) {
    List<PeerId> keepers = chain.committee().peers();
    List<PeerId> anyone = Stream.concat(others.stream(), keepers.stream()).distinct().toList();
    InputShare.Sources sources =
        (segments, segment) -> {
          List<PeerId> holders = new ArrayList<>();
          Stripes.holders(chain.committee().shape(), segments, segment).stream()
              .filter(seat -> seat < keepers.size())
              .forEach(seat -> holders.add(keepers.get(seat)));
          Collections.shuffle(holders, keeperContext.env().random());
          // A gateway offers no lone segment, and has it itself.
          holders.addAll(segments == 1 ? 0 : holders.size(), anyone);
          return holders.stream().distinct().toList();
        };
    kept.share.demand(selection, anyone, sources, done);
  }

  private void review() {
    List.copyOf(jobs.keySet()).forEach(this::tidy);
    mergeTwins();
    releaseStrayPins();
    affordsAll = affordsAll();
    for (Kept kept : jobs.values()) {
      Entry entry = recordStore.find(kept.share.job.id());
      Chain chain = entry != null && entry.durable ? entry.chain : null;
      if (chain != null) {
        kept.seatedReviews = ownSeat(chain).isEmpty() ? 0 : kept.seatedReviews + 1;
        keeperContext.env().monitor().guard(() -> repair(kept, chain));
      }
    }
    keeperContext.env().monitor().gauge("keepers_input_bytes", roomBytesOf(_ -> true));
  }

  private boolean affordsAll() {
    long bytes =
        SPARE_PER_COPIED * jobs.values().stream().mapToLong(it -> it.share.job.inputBytes()).sum();
    return bytes <= roomBesideResults() && affordsTraffic(bytes);
  }

  /** A result that is an input too is counted with the inputs. */
  private long roomBesideResults() {
    return keeperContext.env().payloadDisk().roomBytes()
        - Math.max(0, valuePins.bytes() - keeperContext.payloads().resultFileBytes());
  }

  /** Its share first, and then the rest, so that any one keeper can still give the job's value. */
  private InputShare.Selection dueWhileRunning(Kept kept, Chain chain) {
    InputShare.Selection share = sharesOf(chain, ownSeat(chain), longAway(kept, chain));
    return affordsAll && kept.seatedReviews * REVIEW_MS > COPY_ALL_MS && kept.share.has(share)
        ? InputShare.Selection.ALL
        : share;
  }

  /** An addition that was under way when its share closed leaves one, and so does a crash. */
  private void releaseStrayPins() {
    pins.jobs().stream().filter(id -> !jobs.containsKey(id)).forEach(pins::release);
  }

  /** Fetches what was damaged, and stands in for seats that have been away with no heir. */
  private void repair(Kept kept, Chain chain) {
    InputShare.Selection due = chain.hasEnded() ? dueAfterEnd(kept) : dueWhileRunning(kept, chain);
    if (!kept.share.isIdle()
        || keeperContext.nowMs() < kept.repairAtMs
        || kept.share.has(due)
        || lacksRoom(kept, chain)) {
      return;
    }
    demand(
        kept,
        chain,
        due,
        List.of(),
        result -> {
          if (result == Blobs.Result.STORED) {
            kept.failedRepairs = 0;
            return;
          }
          keeperContext
              .env()
              .monitor()
              .event("keepers_inputs_not_repaired", chain.id() + ": " + result);
          int doublings = Math.min(kept.failedRepairs++, MAX_REPAIR_DOUBLINGS);
          kept.repairAtMs = keeperContext.nowMs() + (REVIEW_MS << doublings);
        });
  }

  private BitSet longAway(Kept kept, Chain chain) {
    Committee committee = chain.committee();
    boolean affordsMore = affordsTraffic(chain.job().inputBytes() - kept.share.keptBytes());
    BitSet away = new BitSet();
    for (int seat = 0; seat < committee.shape().size(); seat++) {
      if (!committee.isVacant(seat)
          && keeperContext.members().isAlive(committee.peers().get(seat))) {
        kept.awaySinceMs.remove(seat);
      } else {
        long sinceMs = kept.awaySinceMs.computeIfAbsent(seat, _ -> keeperContext.nowMs());
        away.set(seat, affordsMore && keeperContext.nowMs() - sinceMs >= AWAY_MS);
      }
    }
    return away;
  }

  private Chain chainOf(Entry entry) {
    return entry.chain != null
        ? entry.chain
        : Chain.verify(recordStore.record(entry), keeperContext.signatures());
  }
}
