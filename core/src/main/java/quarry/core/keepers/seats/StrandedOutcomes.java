package quarry.core.keepers.seats;

import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.Undecided;
import quarry.model.Hash;
import quarry.wire.KeepersMessage;
import quarry.wire.Proposal;

/**
 * Copies the certified outcome of a job that has lost its quorum to the other holders of its
 * record. No heir can be seated then, so it would else be lost with the last keepers.
 */
public final class StrandedOutcomes {
  private static final long RESEND_MS = 20_000;
  private static final int MAX_SENT = 1_024;

  private record Sent(Hash job, PeerId to) {}

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final Undecided undecided;
  private final StandIn standIn;
  private final Lru<Sent, Long> sentMs = new Lru<>(MAX_SENT);

  StrandedOutcomes(
      KeeperContext keeperContext, RecordStore recordStore, Undecided undecided, StandIn standIn) {
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.undecided = undecided;
    this.standIn = standIn;
  }

  boolean wants(Entry entry) {
    Chain chain = entry.chain;
    if (chain == null || entry.hasEnded() || !entry.durable) {
      return false;
    }
    if (chain.committee().seatOf(keeperContext.self()) >= 0 || hasQuorum(chain.committee())) {
      return false;
    }
    standIn.voidDiscredited(chain);
    return undecided.outcome(entry.id) == null;
  }

  private boolean hasQuorum(Committee committee) {
    return committee.seatedPeers().stream().filter(keeperContext.members()::isAlive).count()
        >= committee.shape().quorum();
  }

  void send(PeerId to, Entry entry) {
    Undecided.Waiting outcome = undecided.outcome(entry.id);
    Sent sent = new Sent(entry.id, to);
    if (outcome != null
        && sentMs.getOrDefault(sent, Long.MIN_VALUE) < keeperContext.nowMs() - RESEND_MS) {
      sentMs.put(sent, keeperContext.nowMs());
      Proposal.Builder proposal =
          Proposal.newBuilder()
              .setJobId(entry.id.bytes())
              .setEpoch(entry.rank - 1)
              .setMotion(outcome.motion());
      keeperContext.send(to, KeepersMessage.newBuilder().setProposal(proposal));
    }
  }

  /** Throws {@link quarry.model.Malformed} if the outcome is not certified. */
  public void receive(PeerId from, Proposal proposal) {
    Entry entry = recordStore.find(Hash.from(proposal.getJobId()));
    if (entry != null && entry.chain != null && proposal.getMotion().hasOutcome() && wants(entry)) {
      standIn.receive(entry.chain, proposal.getMotion(), List.of(from));
    }
  }
}
