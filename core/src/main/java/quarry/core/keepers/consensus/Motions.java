package quarry.core.keepers.consensus;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Trust;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.Retirement;
import quarry.core.keepers.record.Revocation;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.storage.ValuePins;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Decision;
import quarry.wire.Motion;
import quarry.wire.Progress;
import quarry.wire.Proposal;

/** The motions before one committee, each checked as far as it can be without opinion. */
public final class Motions implements ConsensusReplica.Agenda {
  private static final int MAX_ENDING_BYTES = 24 << 20;
  private static final int MAX_SUCCESSOR_BYTES = 128 << 10;

  /** Payloads come from many peers at once. A slower grid is met by each view lasting longer. */
  private static final int PAYLOAD_SPEED_UP = 16;

  /** A keeper may have to send three: the one it votes for, its lock's, and its view's. */
  private static final int PER_SENDER = 3;

  /**
   * @param successor null for an ending
   * @param saved whether an ending whose value is here, or a successor with enough receipts
   */
  private record Tabled(
      Proposal proposal, @Nullable Committee successor, boolean saved, int sender, long order) {}

  private final Chain chain;
  private final Trust trust;
  private final Reconfiguration reconfiguration;
  private final KeeperFailureDetector keeperFailureDetector;
  private final BooleanSupplier lacksRoom;
  private final Supplier<List<Hash>> lostInputs;
  private final Map<Hash, Tabled> entries = new TreeMap<>();
  private long added;

  Motions(
      Chain chain,
      Trust trust,
      Reconfiguration reconfiguration,
      KeeperFailureDetector keeperFailureDetector,
      BooleanSupplier lacksRoom,
      Supplier<List<Hash>> lostInputs) {
    this.lostInputs = lostInputs;
    this.lacksRoom = lacksRoom;
    this.trust = trust;
    this.chain = chain;
    this.reconfiguration = reconfiguration;
    this.keeperFailureDetector = keeperFailureDetector;
  }

  /** Returns whether it is new. Throws {@link Malformed} if no honest keeper could have sent it. */
  boolean add(int sender, Proposal proposal, boolean stored) {
    Motion motion = proposal.getMotion();
    Hash hash = Statements.motion(motion);
    Tabled known = entries.get(hash);
    if (known != null
        && (!stored || (known.saved() && !hasLaterAccount(motion, known.proposal().getMotion())))) {
      return false;
    }
    if (known != null
        && motion.hasSuccessor()
        && proposal.getReceiptsCount() < known.proposal().getReceiptsCount()) {
      return false;
    }
    Committee successor = null;
    boolean saved = stored;
    if (motion.hasSuccessor()) {
      requireSize(proposal);
      successor = chain.successor(motion);
      Malformed.unless(
          successor.shape().withoutSpare().equals(chain.committee().shape().withoutSpare())
              && successor.shape().size() >= chain.committee().shape().size(),
          "a successor has another shape");
      saved = successor.hasSaved(chain.id(), chain.epoch() + 1, proposal.getReceiptsList());
      reconfiguration.changedSeats(successor).stream().forEach(keeperFailureDetector::doubt);
    } else {
      requireEnding(chain, proposal);
    }
    entries.put(hash, new Tabled(proposal, successor, saved, sender, added++));
    trim(sender);
    return known == null || !known.saved();
  }

  void remove(Hash motion) {
    entries.remove(motion);
  }

  /** An account is not voted on, and a later one may have come since the motion was locked. */
  Decision withLatestAccount(Decision decision) {
    Motion tabled = find(Statements.motion(decision.getMotion()));
    return tabled != null && hasLaterAccount(tabled, decision.getMotion())
        ? decision.toBuilder().setMotion(tabled).build()
        : decision;
  }

  private static boolean hasLaterAccount(Motion motion, Motion known) {
    Progress kept = known.getAccount().getProgress();
    return motion.hasCancellation()
        && kept.getIsLagging()
        && motion.getAccount().getProgress().getCpuMicros() > kept.getCpuMicros();
  }

  public static void requireEnding(Chain chain, Proposal proposal) {
    requireSize(proposal);
    chain.requireEnding(proposal.getMotion());
  }

  private static void requireSize(Proposal proposal) {
    Malformed.unless(
        proposal.getSerializedSize()
            <= (proposal.getMotion().hasOutcome() ? MAX_ENDING_BYTES : MAX_SUCCESSOR_BYTES),
        "a motion is too large");
  }

  /** The motion with its receipts, if it has any. */
  @Nullable Proposal proposal(Hash motion) {
    Tabled entry = entries.get(motion);
    return entry == null ? null : entry.proposal();
  }

  /** How long the others may need to get the largest, as the bytes that one link carries then. */
  long carryingBytes() {
    return entries.values().stream()
        .map(Tabled::proposal)
        .mapToLong(proposal ->
            proposal.getSerializedSize()
                + ValuePins.bytesOf(Chain.payloadsOf(proposal.getMotion())) / PAYLOAD_SPEED_UP)
        .max()
        .orElse(0);
  }

  @Override
  public @Nullable Motion find(Hash motion) {
    Proposal proposal = proposal(motion);
    return proposal == null ? null : proposal.getMotion();
  }

  @Override
  public boolean accepts(Hash motion) {
    Tabled entry = entries.get(motion);
    return entry != null
        && (entry.saved()
            || (entry.successor() != null
                && reconfiguration.lacksOnlyTheAbsent(
                    entry.successor(), entry.proposal().getReceiptsList())))
        && (!entry.proposal().getMotion().hasRevocation()
            || Revocation.appliesTo(chain.job(), trust))
        && (!entry.proposal().getMotion().hasRetirement() || Retirement.isDue(chain.job(), trust))
        && (!entry.proposal().getMotion().hasNoRoom() || lacksRoom.getAsBoolean())
        && (!entry.proposal().getMotion().hasLostInput()
            || lostInputs.get().contains(Hash.from(entry.proposal().getMotion().getLostInput())))
        && (entry.successor() == null || reconfiguration.isFair(entry.successor()));
  }

  /** The outcome, else the cancellation, else a successor, else the keepers' own failures. */
  @Override
  public @Nullable Hash favourite() {
    Hash best = null;
    int bestKind = Integer.MAX_VALUE;
    for (Map.Entry<Hash, Tabled> entry : entries.entrySet()) {
      int kind = entry.getValue().proposal().getMotion().getKindCase().getNumber();
      if (kind < bestKind && accepts(entry.getKey())) {
        best = entry.getKey();
        bestKind = kind;
      }
    }
    return best;
  }

  /** Drops the sender's oldest of a kind, so that no sender can push out another's, or an end. */
  private void trim(int sender) {
    for (boolean ending : new boolean[] {true, false}) {
      entries.entrySet().stream()
          .filter(e -> e.getValue().sender() == sender)
          .filter(e -> (e.getValue().successor() == null) == ending)
          .sorted((a, b) -> Long.compare(b.getValue().order(), a.getValue().order()))
          .skip(PER_SENDER)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(entries::remove);
    }
  }
}
