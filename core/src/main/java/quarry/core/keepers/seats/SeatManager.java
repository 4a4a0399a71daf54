package quarry.core.keepers.seats;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Blobs;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.consensus.Fellows;
import quarry.core.keepers.consensus.HandOverQueue;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Retirement;
import quarry.core.keepers.storage.Admission;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.InputShares;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.Scrubber;
import quarry.core.keepers.storage.SeatTokens;
import quarry.core.keepers.storage.Undecided;
import quarry.core.keepers.storage.ValuePins;
import quarry.core.kernel.RepeatBudget;
import quarry.core.kernel.Repeater;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.Credential;
import quarry.wire.Decision;
import quarry.wire.Fact;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage.Holding;
import quarry.wire.Motion;
import quarry.wire.Payload;
import quarry.wire.Progress;
import quarry.wire.Signature;
import quarry.wire.Votes;

/** Acts on each job's latest record: takes a seat, gives one up, or just stores the record. */
public final class SeatManager implements CommitteeSeat.Holder {
  private static final int MAX_RECORD_BYTES = 48 << 20;
  private static final int MAX_ABANDONED = 16_384;
  private static final int MAX_GREETED_JOBS = 256;
  private static final int MAX_GREETINGS = 64;

  /** What a keeper knows of its own past in a committee. */
  private enum Past {
    /** It has never voted there. */
    FRESH,
    /** Its disk says that it has never voted there. */
    PROMISED,
    /** So says a disk that has been restored from a backup since it made the token. */
    RESTORED,
    /** It has no token to go by, or the token is of a disk that it has lost. */
    UNKNOWN;

    /** What its first row of votes is to be. */
    @Nullable Votes votes() {
      return this == UNKNOWN
          ? null
          : Votes.newBuilder().setSeated(true).setRestored(this == RESTORED).build();
    }
  }

  public final StrandedOutcomes strandedOutcomes;
  public final RepeatBudget budget = new RepeatBudget();
  public final Fellows fellows;

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final ValuePins valuePins;
  private final InputShares inputs;
  private final Scrubber scrubber;
  private final Undecided undecided;
  private final AwaitedEnds awaitedEnds;
  private final RunningJobs runningJobs;
  private final StandIn standIn;
  private final SeatTokens seatTokens;
  private final Admission admission;
  private final Consumer<Hash> changed;
  private final Map<Hash, CommitteeSeat> tenures = new LinkedHashMap<>();

  /** Seats that wait for the blobs and the record to be on disk. */
  private final Map<Hash, Past> unseated = new HashMap<>();

  private final Set<Entry> saving = new HashSet<>();

  /** Replays that were given up, so that their keepers do not hand them back and forth. */
  private final Lru<Hash, Boolean> abandoned = new Lru<>(MAX_ABANDONED);

  /** The first keepers that have saved a job which this peer has yet to. */
  private final Lru<Hash, Lru<PeerId, Boolean>> greetings = new Lru<>(MAX_GREETED_JOBS);

  /** The seats whose values lack room, or hold some in vain. */
  private final Set<CommitteeSeat> contending = new LinkedHashSet<>();

  private final HandOverQueue handOvers;
  private final SeatTurns turns;
  private final Repeater ticks;
  private Consumer<Chain> onEnd = _ -> {};

  /** Tells {@code changed} of each job about which there is something new to say. */
  public SeatManager(
      KeeperContext keeperContext,
      RecordStore recordStore,
      ValuePins valuePins,
      InputShares inputs,
      Undecided undecided,
      AwaitedEnds awaitedEnds,
      SeatTokens seatTokens,
      Admission admission,
      Consumer<Hash> changed) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.valuePins = valuePins;
    this.inputs = inputs;
    this.seatTokens = seatTokens;
    this.admission = admission;
    this.changed = changed;
    this.undecided = undecided;
    this.awaitedEnds = awaitedEnds;
    fellows = new Fellows(keeperContext, budget);
    handOvers = new HandOverQueue(keeperContext.env().clock());
    turns = new SeatTurns(keeperContext, budget, handOvers, this::tick);
    admission.yieldWhile(turns::isFarBehind);
    ticks =
        Repeater.onBeat(
            keeperContext.env().clock(),
            CommitteeSeat.TICK_MS,
            () -> !tenures.isEmpty(),
            this::tick);
    scrubber = new Scrubber(keeperContext, valuePins, changed);
    runningJobs =
        new RunningJobs(
            keeperContext, recordStore, undecided, awaitedEnds, this::certified, changed);
    standIn =
        new StandIn(
            keeperContext, recordStore, valuePins, undecided, runningJobs, this::releaseBlobs);
    strandedOutcomes = new StrandedOutcomes(keeperContext, recordStore, undecided, standIn);
    keeperContext
        .env()
        .monitor()
        .watchInvariants(
            () -> tenures.values().forEach(CommitteeSeat::checkInvariants), tenures::size);
  }

  public void start() {
    recordStore.load();
    valuePins.start();
    undecided.start();
    inputs.start(this::needsBlobs);
    scrubber.start();
    watchDisk();
    keeperContext.blobs().keepOnly(this::needsBlobs);
    for (Entry entry : List.copyOf(recordStore.entries().values())) {
      if (entry.chain != null && seatIn(entry.chain) >= 0) {
        awaitedEnds.changed(entry.id);
        seat(entry.chain, recordStore.votes(entry.id), false);
      }
    }
  }

  public void onEnd(Consumer<Chain> listener) {
    onEnd = listener;
  }

  public @Nullable CommitteeSeat tenure(Hash id) {
    return tenures.get(id);
  }

  public List<CommitteeSeat> tenures() {
    return List.copyOf(tenures.values());
  }

  boolean isCrowded() {
    return handOvers.isCrowded();
  }

  public int seatCount() {
    return tenures.size();
  }

  public boolean hasSeats() {
    return !tenures.isEmpty();
  }

  /** The jobs in which this peer has a seat, or is about to take one. */
  List<Hash> seatedJobs() {
    return Stream.concat(tenures.keySet().stream(), unseated.keySet().stream().sorted()).toList();
  }

  boolean isSeated(Hash id) {
    return tenures.containsKey(id) || unseated.containsKey(id);
  }

  public boolean isSaving(Entry entry) {
    return saving.contains(entry) && entry.retries == 0;
  }

  boolean needsBlobs(Hash id) {
    Entry entry = recordStore.find(id);
    return entry != null
        && (entry.keepsBlobs || entry.replacesKeptFiles || entry.isPromised() || standIn.has(id));
  }

  /** It stays true through a hand-over in which this peer keeps its seat. */
  public boolean isRunning(Hash id) {
    return runningJobs.has(id);
  }

  public Progress progress(Hash id) {
    return awaitedEnds
        .waitReason(id)
        .map(reason -> Progress.newBuilder().setWaitReason(reason).build())
        .orElseGet(() -> keeperContext.roots().progress(id));
  }

  /** Whether a stage needs this peer's copy of the result. */
  boolean isRead(Hash id) {
    return awaitedEnds.isRead(id);
  }

  /** Whether this peer runs the job with no seat in it, or has an ending of it to show. */
  boolean standsIn(Hash id) {
    return !isSeated(id)
        && (runningJobs.has(id)
            || undecided.overdue(id).findAny().isPresent()
            || undecided.voided(id) != null);
  }

  /** A client asks for the job's result. */
  void askedFor(Entry entry) {
    CommitteeSeat tenure = tenures.get(entry.id);
    if (tenure != null && !entry.isAskedFor) {
      turns.stir(tenure);
    }
    entry.isAskedFor = true;
    if (entry.chain != null && !entry.hasEnded() && !isSeated(entry.id)) {
      standIn.consider(entry, entry.chain);
    }
  }

  /** Moves an ending. Throws {@link Malformed} if it is not a valid one. */
  void move(Hash id, Motion ending) {
    CommitteeSeat tenure = tenures.get(id);
    Entry entry = recordStore.find(id);
    if (tenure != null) {
      tenure.move(ending);
    } else if (entry != null && entry.chain != null && !entry.hasEnded() && standsIn(id)) {
      standIn.receive(entry.chain, ending, List.of());
    }
  }

  /** Whether this peer has dropped the job, and will not take it back at this rank. */
  public boolean hasDropped(Hash id, int rank) {
    return (rank == 1 && abandoned.containsKey(id)) || recordStore.isSuperseded(id, rank);
  }

  public void greeted(Hash id, PeerId keeper) {
    greetings.computeIfAbsent(id, _ -> new Lru<>(MAX_GREETINGS)).put(keeper, true);
  }

  /** A gateway's job, new or retried. Only a first keeper that cannot have dropped it saves it. */
  void save(JobRecord record, PeerId gateway) {
    Chain chain = verifyNews(record);
    Entry entry = recordStore.find(Job.idOf(record.getSubmission().getBody()));
    if (chain != null && chain.rank() == 1 && maySaveAnew(chain)) {
      admit(chain, gateway, keeperContext.wallMs());
    } else if (entry != null && entry.rank == 1) {
      persist(entry, gateway);
    }
    if (entry != null) {
      // The gateway that the blobs are being fetched from may have gone.
      keeperContext.blobs().addSource(entry.id, gateway);
    }
  }

  /** Why this peer has not saved a job that it was asked to save, if it is for want of room. */
  @Nullable Busy hindrance(Hash id, OwnerId researcher) {
    Entry entry = recordStore.find(id);
    if (entry == null) {
      return admission.overload(researcher, 2);
    }
    return entry.durable || isSaving(entry) ? null : Admission.DISK_FULL;
  }

  /** Another holder's record. */
  public void learn(JobRecord record, PeerId source, long endedMs) {
    Chain chain = verifyNews(record);
    if (chain != null) {
      admit(chain, source, Math.min(endedMs, keeperContext.wallMs()));
    }
  }

  /** Lets an ended job's code and inputs go. Throws {@link Malformed} unless its owner signed. */
  public void dropFiles(Hash id, Signature word, PeerId source) {
    Entry entry = recordStore.find(id);
    if (entry != null
        && entry.hasEnded()
        && entry.keepsBlobs
        && !keeperContext
            .env()
            .trust()
            .isRevoked(keeperContext.signatures().identify(word.getSigner()))) {
      adopt(chainOf(entry).withoutFiles(word), source, entry.sinceMs);
    }
  }

  /** How much of the job is on this disk, and whether more is to be hoped for. */
  Holding holding(Entry entry) {
    checkValue(entry);
    if (!entry.durable) {
      return entry.failed ? Holding.NONE : Holding.SAVING;
    }
    if (entry.keepsBlobs && lacksFiles(entry)) {
      return entry.failed ? Holding.NO_BLOBS : Holding.SAVING;
    }
    return Holding.WHOLE;
  }

  /** What to tell others of it. They count on a copy, and may drop their own. */
  Holding vouchedFor(Entry entry) {
    Holding holding = holding(entry);
    return holding != Holding.NONE && scrubber.doubts(entry.id) ? Holding.SAVING : holding;
  }

  /**
   * Fetches the code and inputs of a job whose record does not wait: it has ended, or they were
   * lost.
   */
  void fetchBlobs(Entry entry, PeerId source) {
    if (entry.fetchingBlobs) {
      return;
    }
    Chain chain = chainOf(entry);
    entry.fetchingBlobs = true;
    List<PeerId> sources = sources(entry, chain, source);
    Consumer<Blobs.Result> done =
        result -> {
          entry.fetchingBlobs = false;
          if (result != Blobs.Result.STORED) {
            entry.failed = true;
          } else if (recordStore.isLatest(entry) && entry.durable) {
            mended(entry);
            changed.accept(entry.id);
          }
          releaseBlobs(chain.job());
        };
    fetchCode(chain, sources, done, () -> inputs.keepEnded(chain, sources, done));
  }

  private boolean lacksFiles(Entry entry) {
    return !keeperContext.blobs().isKept(entry.id)
        || (entry.hasEnded() && inputs.lacksEnded(entry.id));
  }

  /** Writes an entry that is not on disk yet, and takes its seat if it has one. */
  void persist(Entry entry, PeerId source) {
    Chain chain = entry.chain;
    if (chain == null || entry.durable || !saving.add(entry)) {
      return;
    }
    Past past = unseated.get(entry.id);
    if (past == null) {
      writeWithValue(entry, chain, source);

      return;
    }
    fetch(
        chain,
        inputs.ownSeat(chain),
        source,
        result -> {
          if (result == Blobs.Result.STORED && recordStore.isLatest(entry)) {
            recordStore.write(entry, past.votes(), written -> saved(entry, chain, source, written));
          } else if (result == Blobs.Result.UNAVAILABLE
              && chain.rank() == 1
              && recordStore.isLatest(entry)) {
            saving.remove(entry);
            forget(entry);
          } else {
            saved(entry, chain, source, false);
          }
        });
  }

  /** The value comes first, so a peer that confirms a record can also serve what it names. */
  private void writeWithValue(Entry entry, Chain chain, PeerId source) {
    List<Payload> payloads = chain.payloads();
    Consumer<Boolean> write =
        stored -> {
          if (stored && recordStore.isLatest(entry)) {
            recordStore.write(entry, null, written -> saved(entry, chain, source, written));
          } else {
            saved(entry, chain, source, false);
          }
        };
    if (valuePins.has(entry.id, payloads)) {
      write.accept(true);
      return;
    }
    if (entry.replacesKeptFiles && !valuePins.hasRoom(chain.job(), ValuePins.bytesOf(payloads))) {
      // Else the end would wait for ever for the room of files that it frees.
      entry.replacesKeptFiles = false;
      releaseBlobs(chain.job());
    }
    valuePins.put(
        chain.job(), payloads, ValuePins.Purpose.COPY, sources(entry, chain, source), write);
  }

  /** Who may have an ended job's bytes: first those that have said so. */
  private List<PeerId> sources(Entry entry, Chain chain, PeerId source) {
    Set<PeerId> sources =
        new LinkedHashSet<>(
            keeperContext.sources(source, entry.holders.saying(Holding.WHOLE::equals)));
    List<PeerId> likely = new ArrayList<>(chain.committee().peers());
    likely.addAll(KeeperContext.peers(keeperContext.closest(entry.id.a(), entry.copies)));
    sources.addAll(keeperContext.sources(source, likely));
    return sources.stream()
        .filter(peer -> peer.equals(source) || keeperContext.members().isAlive(peer))
        .toList();
  }

  /** A result whose value has lost a file counts as not yet saved, and so is fetched again. */
  private void checkValue(Entry entry) {
    if (entry.hasEnded() && entry.durable && valuePins.hasLost(entry.id)) {
      entry.chain = chainOf(entry);
      entry.durable = false;
    }
  }

  private Chain chainOf(Entry entry) {
    return entry.chain != null
        ? entry.chain
        : Chain.verify(recordStore.record(entry), keeperContext.signatures());
  }

  /** The other holders may have been told that this copy is not whole, so all are told again. */
  private static void mended(Entry entry) {
    if (entry.failed) {
      entry.failed = false;
      entry.holders.clear();
    }
  }

  void forget(Entry entry) {
    forget(entry, entry.rank);
  }

  private void forget(Entry entry, int reached) {
    endTenure(entry.id);
    runningJobs.stop(entry.id);
    keeperContext.gate().forget(entry.id);
    undecided.forget(entry.id);
    recordStore.remove(entry.id, reached);
    awaitedEnds.changed(entry.id);
    valuePins.tidy(entry.id);
    keeperContext.blobs().keepOnly(this::needsBlobs);
    inputs.tidy(entry.id);
  }

  /** Gives up a job that too few of its first keepers hold, now that no more can save it. */
  private void abandon(Entry entry) {
    keeperContext.env().monitor().event("keepers_abandoned", entry.id.toString());
    abandoned.put(entry.id, true);
    forget(entry);
  }

  @Override
  public void started(Chain chain, boolean resumed) {
    Hash id = chain.id();
    if (Retirement.appliesTo(chain.job())) {
      keeperContext.env().clock().after(0, () -> moveOwn(id, Retirement.MOTION));
      return;
    }
    runningJobs.start(chain, chain.committee().seatedPeers(), resumed);
  }

  @Override
  public void parked(Chain chain) {
    runningJobs.stop(chain.id());
  }

  @Override
  public void caughtUp(Chain chain) {
    keeperContext.env().monitor().count("keepers_catch_ups", 1);
    changed.accept(chain.id());
  }

  @Override
  public void stirred(CommitteeSeat seat) {
    turns.stir(seat);
  }

  @Override
  public void decided(Chain chain, Decision decision) {
    boolean handover = decision.getMotion().hasSuccessor();
    keeperContext.env().monitor().count(handover ? "keepers_handovers" : "keepers_ends", 1);
    CommitteeSeat tenure = tenures.get(chain.id());
    if (handover && tenure != null) {
      turns.handedOver(tenure);
    }
    adopt(chain.then(decision), keeperContext.self(), keeperContext.wallMs());
  }

  @Override
  public List<Hash> lostInputs(Chain chain) {
    return awaitedEnds.lostInputs(chain.id());
  }

  private void certified(Hash id, Fact outcome) {
    moveOwn(id, Motion.newBuilder().setOutcome(outcome).build());
  }

  private void moveOwn(Hash id, Motion motion) {
    unlessUnfit(id, () -> move(id, motion));
  }

  private void unlessUnfit(Hash id, Runnable move) {
    try {
      move.run();
    } catch (Malformed e) {
      keeperContext.env().monitor().event("keepers_unfit_outcomes", id + ": " + e.getMessage());
    }
  }

  private @Nullable Chain verifyNews(JobRecord record) {
    Malformed.unless(record.getSerializedSize() <= MAX_RECORD_BYTES, "a record is too large");
    Entry entry = recordStore.find(Job.idOf(record.getSubmission().getBody()));
    if (entry == null) {
      return Chain.verify(record, keeperContext.signatures());
    }
    if (entry.chain == null) {
      return null;
    }
    Chain longer = entry.chain.extend(record);
    return longer.rank() > entry.rank ? longer : null;
  }

  private void admit(Chain chain, PeerId source, long endedMs) {
    if (hasDropped(chain.id(), chain.rank())) {
      return;
    }
    OwnerId researcher = chain.job().owner();
    boolean isNew = chain.rank() == 1 && pastIn(chain) != Past.UNKNOWN;
    Entry held = recordStore.find(chain.id());
    if (held != null
        || (isNew
            ? admission.overload(researcher, 2) == null
            : admission.admitsSaved(researcher))) {
      // Nobody signs the date of an end, and one that is too early would cut its retention short.
      adopt(chain, source, chain.hasEnded() && held == null ? endedMs : keeperContext.wallMs());
    }
  }

  private void adopt(Chain news, PeerId source, long sinceMs) {
    // The keeper that moved a cancellation may have heard less than this one has shown.
    Entry before = recordStore.find(news.id());
    Chain chain = before == null ? news : news.withLaterReport(before.shown);
    boolean seated = seatIn(chain) >= 0;
    Past past = pastIn(chain);
    endTenure(chain.id());
    if (seated) {
      unseated.put(chain.id(), past);
      watchDisk();
    } else {
      if (!chain.hasEnded()) {
        keeperContext.roots().bequeath(chain.id(), chain.committee().seatedPeers());
      }
      runningJobs.stop(chain.id());
      keeperContext.gate().unseat(chain.id());
    }
    boolean onTrial =
        seated && chain.rank() == 1 && admission.overload(chain.job().owner(), 1) != null;
    Entry entry =
        recordStore.put(chain, sinceMs, seated || (chain.hasEnded() && chain.keepsBlobs()));
    entry.onTrial = onTrial;
    admission.seatOffers.taken(entry.id.a());
    if (!seated) {
      changed.accept(entry.id);
    }
    if (chain.hasEnded()) {
      onEnd.accept(chain);
    }
    persist(entry, source);
  }

  private void saved(Entry entry, Chain chain, PeerId source, boolean written) {
    saving.remove(entry);
    if (!recordStore.isLatest(entry)) {
      releaseBlobs(chain.job());
      return;
    }
    Past past = unseated.get(entry.id);
    if (written) {
      releaseBlobs(chain.job());
      valuePins.tidy(entry.id);
      if (entry.hasEnded()) {
        undecided.forget(entry.id);
      }
      if (entry.hasEnded() && entry.keepsBlobs && lacksFiles(entry)) {
        fetchBlobs(entry, source);
      }
      mended(entry);
      if (past != null) {
        unseated.remove(entry.id);
        seat(chain, past.votes(), past == Past.FRESH);
      }
    } else {
      entry.failed = true;
      keeperContext.env().monitor().count("keepers_failed_saves", 1);
      if (entry.retries > 0) {
        // No news, so the tries go on getting rarer.
        return;
      }
    }
    changed.accept(entry.id);
  }

  private void seat(Chain chain, @Nullable Votes stored, boolean fresh) {
    CommitteeSeat tenure =
        new CommitteeSeat(
            keeperContext,
            recordStore,
            valuePins,
            undecided,
            fellows,
            handOvers,
            this,
            chain,
            stored,
            fresh);
    tenures.put(chain.id(), tenure);
    keeperContext
        .gate()
        .seat(
            chain.job(),
            chain.committee().seatedPeers(),
            !fresh || chain.epoch() > 0,
            tenure::isStranded);
    watchDisk();
    keeperContext.env().monitor().gauge("keepers_seats", tenures.size());
    ticks.keepGoing();
    if (fresh && chain.epoch() > 0 && handOvers.isCrowded() && !admission.isLeaving()) {
      // Its keepers have all signed for it, so they can meet when the other jobs are as safe.
      turns.postpone(tenure);
    } else {
      begin(tenure, fresh);
    }
    for (Undecided.Waiting waiting : undecided.overdue(chain.id()).toList()) {
      unlessUnfit(chain.id(), () -> tenure.moveAgain(waiting.motion()));
    }
  }

  private void begin(CommitteeSeat tenure, boolean fresh) {
    Chain chain = tenure.chain();
    turns.add(tenure);
    if (admission.isLeaving()) {
      tenure.setLeaving(true, admission.challenge());
    }
    Map<PeerId, Boolean> early = greetings.remove(chain.id());
    tenure.begin(early != null && fresh && chain.epoch() == 0 ? early.keySet() : List.of());
  }

  private void watchDisk() {
    keeperContext.disk().watchWhile(() -> !tenures.isEmpty() || !unseated.isEmpty());
  }

  private void tick() {
    budget.beat();
    fellows.beat();
    handOvers.beat();
    turns.beat();
    RightOfWay.enforce(List.copyOf(contending), valuePins);
  }

  private void tick(CommitteeSeat tenure) {
    Hash id = tenure.chain().id();
    Entry entry = tenure.equals(tenures.get(id)) ? recordStore.find(id) : null;
    if (entry != null && tenure.isSuperseded() && recordStore.leftMs(entry) < 0) {
      // Until then, peers still hold the signed decision, and only that counts.
      keeperContext.env().monitor().event("keepers_superseded", entry.id.toString());
      forget(entry, entry.rank + 2);
    } else if (entry != null && tenure.isDoomed() && !maySaveAnew(tenure.chain())) {
      abandon(entry);
    } else if (entry != null && entry.onTrial && tenure.hasWaitedInVain()) {
      forget(entry);
    } else if (entry != null && hasExpiredCancelled(entry, tenure)) {
      keeperContext.env().monitor().event("keepers_cancellations_expired", entry.id.toString());
      // Its votes go too, so it must never sit in this committee again.
      forget(entry, entry.rank + 1);
    } else if (entry != null) {
      runningJobs.review(entry, tenure);
      recordStore.setIdle(
          entry, tenure.isStranded() && (!runningJobs.has(id) || undecided.outcome(id) != null));
    }
    tenure.tick();
    if (tenure.equals(tenures.get(id)) && tenure.unstoredBytes() + tenure.stuckBytes() > 0) {
      contending.add(tenure);
    } else {
      contending.remove(tenure);
    }
  }

  /** Had the cancellation been decided, its record would have expired by now. */
  private boolean hasExpiredCancelled(Entry entry, CommitteeSeat tenure) {
    return undecided.isCancelledForARetention(entry.id)
        && recordStore.hasOutlivedRetention(entry)
        && tenure.isStranded()
        && !tenure.hadQuorumWithinRetention();
  }

  /** Whether the seat serves no job that anyone has been promised, and still wants. */
  boolean isNeedless(CommitteeSeat tenure) {
    return tenure.isStranded()
        && (undecided.isCancelling(tenure.chain().id()) || tenure.canNeverBeSaved());
  }

  private void endTenure(Hash id) {
    unseated.remove(id);
    CommitteeSeat tenure = tenures.remove(id);
    if (tenure != null) {
      turns.remove(tenure);
      contending.remove(tenure);
      tenure.stop();
      keeperContext.env().monitor().gauge("keepers_seats", tenures.size());
    }
  }

  /** Gets the code, and the shares of the inputs that go with those seats. */
  void fetch(Chain chain, BitSet seats, PeerId source, Consumer<Blobs.Result> done) {
    List<PeerId> sources = new ArrayList<>(chain.committee().peers());
    sources.remove(source);
    sources.addFirst(source);
    sources.remove(keeperContext.self());
    fetchCode(chain, sources, done, () -> inputs.keep(chain, seats, source, done));
  }

  private void fetchCode(
      Chain chain, List<PeerId> sources, Consumer<Blobs.Result> failed, Runnable then) {
    keeperContext
        .blobs()
        .fetch(
            chain.job(),
            Blobs.Use.KEEPING,
            sources,
            result -> {
              if (result == Blobs.Result.STORED) {
                then.run();
              } else {
                failed.accept(result);
              }
            });
  }

  /** Whether this peer may yet be asked to save the job as one of its first keepers. */
  public boolean awaitsFirstSave(Chain chain) {
    Entry entry = recordStore.find(chain.id());
    return chain.rank() == 1
        && (entry == null || entry.rank == 1)
        && !hasDropped(chain.id(), 1)
        && maySaveAnew(chain);
  }

  public void releaseBlobs(Job job) {
    if (!needsBlobs(job.id())) {
      keeperContext.blobs().release(job, Blobs.Use.KEEPING);
      inputs.tidy(job.id());
    }
  }

  private Past pastIn(Chain chain) {
    int seat = seatIn(chain);
    // A former member's job goes on if a quorum holds it, but is not saved anew.
    if (seat < 0 || (chain.rank() == 1 && !maySaveAnew(chain))) {
      return Past.UNKNOWN;
    }

    ByteString token = chain.committee().token(seat);
    if (seatTokens.isFresh(token)) {
      return Past.FRESH;
    }
    if (chain.rank() == 1) {
      return seatTokens.namesThisDisk(token) ? Past.PROMISED : Past.UNKNOWN;
    }
    Entry before = recordStore.find(chain.id());
    if (before != null && before.rank < chain.rank() && seatTokens.namesThisDisk(token)) {
      // Also if it was away, and kept its seat and its token without being asked.
      return Past.PROMISED;
    }
    boolean promised =
        before != null
            && before.rank + 1 == chain.rank()
            && !token.isEmpty()
            && before.nextToken.equals(token);
    if (!promised) {
      return Past.UNKNOWN;
    }
    return seatTokens.namesAnotherDisk(token) ? Past.RESTORED : Past.PROMISED;
  }

  /** Whether this peer has a seat in the first committee, and its offer of it still stands. */
  private boolean maySaveAnew(Chain chain) {
    int seat = seatIn(chain);
    if (seat < 0 || !isFromMember(chain)) {
      return false;
    }
    ByteString token = chain.committee().token(seat);
    return seatTokens.isFresh(token) || !seatTokens.hasLapsed(token);
  }

  private boolean isFromMember(Chain chain) {
    Credential submitter = chain.record().getSubmission().getSignature().getSigner();
    return keeperContext.env().trust().admits(keeperContext.signatures().identify(submitter));
  }

  private int seatIn(Chain chain) {
    return chain.hasEnded() ? -1 : chain.committee().seatOf(keeperContext.self());
  }
}
