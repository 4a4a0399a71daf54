package quarry.core.keepers.consensus;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.record.Stripes;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.SeatTokens;
import quarry.core.members.Member;
import quarry.wire.Ballot;
import quarry.wire.KeepersMessage;
import quarry.wire.Motion;
import quarry.wire.Proposal;
import quarry.wire.Seat;
import quarry.wire.Seating;

/** Finds a committee's successor when a keeper is lost, and judges those that others propose. */
final class Reconfiguration {
  /** The keepers take turns, so that usually there is just one proposal. */
  private static final int TICKS_PER_TURN = 4;

  /** How far down the order a proposal may reach at once: member lists differ a little. */
  private static final int SLACK = 2;

  /** Keepers often go together, and the first to warn must not take the rest for ones that stay. */
  private static final int TICKS_FOR_WARNINGS = 3;

  /** How long the same keepers must be away before a hand-over does without their receipts. */
  private static final int TICKS_FOR_THE_ABSENT = 30;

  private static final int TICKS_BETWEEN_DOUBTS = 4;

  private static final int NEVER = Integer.MAX_VALUE / TICKS_PER_TURN;
  private static final int MAX_SKIPPED = KeeperContext.REACH * 3 / 4;
  private static final long COPIED_BYTES_PER_TICK = 1 << 20;
  private static final int LEAST_TICKS_PER_SKIP = 2;

  /** Tried beside a slow heir. All may be behind one link, where each delays the others' copies. */
  private static final int RESERVES = 3;

  private final KeeperContext keeperContext;
  private final Chain chain;
  private final Committee committee;
  private final int self;
  private final KeeperFailureDetector keeperFailureDetector;
  private final IntPredicate turnedAway;
  private final HandOverQueue queue;
  private final BooleanSupplier hasMotion;
  private final Runnable stir;
  private final long ticksPerSkip;
  private final Map<PeerId, KeepersMessage.Acceptance> accepted = new HashMap<>();
  private final List<PeerId> invited = new ArrayList<>();
  private final Set<PeerId> declined = new HashSet<>();
  private final Set<PeerId> slow = new HashSet<>();
  private BitSet away = new BitSet();
  private int awayTicks;
  private int lossTicks;
  private int proposingTicks;

  /**
   * @param turnedAway says whether a seat's keeper is there, and has never held the job
   * @param hasMotion says whether this keeper has something to vote for already
   * @param stir runs when it needs ticks
   */
  Reconfiguration(
      KeeperContext keeperContext,
      Chain chain,
      int self,
      KeeperFailureDetector keeperFailureDetector,
      HandOverQueue queue,
      IntPredicate turnedAway,
      BooleanSupplier hasMotion,
      Runnable stir) {
    this.queue = queue;
    this.hasMotion = hasMotion;
    this.stir = stir;
    this.turnedAway = turnedAway;
    this.keeperContext = keeperContext;
    this.chain = chain;
    this.committee = chain.committee();
    this.self = self;
    this.keeperFailureDetector = keeperFailureDetector;
    long bytes =
        chain.job().blobBytes() + Stripes.shareBytes(committee.shape(), chain.job().inputBytes());
    ticksPerSkip = LEAST_TICKS_PER_SKIP + bytes / COPIED_BYTES_PER_TICK;
  }

  /**
   * Invites keepers if it is this one's turn. Returns a proposal if it has one. The queue keeps
   * hand-overs few, so their waits count all the beats since the last tick.
   */
  @Nullable Proposal tick(int beats) {
    awayTicks = away.equals(keeperFailureDetector.away()) ? awayTicks + beats : 0;
    away = keeperFailureDetector.away();
    BitSet lost = keeperFailureDetector.lost();
    if (lost.isEmpty()) {
      invited.clear();
      lossTicks = 0;
      proposingTicks = 0;
      close();
      return null;
    }
    lossTicks += lossTicks == 0 ? 1 : beats;
    if (lossTicks <= turn(lost) * TICKS_PER_TURN || hasMotion.getAsBoolean()) {
      return null;
    }
    Proposal proposal = propose(lost, false);
    if (proposal == null) {
      invite(lost);
    }
    return proposal;
  }

  /**
   * A keeper has warned that it goes, and may have only seconds. The first in turn acts at once.
   */
  void hurry() {
    BitSet lost = keeperFailureDetector.lost();
    if (turn(lost) == 0 && invited.isEmpty()) {
      invite(lost);
    }
  }

  /** Its place in the queue has come. */
  void resume() {
    BitSet lost = keeperFailureDetector.lost();
    stir.run();
    if (!lost.isEmpty() && turn(lost) != NEVER && !hasMotion.getAsBoolean()) {
      invite(lost);
    }
  }

  boolean isInviting() {
    return proposingTicks > 0;
  }

  boolean isQueued() {
    return queue.isWaiting(this);
  }

  void close() {
    queue.end(this);
  }

  /** Those that stay come first, and then those that have warned, since all may be going. */
  private int turn(BitSet lost) {
    int size = committee.shape().fullSize();
    if (!lost.get(self)) {
      return self - lost.get(0, self).cardinality();
    }
    return keeperFailureDetector.stepsDown(self)
        ? size
            - lost.cardinality()
            + (int) IntStream.range(0, self).filter(keeperFailureDetector::stepsDown).count()
        : NEVER;
  }

  /** Returns a proposal if this acceptance was the last that one needed. */
  @Nullable Proposal accept(Identity from, KeepersMessage.Acceptance acceptance) {
    if (!invited.contains(from.peer()) || acceptance.getEpoch() != chain.epoch() + 1) {
      return null;
    }
    Committee.verify(
        keeperContext.signatures(),
        from,
        Statements.receipt(chain.id(), acceptance.getEpoch(), acceptance.getToken()),
        acceptance.getReceipt());
    if (acceptance.getToken().size() != SeatTokens.BYTES) {
      return null;
    }
    accepted.put(from.peer(), acceptance);
    return propose(keeperFailureDetector.lost(), !accepted.keySet().containsAll(invited));
  }

  /** Whether the successor differs only by the next peers in order, in the seats of lost ones. */
  boolean isFair(Committee successor) {
    BitSet changed = changedSeats(successor);
    BitSet lost = keeperFailureDetector.lost();
    List<PeerId> next =
        KeeperContext.peers(
            candidates(lost, lost.cardinality() + SLACK + skipped(lost, lossTicks)));
    return changed.stream()
            .anyMatch(seat ->
                !successor.isVacant(seat) || mayVacateSpare(seat) || isBare() || isDeadWeight(seat))
        && changed.stream()
            .allMatch(seat ->
                successor.isVacant(seat)
                    ? keeperFailureDetector.isAway(seat) || mayVacateSpare(seat)
                    : lost.get(seat) && next.contains(successor.keepers().get(seat).peer()));
  }

  /** Whether a quorum has given receipts, and all who have not are away and keep their seats. */
  boolean lacksOnlyTheAbsent(Committee successor, List<Ballot> receipts) {
    return receipts.size() >= successor.shape().quorum()
        && IntStream.range(0, successor.shape().size())
            .filter(seat -> !successor.isVacant(seat))
            .filter(seat -> receipts.stream().noneMatch(receipt -> receipt.getSeat() == seat))
            .allMatch(seat ->
                !committee.isVacant(seat)
                    && keeperFailureDetector.isAway(seat)
                    && successor
                        .seating()
                        .getSeats(seat)
                        .equals(committee.seating().getSeats(seat)));
  }

  /**
   * Whether a keeper that restarted now would find too few to catch up from, and a vacant seat can
   * mend that.
   */
  private boolean isBare() {
    return reachable() <= committee.answersNeeded()
        && committee.voters() > committee.shape().leastVoters();
  }

  /** Such a seat can only keep restarted keepers waiting, so there is no cost in vacating it. */
  private boolean isDeadWeight(int seat) {
    return keeperFailureDetector.isForsaken(seat)
        && committee.shape().spare() != FaultTolerance.Spare.SEATED
        && committee.voters() > committee.shape().leastVoters()
        && !hasCandidates();
  }

  /** Only roughly, so that the keepers propose the same. The least likely to return is 0. */
  private int chanceOfReturn(int seat) {
    if (keeperFailureDetector.isForsaken(seat)) {
      return 0;
    }
    return keeperFailureDetector.awayTicks(seat) > awayTicks + TICKS_FOR_THE_ABSENT ? 1 : 2;
  }

  private int reachable() {
    return committee.shape().fullSize() - keeperFailureDetector.away().cardinality();
  }

  /** One that cannot write may be counted: perhaps only its payloads fail. */
  private long mayVote() {
    return IntStream.range(0, committee.shape().fullSize())
        .filter(seat -> !keeperFailureDetector.isSilent(seat))
        .count();
  }

  /** Whether a hand-over that is short of receipts would still be better than none. */
  private boolean doesWithoutTheAbsent(boolean hasHeirs) {
    return awayTicks >= TICKS_FOR_THE_ABSENT
        && away.equals(keeperFailureDetector.away())
        && (isBare() || hasHeirs || away.stream().anyMatch(this::isDeadWeight));
  }

  /**
   * That lowers the quorum, so it is worth a hand-over even with no heir, if such a quorum stays.
   * For a keeper that only lacks room, the quorum must have some.
   */
  private boolean mayVacateSpare(int seat) {
    FaultTolerance shape = committee.shape();
    IntPredicate useless =
        keeperFailureDetector.isGone(seat)
            ? keeperFailureDetector::isGone
            : keeperFailureDetector::isLost;
    return shape.spare() == FaultTolerance.Spare.SEATED
        && useless.test(seat)
        && IntStream.range(0, shape.size()).filter(useless.negate()).count()
            >= shape.withoutSpare().quorum();
  }

  private boolean wouldVacateSpare(int seat) {
    return mayVacateSpare(seat)
        && (!keeperFailureDetector.isGoing(seat) || lossTicks >= TICKS_FOR_WARNINGS);
  }

  BitSet changedSeats(Committee successor) {
    BitSet changed = new BitSet();
    for (int seat = 0; seat < successor.shape().size(); seat++) {
      changed.set(
          seat,
          seat == committee.shape().size()
              || committee.isVacant(seat) != successor.isVacant(seat)
              || !committee
                  .keepers()
                  .get(seat)
                  .peer()
                  .equals(successor.keepers().get(seat).peer()));
    }
    return changed;
  }

  private void invite(BitSet lost) {
    if (mayVote() < committee.shape().quorum() || (isQueued() && !mayBegin(lost))) {
      return;
    }
    List<PeerId> guests = new ArrayList<>(KeeperContext.peers(candidates(lost, reach(lost))));
    List<PeerId> reserves =
        guests.stream()
            .filter(guest -> !declined.contains(guest))
            .skip(lost.cardinality() + proposingTicks / ticksPerSkip)
            .toList();
    guests.removeIf(guest -> reserves.contains(guest) && slow.contains(guest));
    // With too few heirs, one that is going keeps its seat, and more seats are filled than were.
    List<PeerId> present =
        IntStream.range(0, committee.shape().size())
            .filter(seat -> !lost.get(seat) || keeperFailureDetector.isGoing(seat))
            .mapToObj(seat -> committee.keepers().get(seat).peer())
            .toList();
    boolean full =
        (!guests.isEmpty() || lost.stream().anyMatch(this::wouldVacateSpare))
            && present.size() + guests.size() >= committee.shape().withoutSpare().receipts();
    if (!(full || doesWithoutTheAbsent(!guests.isEmpty())) || !mayBegin(lost)) {
      return;
    }
    guests.addAll(present);
    // An invitation may hold the whole record, so it is repeated ever more rarely.
    boolean repeat = Integer.bitCount(proposingTicks) == 1 || proposingTicks % 32 == 0;
    proposingTicks++;

    for (PeerId guest : guests) {
      // One that is slow to sign may have a disk that hangs, and the next roll call is far off.
      if (proposingTicks > TICKS_FOR_THE_ABSENT
          && proposingTicks % TICKS_BETWEEN_DOUBTS == 0
          && committee.seatOf(guest) >= 0
          && !accepted.containsKey(guest)) {
        keeperFailureDetector.doubt(committee.seatOf(guest));
      }
      if (!invited.contains(guest) || (repeat && !accepted.containsKey(guest))) {
        KeepersMessage.Invite.Builder invite =
            KeepersMessage.Invite.newBuilder().setJobId(chain.id().bytes());
        if (committee.seatOf(guest) < 0) {
          invite
              .setRecord(chain.record())
              .setValueBytes(keeperFailureDetector.neededBytes())
              .setSeats(seatsToShare(lost))
              .setOnlyIfFast(reserves.contains(guest))
              .setOnlyVacancies(lost.stream().allMatch(committee::isVacant))
              .setIsNew(lost.stream().allMatch(turnedAway));
        }
        keeperContext.send(guest, KeepersMessage.newBuilder().setInvite(invite));
      }
    }
    invited.clear();
    invited.addAll(guests);
    accepted.keySet().retainAll(guests);
  }

  private boolean mayBegin(BitSet lost) {
    return isInviting() || queue.claim(this, lost.cardinality(), turn(lost));
  }

  /** With {@code whole}, only a successor in which every keeper has given its receipt. */
  private @Nullable Proposal propose(BitSet lost, boolean whole) {
    accepted
        .entrySet()
        .removeIf(it -> committee.seatOf(it.getKey()) < 0 && lacksShares(it.getValue(), lost));
    if (accepted.size() < committee.shape().withoutSpare().quorum()) {
      return null;
    }
    List<Member> heirs = new ArrayList<>(candidates(lost, reach(lost)));
    boolean awaited = heirs.removeIf(heir -> !accepted.containsKey(heir.peer()));
    boolean lean = !whole && doesWithoutTheAbsent(!heirs.isEmpty());
    if ((heirs.isEmpty() && !lean && lost.stream().noneMatch(this::wouldVacateSpare))
        || lost.isEmpty()
        || (whole && awaited && heirs.size() < lost.cardinality())) {
      return null;
    }
    Seating.Builder seating = committee.seating().toBuilder();
    List<Ballot> receipts = new ArrayList<>();
    List<Identity> keepers = new ArrayList<>(committee.keepers());
    // The silent ones first, as they can give no receipt.
    for (int seat :
        lost.stream()
            .boxed()
            .sorted(Comparator.comparing(keeperFailureDetector::isGoing))
            .toList()) {
      // The same person may come back with another machine, but only into their own seat.
      Identity old = seat < keepers.size() ? keepers.get(seat) : null;
      heirs.stream()
          .map(Member::identity)
          .filter(heir ->
              keepers.stream().noneMatch(k -> !k.equals(old) && k.person().equals(heir.person())))
          .findFirst()
          .ifPresent(heir -> {
            if (old == null) {
              keepers.add(heir);
              seating.addSeats(Seat.getDefaultInstance());
            } else {
              keepers.set(seat, heir);
            }
          });
    }
    // Of those with no heir, one that can give no receipt, if there is one.
    int spare =
        lost.stream()
            .filter(seat ->
                wouldVacateSpare(seat) && keepers.get(seat).equals(committee.keepers().get(seat)))
            .boxed()
            .min(Comparator.comparing(seat -> accepted.containsKey(keepers.get(seat).peer())))
            .orElse(-1);
    for (int seat = 0; seat < keepers.size(); seat++) {
      KeepersMessage.Acceptance acceptance = accepted.get(keepers.get(seat).peer());
      if (acceptance != null && seat != spare) {
        Seat.Builder taken = Seat.newBuilder().setKeeper(keepers.get(seat).credential());
        seating.setSeats(seat, taken.setToken(acceptance.getToken()));
        receipts.add(ConsensusReplica.ballot(seat, acceptance.getReceipt()));
      }
    }
    FaultTolerance shape = committee.shape();
    for (int seat :
        IntStream.range(0, keepers.size())
            .boxed()
            .sorted(Comparator.comparingInt(this::chanceOfReturn))
            .toList()) {
      if ((seat == spare
              || (isWorthVacating(seat, lean) && !accepted.containsKey(keepers.get(seat).peer())))
          && voters(seating) > shape.leastVoters()) {
        seating.getSeatsBuilder(seat).setVacant(true);
      }
    }
    int needed =
        shape.allowsSpare()
            ? Math.max(voters(seating), shape.withoutSpare().receipts())
            : whole ? keepers.size() : shape.receipts();
    if (receipts.size() < needed && !(lean && isWorthProposing(seating.build(), receipts))) {
      return null;
    }
    return Proposal.newBuilder()
        .setMotion(Motion.newBuilder().setSuccessor(seating))
        .addAllReceipts(receipts)
        .build();
  }

  /** One that only cannot write may soon vote again, so it stays if its receipt can be spared. */
  private boolean isWorthVacating(int seat, boolean lean) {
    return keeperFailureDetector.isSilent(seat)
        || (keeperFailureDetector.isAway(seat) && (lean || committee.shape().lying() == 0));
  }

  /** An heir may get any of the lost seats, so it copies the inputs of them all. */
  private ByteString seatsToShare(BitSet lost) {
    return chain.job().inputBytes() == 0
        ? ByteString.EMPTY
        : ByteString.copyFrom(lost.toByteArray());
  }

  private boolean lacksShares(KeepersMessage.Acceptance heirs, BitSet lost) {
    BitSet copied = BitSet.valueOf(heirs.getSeats().asReadOnlyByteBuffer());
    return chain.job().inputBytes() > 0 && !lost.stream().allMatch(copied::get);
  }

  private static int voters(Seating.Builder seating) {
    return (int) seating.getSeatsList().stream().filter(seat -> !seat.getVacant()).count();
  }

  private boolean isWorthProposing(Seating seating, List<Ballot> receipts) {
    Committee successor = new Committee(seating, keeperContext.signatures());
    return isFair(successor) && lacksOnlyTheAbsent(successor, receipts);
  }

  boolean hasCandidates() {
    return !declined.containsAll(
        KeeperContext.peers(candidates(keeperFailureDetector.lost(), declined.size() + 1)));
  }

  void regretted(PeerId heir, boolean isSlow) {
    Set<PeerId> alike = isSlow ? slow : declined;
    if (alike.size() < KeeperContext.REACH) {
      alike.add(heir);
    }
  }

  /** They may have found room since. */
  void forgetRegrets() {
    declined.clear();
  }

  private int reach(BitSet lost) {
    return lost.cardinality() + skipped(lost, proposingTicks);
  }

  /**
   * The longer a loss lasts, the more of the next peers may have been silent. Those that say that
   * they are full or slow get no time to copy.
   */
  private int skipped(BitSet lost, int ticks) {
    long skipped = Math.clamp(unfit(lost), ticks / ticksPerSkip, ticks / LEAST_TICKS_PER_SKIP);
    return (int) Math.min(MAX_SKIPPED, skipped);
  }

  /** How much further down the line to look because of those. */
  private int unfit(BitSet lost) {
    if (declined.isEmpty() && slow.isEmpty()) {
      return 0;
    }
    int wanted = lost.cardinality();
    int full = 0;
    boolean isLate = false;
    for (Member heir : candidates(lost, wanted + declined.size())) {
      if (declined.contains(heir.peer())) {
        full++;
      } else if (wanted-- > 0) {
        isLate |= slow.contains(heir.peer());
      } else {
        break;
      }
    }
    return full + (isLate ? RESERVES : 0);
  }

  private List<Member> candidates(BitSet lost, int count) {
    return keeperContext.closest(chain.id().a(), committee.shape().size() + count).stream()
        .filter(member ->
            isOutsider(member, lost) && chain.job().electorate().admits(member.identity()))
        .limit(count)
        .toList();
  }

  private boolean isOutsider(Member member, BitSet lost) {
    for (int seat = 0; seat < committee.shape().size(); seat++) {
      Identity keeper = committee.keepers().get(seat);
      if ((keeper.peer().equals(member.peer()) && !committee.isVacant(seat))
          || (!lost.get(seat) && keeper.person().equals(member.person()))) {
        return false;
      }
    }
    return true;
  }
}
