package quarry.core.keepers.seats;

import java.util.BitSet;
import java.util.function.Consumer;
import quarry.core.blobs.Blobs;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.storage.Admission;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.InputShares;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.SeatTokens;
import quarry.core.keepers.storage.ValuePins;
import quarry.model.Hash;
import quarry.wire.KeepersMessage;

/** Answers an invitation to a job's next committee with a receipt, once all of it is on disk. */
public final class SeatAcceptance {
  /** Several chunks come side by side, so a shorter time may show nothing on a fair link. */
  private static final long FIRST_PACE_MS = 4_000;

  /** Half of what the keepers allow for, so they would soon pass this heir over anyway. */
  private static final long SLOW_BYTES_PER_MS = 1 << 10;

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final ValuePins valuePins;
  private final InputShares inputs;
  private final SeatTokens seatTokens;
  private final Admission admission;
  private final SeatManager seatManager;

  public SeatAcceptance(
      KeeperContext keeperContext,
      RecordStore recordStore,
      ValuePins valuePins,
      InputShares inputs,
      SeatTokens seatTokens,
      Admission admission,
      SeatManager seatManager) {
    this.inputs = inputs;
    this.valuePins = valuePins;
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.seatTokens = seatTokens;
    this.admission = admission;
    this.seatManager = seatManager;
  }

  public void receive(PeerId proposer, KeepersMessage.Invite invite) {
    Hash id = Hash.from(invite.getJobId());
    if (invite.hasRecord()) {
      seatManager.learn(invite.getRecord(), proposer, keeperContext.wallMs());
    }
    Entry entry = recordStore.find(id);
    Chain chain = entry == null || entry.hasEnded() ? null : entry.chain;
    if (entry == null || chain == null || chain.committee().seatOf(proposer) < 0) {
      return;
    }
    boolean able =
        entry.keepsBlobs
            ? seatManager.tenure(id) != null
            : hasRoom(chain.job(), invite)
                && inputs.canInherit(chain)
                && !(invite.getOnlyVacancies() && keeperContext.disk().isResting());
    // One that is going takes no new seat, but may have to keep its own.
    if (able && !entry.accepting && (!admission.isLeaving() || seatManager.tenure(id) != null)) {
      entry.onTrial = false;
      entry.accepting = true;
      Consumer<Boolean> begin = sound -> begin(proposer, invite, entry, chain, sound);
      if (entry.keepsBlobs) {
        begin.accept(true);
      } else {
        keeperContext.disk().confirm(begin);
      }
    } else if (!able && !entry.keepsBlobs) {
      decline(chain);
    }
  }

  private void begin(
      PeerId proposer, KeepersMessage.Invite invite, Entry entry, Chain chain, boolean canWrite) {
    if (canWrite && recordStore.isLatest(entry)) {
      BitSet seats = inputs.ownSeat(chain);
      if (seats.isEmpty()) {
        seats.or(BitSet.valueOf(invite.getSeats().asReadOnlyByteBuffer()));
      }
      seatManager.fetch(
          chain, seats, proposer, result -> fetched(proposer, invite, entry, chain, result));
      watchPace(entry, chain, invite.getOnlyIfFast(), FIRST_PACE_MS);
    } else {
      entry.accepting = false;
      if (!canWrite) {
        decline(chain);
      }
    }
  }

  /** Saved work outranks new work, so the limits on new jobs stop no hand-over of it. */
  private boolean hasRoom(Job job, KeepersMessage.Invite invite) {
    return (!invite.getIsNew() || admission.overload(job.owner(), 1) == null)
        && (invite.getValueBytes() == 0 || valuePins.hasRoom(job, invite.getValueBytes()));
  }

  /** The job is short of a keeper while this peer copies it, so it says if another should try. */
  private void watchPace(Entry entry, Chain chain, boolean onlyIfFast, long forMs) {
    long before = missingBytes(chain);
    long dueBytes = forMs * SLOW_BYTES_PER_MS;
    if (before <= 2 * dueBytes) {
      return;
    }
    Runnable check =
        () -> {
          if (!entry.accepting || !recordStore.isLatest(entry)) {
            return;
          }
          boolean isSlow = before - missingBytes(chain) < dueBytes;
          if (isSlow) {
            regret(chain, true);
          }
          if (isSlow && onlyIfFast) {
            entry.accepting = false;
            seatManager.releaseBlobs(chain.job());
          } else {
            watchPace(entry, chain, onlyIfFast, 2 * forMs);
          }
        };
    keeperContext.env().clock().after(forMs, check);
  }

  private long missingBytes(Chain chain) {
    return keeperContext.blobs().missingBytes(chain.id()) + inputs.missingBytes(chain);
  }

  private void fetched(
      PeerId proposer,
      KeepersMessage.Invite invite,
      Entry entry,
      Chain chain,
      Blobs.Result result) {
    if (result == Blobs.Result.DISK_FULL) {
      decline(chain);
    }
    if (result != Blobs.Result.STORED || !recordStore.isLatest(entry)) {
      stored(proposer, invite, entry, chain, false);
      return;
    }
    // One token for all who ask, as any of their proposals may win.
    entry.nextToken = entry.nextToken.isEmpty() ? seatTokens.issue() : entry.nextToken;
    Consumer<Boolean> done =
        written -> {
          if (!written) {
            decline(chain);
          }
          stored(proposer, invite, entry, chain, written);
        };
    if (entry.durable) {
      recordStore.writeNote(entry, done);
    } else {
      recordStore.write(entry, null, done);
    }
  }

  private void decline(Chain chain) {
    regret(chain, false);
  }

  /** Tells all the keepers, since one that waits to leave is seldom the one that invites. */
  private void regret(Chain chain, boolean isSlow) {
    KeepersMessage.Regret.Builder regret =
        KeepersMessage.Regret.newBuilder()
            .setJobId(chain.id().bytes())
            .setEpoch(chain.epoch())
            .setSlow(isSlow);
    for (PeerId keeper : chain.committee().seatedPeers()) {
      if (!keeper.equals(keeperContext.self())) {
        keeperContext.send(keeper, KeepersMessage.newBuilder().setRegret(regret));
      }
    }
  }

  private void stored(
      PeerId proposer, KeepersMessage.Invite invite, Entry entry, Chain chain, boolean written) {
    entry.accepting = false;
    seatManager.releaseBlobs(chain.job());
    if (!written || !recordStore.isLatest(entry)) {
      return;
    }
    int epoch = chain.epoch() + 1;
    Hash digest = Statements.receipt(entry.id, epoch, entry.nextToken);
    KeepersMessage.Acceptance.Builder acceptance =
        KeepersMessage.Acceptance.newBuilder()
            .setJobId(entry.id.bytes())
            .setEpoch(epoch)
            .setToken(entry.nextToken)
            .setSeats(invite.getSeats())
            .setReceipt(keeperContext.sign(digest));
    keeperContext.send(proposer, KeepersMessage.newBuilder().setAcceptance(acceptance));
  }
}
