package quarry.core.keepers.consensus;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Runtimes;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.LostInput;
import quarry.core.keepers.record.NoRoom;
import quarry.core.keepers.record.Retirement;
import quarry.core.keepers.record.Revocation;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.Undecided;
import quarry.core.keepers.storage.ValuePins;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.model.inputs.InputIndex;
import quarry.wire.Decision;
import quarry.wire.KeepersMessage;
import quarry.wire.Motion;
import quarry.wire.Proposal;
import quarry.wire.Stand;
import quarry.wire.Votes;

/** This keeper's time in one committee: it gives the agreement its timers, disk and messages. */
public final class CommitteeSeat {
  public static final long TICK_MS = 500;

  private static final long HURRY_MS = 50;
  private static final int SENT_BYTES_PER_TICK = 512 << 10;
  private static final int EAGER_TICKS = 20;
  private static final int MAX_WANTED = 7;

  /** The others may well end the job without a keeper that has no room for its value. */
  private static final int CRAMPED_TICKS = 20;

  /** A committee that has said nothing new for so long is stuck, and asking often is no use. */
  private static final int PATIENT_BEATS = 80;

  /** What a tenure tells the keeper that holds it. */
  public interface Holder {
    /** A quorum holds the job, so it may run. */
    void started(Chain chain, boolean resumed);

    /** Its value cannot be kept here, so it must not hold room meanwhile. It may start again. */
    void parked(Chain chain);

    void caughtUp(Chain chain);

    /** It needs ticks again, if it was resting. */
    void stirred(CommitteeSeat seat);

    void decided(Chain chain, Decision decision);

    /** The results that the job reads, and that this keeper has given up on. */
    List<Hash> lostInputs(Chain chain);
  }

  private record Sent(int seat, ByteString motion) {}

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final Undecided undecided;
  private final Fellows fellows;
  private final Holder holder;
  private final Chain chain;
  private final Entry entry;
  private final ConsensusInstance question;
  private final int self;
  private final boolean resumed;
  private final KeeperFailureDetector keeperFailureDetector;
  private final Reconfiguration reconfiguration;
  private final Motions motions;
  private final PendingOutcomes pendingOutcomes;
  private final ConsensusReplica consensusReplica;
  private final ViewTimer viewTimer = new ViewTimer();

  private final long[] challenges;

  /** The date at which each seat last said that it votes. */
  private final long[] votingAtMs;

  private final @Nullable Hash[] verified;
  private final BitSet holding = new BitSet();
  private final BitSet lacking = new BitSet();
  private final BitSet movedOn = new BitSet();
  private final BitSet voting = new BitSet();

  /** Those of the voting that have said so since this keeper began to leave for good. */
  private final BitSet echoing = new BitSet();

  private final BitSet owed = new BitSet();
  private final BitSet asking = new BitSet();
  private final Map<Integer, Stand> deferred = new TreeMap<>();
  private final Lru<ByteString, Long> wantedAtTick = new Lru<>(32);
  private final Lru<Sent, Long> sentAtTick = new Lru<>(64);

  private Stand told = Stand.getDefaultInstance();
  private ByteString receipt = ByteString.EMPTY;
  private boolean started;
  private boolean parked;
  private boolean stopped;
  private boolean writing;
  private boolean mute;
  private boolean leaving;
  private boolean warned;
  private boolean sentAccount;
  private long leaveChallenge;
  private long ticks;
  private long tickedBeat;
  private long stirredBeat;
  private long crampedTicks;
  private long retryWriteAtTick;

  /**
   * @param stored null if the disk has no state of this committee
   * @param fresh whether this keeper is sure that it has never voted in this committee
   */
  public CommitteeSeat(
      KeeperContext keeperContext,
      RecordStore recordStore,
      ValuePins valuePins,
      Undecided undecided,
      Fellows fellows,
      HandOverQueue handOvers,
      Holder holder,
      Chain chain,
      @Nullable Votes stored,
      boolean fresh) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.undecided = undecided;
    this.fellows = fellows;
    this.holder = holder;
    tickedBeat = fellows.beats();
    stirredBeat = tickedBeat;
    this.chain = chain;
    entry = Objects.requireNonNull(recordStore.find(chain.id()));
    entry.wasSaved |= stored != null && stored.getSaveSeen();
    question =
        new ConsensusInstance(Statements.question(chain.id(), chain.epoch()), chain.committee());
    self = chain.committee().seatOf(keeperContext.self());
    keeperFailureDetector =
        new KeeperFailureDetector(keeperContext, fellows, chain.committee(), self, this::stir);
    reconfiguration =
        new Reconfiguration(
            keeperContext,
            chain,
            self,
            keeperFailureDetector,
            handOvers,
            this::hasTurnedAway,
            this::hasMotion,
            this::stir);
    motions =
        new Motions(
            chain,
            keeperContext.env().trust(),
            reconfiguration,
            keeperFailureDetector,
            () -> entry.noRoom.isDue(keeperContext.charter()),
            () -> holder.lostInputs(chain));
    boolean loose = fresh || (stored != null && stored.getValueIsLoose());
    pendingOutcomes = new PendingOutcomes(keeperContext, valuePins, chain, loose, this::consider);
    CatchUp catchUp =
        fresh ? null : new CatchUp(question, keeperContext.env().random().nextLong() | 1);
    consensusReplica =
        new ConsensusReplica(
            question, self, keeperContext.env().signer(), motions, stored, catchUp);
    challenges = new long[question.size()];
    votingAtMs = new long[question.size()];
    Arrays.fill(votingAtMs, Long.MIN_VALUE);
    verified = new Hash[question.size()];
    holding.set(self, stored != null);
    lacking.set(self, stored == null);
    resumed = !fresh || chain.epoch() > 0;
  }

  /**
   * Greets the committee. At a job's start all do so at once, and none needs an answer.
   *
   * @param early those whose greetings came before this keeper was listening
   */
  public void begin(Collection<PeerId> early) {
    early.stream()
        .mapToInt(chain.committee()::seatOf)
        .filter(seat -> seat >= 0)
        .forEach(seat -> {
          holding.set(seat);
          keeperFailureDetector.heard(seat, false, 0);
        });
    (resumed ? asking : owed).set(0, question.size());
    advance();
  }

  /** What a first keeper says when it has just saved the job. */
  public static Stand greeting(Hash id) {
    return Stand.newBuilder().setJobId(id.bytes()).setStatus(Stand.Status.VOTING).build();
  }

  public void stop() {
    stopped = true;
    pendingOutcomes.close();
    keeperFailureDetector.close();
    reconfiguration.close();
  }

  /** Whether it can do with few ticks until it is {@linkplain Holder#stirred stirred}. */
  public boolean mayRest() {
    if (fellows.beats() - stirredBeat > PATIENT_BEATS) {
      return true;
    }
    return started
        && !isHurried()
        && !isCramped()
        && !parked
        && !mute
        && (reconfiguration.isQueued() || keeperFailureDetector.isCalm());
  }

  /** Whether a vote or a hand-over is under way. */
  public boolean isDeciding() {
    return started && (isHurried() || reconfiguration.isInviting());
  }

  /** Whether it has lost a keeper, and has yet to find an heir. */
  public boolean isShortHanded() {
    return !reconfiguration.isQueued() && !keeperFailureDetector.lost().isEmpty();
  }

  /** Whether it has lost several keepers. */
  public boolean isExposed() {
    return keeperFailureDetector.lost().cardinality() > 1;
  }

  private void stir() {
    stirredBeat = fellows.beats();
    holder.stirred(this);
  }

  private boolean isHurried() {
    return consensusReplica.isPending()
        || !deferred.isEmpty()
        || pendingOutcomes.waitingBytes() > 0;
  }

  private boolean hasMotion() {
    return motions.favourite() != null;
  }

  public Chain chain() {
    return chain;
  }

  public Stand.Status status() {
    return consensusReplica.status();
  }

  public boolean hasStarted() {
    return started;
  }

  /** Whether the first asks are over, and have found no quorum that holds the job. */
  public boolean findsNoQuorum() {
    return !started && ticks > EAGER_TICKS;
  }

  /** Whether a quorum is known to have held the job at some time. */
  public boolean hasSeenQuorum() {
    return chain.epoch() > 0 || consensusReplica.hasSeenQuorum();
  }

  /** Whether more keepers than may lie say that the job has ended, or has long moved on. */
  public boolean isSaidToBeOver() {
    return movedOn.cardinality() > chain.committee().shape().lying();
  }

  /** Empty until this keeper has caught up. */
  public ByteString receipt() {
    if (receipt.isEmpty() && status() == Stand.Status.VOTING) {
      Hash digest = Statements.receipt(chain.id(), chain.epoch(), chain.committee().token(self));
      receipt = keeperContext.sign(digest);
    }
    return receipt;
  }

  /** With the {@code Admission.challenge}. */
  public void setLeaving(boolean leaving, long challenge) {
    this.leaving = leaving;
    leaveChallenge = challenge;
    stir();
    keeperFailureDetector.heard(self, leaving, unstoredBytes());
    advance();
  }

  /** Counts each of the others as voting only once it says so again. */
  public void callRoll() {
    voting.clear();
    reconfiguration.forgetRegrets();
    IntStream.range(0, question.size()).forEach(keeperFailureDetector::doubt);
  }

  public void receive(PeerId heir, KeepersMessage.Regret regret) {
    reconfiguration.regretted(heir, regret.getSlow());
  }

  /** Whether any peer might take a seat, and has not said that it lacks room. */
  public boolean hasHeirs() {
    return reconfiguration.hasCandidates();
  }

  /** Whether more than a quorum of the others vote and stay. A bare one outlives no restart. */
  public boolean hasVoteToSpare() {
    return voting.stream()
            .filter(seat -> echoing.get(seat) && !keeperFailureDetector.isLost(seat))
            .count()
        > question.quorum();
  }

  /** Whether too few keepers can vote, now that all have had time to answer. */
  public boolean isStranded() {
    return ticks > EAGER_TICKS && voters() < question.quorum();
  }

  /**
   * Whether so many first keepers have left in good order that no quorum can ever meet. They could
   * not have left a saved job without handing it over.
   */
  public boolean canNeverBeSaved() {
    Committee committee = chain.committee();
    return !hasSeenQuorum()
        && keeperContext.members().gone().stream()
                .filter(it -> committee.seatOf(it.peer()) >= 0)
                .count()
            > committee.voters() - question.quorum();
  }

  /** Whether it cannot store its votes, and so casts none. */
  public boolean isMute() {
    return mute || (writing && keeperContext.disk().isFailing());
  }

  /** Whether it has found no room for the job's value. */
  public boolean isCramped() {
    return pendingOutcomes.unstoredBytes() > 0;
  }

  /**
   * Whether neither this committee nor the next has the job any more. Nobody signs that, so it
   * takes as many as a decision is sure to leave, which is its quorum less the old disks. And a
   * quorum that votes shows it to be a lie.
   */
  public boolean isSuperseded() {
    FaultTolerance shape = chain.committee().shape();
    return movedOn.cardinality() >= shape.lying() + Math.max(1, shape.crashed())
        && voters() < shape.quorum()
        && !hadQuorumWithinRetention();
  }

  /** Any decision is then younger than the retention, so its signed record can still be had. */
  public boolean hadQuorumWithinRetention() {
    long sinceMs = keeperContext.wallMs() - keeperContext.charter().getRetentionMs();
    return status() == Stand.Status.VOTING
        && 1 + LongStream.of(votingAtMs).filter(ms -> ms > sinceMs).count() >= question.quorum();
  }

  private long voters() {
    return voting.stream().filter(seat -> !keeperFailureDetector.isSilent(seat)).count()
        + (status() == Stand.Status.VOTING ? 1 : 0);
  }

  /**
   * Whether too many first keepers lack the job for it ever to have been saved. Their silence shows
   * nothing, so only a keeper that has given no receipt stops waiting, after a whole retention.
   */
  public boolean isDoomed() {
    boolean tired =
        !started
            && status() == Stand.Status.BLANK
            && ticks * TICK_MS > keeperContext.charter().getRetentionMs();
    return !hasSeenQuorum()
        && (tired || lacking.cardinality() > chain.committee().voters() - question.quorum());
  }

  /** Whether no quorum has come in time, so that this keeper has nothing to forget. */
  public boolean hasWaitedInVain() {
    long copyingTicks =
        (chain.job().blobBytes() + Math.min(chain.job().inputBytes(), InputIndex.SEGMENT_BYTES))
            / (SENT_BYTES_PER_TICK / 4);
    return !started && ticks > EAGER_TICKS + copyingTicks && !consensusReplica.hasSeenQuorum();
  }

  /** Puts an outcome or a cancellation before the committee. */
  public void move(Motion motion) {
    Motion.Account.Builder account = Motion.Account.newBuilder().setEndedMs(keeperContext.wallMs());
    account.setProgress(keeperContext.roots().progress(chain.id()).toBuilder().clearParts());
    if (account.build().getSerializedSize() > Chain.MAX_ACCOUNT_BYTES) {
      // Other peers wrote it, and must not be able to hold up the end with it.
      account.clearProgress();
    }
    Proposal proposal =
        Proposal.newBuilder().setMotion(motion.toBuilder().setAccount(account)).build();
    if (motion.hasCancellation() && !account.getProgress().getIsLagging() && !sentAccount) {
      // No last report comes with a cancellation, and most keepers' own are seconds old.
      Motions.requireEnding(chain, proposal);
      sentAccount = true;
      propose(proposal);
    } else {
      pendingOutcomes.receive(self, proposal);
    }
  }

  /** Puts an ending before the committee as it was first moved, with its account. */
  public void moveAgain(Motion motion) {
    pendingOutcomes.receive(self, Proposal.newBuilder().setMotion(motion).build());
  }

  /** Takes a motion off this keeper's agenda. A lock on it stays. */
  public void withdraw(Hash motion) {
    motions.remove(motion);
  }

  public void receive(Identity from, Proposal proposal) {
    pendingOutcomes.receive(seatOf(from.peer()), proposal);
  }

  public void receive(Identity from, KeepersMessage.Acceptance acceptance) {
    Proposal proposal = reconfiguration.accept(from, acceptance);
    if (proposal != null && !hasMotion()) {
      propose(proposal);
    }
  }

  public void receive(Identity from, Stand stand) {
    int seat = seatOf(from.peer());
    verify(seat, stand);
    Malformed.unless(stand.getWantedCount() <= MAX_WANTED, "a keeper wants too many motions");
    stand.getWantedList().forEach(motion -> sendMotion(seat, motion));
    boolean abandoned = stand.getStatus() == Stand.Status.ABANDONED;
    lacking.set(seat, abandoned || stand.getStatus() == Stand.Status.BLANK);
    movedOn.set(seat, abandoned && stand.getSuperseded());
    if (abandoned) {
      voting.clear(seat);
      return;
    }
    keeperFailureDetector.heard(seat, stand.getLeaving(), stand.getUnstoredBytes());
    keeperFailureDetector.noteForGood(seat, stand.getForGood());
    keeperFailureDetector.noteUnwritable(seat, stand.getUnwritable());
    if (stand.getLeaving() && !warned && started && !hasMotion()) {
      // After the stands that are on their way, since keepers often go together.
      warned = true;
      keeperContext.env().clock().after(HURRY_MS, this::hurry);
    }
    if (stand.getStatus() == Stand.Status.SAVING) {
      return;
    }
    voting.set(seat, stand.getStatus() == Stand.Status.VOTING);
    if (voting.get(seat)) {
      votingAtMs[seat] = keeperContext.wallMs();
    }
    echoing.set(seat, stand.getEcho() == leaveChallenge);
    if (stand.getStatus() != Stand.Status.BLANK) {
      holding.set(seat);
    }
    if (stand.getPleaseReply() || stand.getChallenge() != challenges[seat]) {
      owed.set(seat);
    }
    challenges[seat] = stand.getChallenge();
    deferred.remove(seat);
    if (!consensusReplica.hear(seat, stand)) {
      deferred.put(seat, stand);
    }
    pendingOutcomes.heard(seat, !stand.getHeld().isEmpty());
    want(seat, stand);
    advance();
  }

  /** Most stands are repeats, and a crowd of jobs has more signatures than a peer remembers. */
  private void verify(int seat, Stand stand) {
    Hash said = Hasher.of("stand").add(stand.toBuilder().clearPleaseReply().build()).hash();
    if (!said.equals(verified[seat])) {
      question.verify(seat, stand);
      verified[seat] = said;
      stir();
    }
  }

  public void tick() {
    if (stopped) {
      return;
    }
    int beats = Math.clamp(fellows.beats() - tickedBeat, 1, PATIENT_BEATS);
    tickedBeat = fellows.beats();
    ticks++;
    crampedTicks = isCramped() ? crampedTicks + 1 : 0;
    keeperFailureDetector.heard(self, leaving, unstoredBytes());
    tellOfDisk();
    boolean pending = consensusReplica.isPending();
    // Until it has started there is nothing to hurry, once the first few asks have failed.
    boolean hurried = started ? isHurried() : ticks < EAGER_TICKS || ticks % EAGER_TICKS == 0;
    asking.or(keeperFailureDetector.tick(hurried, beats));
    if (started) {
      // Not at the start itself, where the write would delay a short job.
      consensusReplica.noteQuorum();
      if (entry.wasSaved) {
        consensusReplica.noteSave();
      }
      parkIfCramped();
      entry.noRoom.tick(
          keeperContext.nowMs(),
          isShortOfRoom(),
          question.size() - keeperFailureDetector.cramped() >= question.quorum());
      if (stuckBytes() > 0) {
        consensusReplica.setValueLoose(true);
      }
      int carryingTicks = (int) (motions.carryingBytes() / SENT_BYTES_PER_TICK);
      if (viewTimer.tick(consensusReplica.view(), pending, carryingTicks)) {
        consensusReplica.close();
      }
      Proposal proposal = reconfiguration.tick(beats);
      if (proposal != null) {
        propose(proposal);
      }
      if (Revocation.appliesTo(chain.job(), keeperContext.env().trust())) {
        move(Revocation.MOTION);
      } else if (Runtimes.isRetired(chain.job().runtime(), keeperContext.env().trust().inForce())) {
        move(Retirement.MOTION);
      } else if (entry.noRoom.isDue(keeperContext.charter())) {
        move(NoRoom.MOTION);
      } else {
        holder.lostInputs(chain).stream().findFirst().map(LostInput::motion).ifPresent(this::move);
      }
    }
    advance();
  }

  /** In a stand that says nothing else, as the votes may not be on disk. */
  private void tellOfDisk() {
    if (keeperFailureDetector.noteUnwritable(self, keeperContext.disk().isFailing())) {
      IntStream.range(0, question.size())
          .filter(seat -> seat != self)
          .forEach(seat -> send(seat, Stand.newBuilder().setStatus(Stand.Status.SAVING)));
    }
  }

  private void parkIfCramped() {
    boolean wasParked = parked;
    parked = unstoredBytes() > 0;
    if (parked && !wasParked) {
      holder.parked(chain);
    } else if (wasParked && !parked) {
      holder.started(chain, true);
    }
  }

  /** The size of the job's value, if it is here, may be let go, and cannot get to a quorum. */
  public long stuckBytes() {
    return able() < question.quorum() ? pendingOutcomes.waitingBytes() : 0;
  }

  private int able() {
    return chain.committee().shape().fullSize() - keeperFailureDetector.lost().cardinality();
  }

  /**
   * Whether a quorum is there and only room is lacking, on the word of more keepers than may lie.
   */
  private boolean isShortOfRoom() {
    long cramped = keeperFailureDetector.cramped();
    return cramped > chain.committee().shape().lying()
        && able() < question.quorum()
        && able() + cramped >= question.quorum();
  }

  /** Gives the room of {@link #stuckBytes} to another job. */
  public void giveWay() {
    pendingOutcomes.giveWay();
    crampedTicks = CRAMPED_TICKS + 1;
    parkIfCramped();
  }

  private boolean hasTurnedAway(int seat) {
    return seat == question.size()
        || (!resumed && !holding.get(seat) && keeperContext.members().isAlive(peerAt(seat)));
  }

  /** The size of the job's value, if it has lacked room for a while; else 0. */
  public long unstoredBytes() {
    return crampedTicks > CRAMPED_TICKS ? pendingOutcomes.unstoredBytes() : 0;
  }

  private void hurry() {
    if (!stopped) {
      reconfiguration.hurry();
    }
  }

  private int seatOf(PeerId peer) {
    int seat = chain.committee().seatOf(peer);
    Malformed.unless(seat >= 0 && seat != self, "a stranger speaks in a committee");
    return seat;
  }

  private void propose(Proposal proposal) {
    for (int seat = 0; seat < question.size(); seat++) {
      if (seat != self) {
        send(seat, proposal);
      }
    }
    consider(self, proposal, true);
  }

  private void consider(int sender, Proposal proposal, boolean stored) {
    boolean isVoid = Revocation.voids(proposal.getMotion(), keeperContext.env().trust());
    if (motions.add(sender, proposal, stored && !isVoid)) {
      Motion motion = proposal.getMotion();
      stir();
      undecided.note(chain.job(), motion);
      if (motion.hasCancellation() || (sender == self && !motion.hasSuccessor())) {
        // An end is waited for by a person, whatever hand-overs have been failing.
        viewTimer.reset();
      }
      deferred
          .entrySet()
          .removeIf(entry -> consensusReplica.hear(entry.getKey(), entry.getValue()));
      advance();
    } else if (!pendingOutcomes.held().equals(told.getHeld())) {
      stir();
      advance();
    }
  }

  /** Asks for the motions that the stand names. One keeper at a time, as a value may be large. */
  private void want(int seat, Stand stand) {
    List<ByteString> wanted =
        Stream.concat(
                Stream.of(
                    stand.getHeld(),
                    stand.getPrepare().getMotion(),
                    stand.getCommit().getMotion(),
                    stand.getLock().getMotion(),
                    stand.getEntry().getLock().getMotion()),
                stand.getUndecidedList().stream())
            .distinct()
            .filter(motion -> !motion.isEmpty() && consensusReplica.motion(motion) == null)
            .limit(MAX_WANTED)
            .filter(this::isTimeToAsk)
            .toList();
    if (!wanted.isEmpty()) {
      // It says nothing else, as the votes may not be on disk yet.
      send(seat, Stand.newBuilder().setStatus(Stand.Status.SAVING).addAllWanted(wanted));
    }
  }

  private boolean isTimeToAsk(ByteString motion) {
    Long lastTick = wantedAtTick.get(motion);
    // By chance, so that a keeper that never sends it cannot always be the one asked.
    boolean due =
        lastTick == null || (ticks > lastTick + 1 && keeperContext.env().random().nextInt(3) == 0);
    if (due) {
      wantedAtTick.put(motion, ticks);
    }
    return due;
  }

  private void sendMotion(int seat, ByteString hash) {
    Proposal proposal = motions.proposal(Hash.from(hash));
    Motion motion = consensusReplica.motion(hash);
    Long lastTick = sentAtTick.get(new Sent(seat, hash));
    if (motion != null
        && (lastTick == null
            || ticks > lastTick + motion.getSerializedSize() / (SENT_BYTES_PER_TICK / 8))) {
      sentAtTick.put(new Sent(seat, hash), ticks);
      send(seat, proposal != null ? proposal : Proposal.newBuilder().setMotion(motion).build());
    }
  }

  private void advance() {
    entry.wasSaved |= holding.cardinality() >= chain.committee().shape().receipts();
    if (!stopped && !started && holding.cardinality() >= question.quorum()) {
      started = true;
      holder.started(chain, resumed);
    }
    if (stopped) {
      return;
    }
    if (pendingOutcomes.isBound()) {
      consensusReplica.setValueLoose(false);
    }
    if (started) {
      int leader = consensusReplica.awaitedLeader();
      if (leader >= 0
          && (keeperFailureDetector.isSilent(leader) || consensusReplica.hasClosed(leader))
          && consensusReplica.isPending()) {
        consensusReplica.close();
      }
      boolean behind = status() != Stand.Status.VOTING;
      consensusReplica.step();
      if (behind && status() == Stand.Status.VOTING) {
        lacking.clear(self);
        holder.caughtUp(chain);
      }
    }
    Decision decision = consensusReplica.decision();
    Votes unsaved = consensusReplica.unsaved();
    if (decision != null) {
      if (unsaved == null) {
        // The others may lack just this keeper's vote.
        speak();
      }
      holder.decided(chain, motions.withLatestAccount(decision));
    } else if (unsaved != null) {
      write(unsaved);
    } else {
      speak();
    }
  }

  /** A keeper that cannot write says nothing, so the others replace it. */
  private void write(Votes votes) {
    if (writing || ticks < retryWriteAtTick) {
      return;
    }
    writing = true;
    recordStore.putVotes(
        chain.id(),
        votes,
        written -> {
          writing = false;
          mute = !written;
          if (written) {
            consensusReplica.markSaved(votes);
          } else {
            retryWriteAtTick = ticks + 2;
            stir();
          }
          advance();
        });
  }

  private void speak() {
    Stand.Builder own = consensusReplica.stand();
    Stand stand =
        own.setChallenge(own.getChallenge() != 0 ? own.getChallenge() : leaveChallenge)
            .setHeld(pendingOutcomes.held())
            .addAllUndecided(undecided.overdue(chain.id()).map(it -> it.hash().bytes()).toList())
            .setLeaving(leaving)
            .setForGood(leaveChallenge != 0)
            .setUnstoredBytes(unstoredBytes())
            .build();
    if (!stand.equals(told)) {
      told = stand;
      owed.set(0, question.size());
    }
    owed.or(asking);
    owed.clear(self);
    owed.stream()
        .forEach(seat ->
            send(
                seat,
                stand.toBuilder().setEcho(challenges[seat]).setPleaseReply(asking.get(seat))));
    owed.clear();
    asking.clear();
  }

  private void send(int seat, Stand.Builder stand) {
    stand.setJobId(chain.id().bytes()).setEpoch(chain.epoch());
    stand.setLeaving(leaving).setForGood(leaveChallenge != 0).setUnstoredBytes(unstoredBytes());
    send(seat, KeepersMessage.newBuilder().setStand(stand));
  }

  private void send(int seat, Proposal proposal) {
    send(
        seat,
        KeepersMessage.newBuilder()
            .setProposal(
                proposal.toBuilder().setJobId(chain.id().bytes()).setEpoch(chain.epoch())));
  }

  private void send(int seat, KeepersMessage.Builder message) {
    if (!chain.committee().isVacant(seat)
        && (!keeperFailureDetector.isAbsent(seat) || message.getStand().getPleaseReply())) {
      keeperContext.send(peerAt(seat), message);
    }
  }

  private PeerId peerAt(int seat) {
    return chain.committee().keepers().get(seat).peer();
  }

  public void checkInvariants() {
    consensusReplica.checkInvariants();
  }
}
