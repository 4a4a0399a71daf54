package quarry.core.keepers.seats;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Chunks;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.core.keepers.storage.Undecided;
import quarry.model.Hash;
import quarry.wire.Busy;
import quarry.wire.KeepersMessage;
import quarry.wire.Motion;

/** A keeper's answers to gateways. Those that asked lately are told of each change at once. */
public final class GatewayReplies {
  public static final long WATCH_MS = 4_000;
  private static final int MAX_WATCHED_JOBS = 4_096;
  private static final int MAX_WATCHERS = 16;

  /** A gateway asks many peers, so it pulls anything larger from just one. */
  private static final int MAX_UNASKED_BYTES = 64 << 10;

  private static final class Watch {
    long untilMs;
    int knownRank;

    /** Whose job it is, if the gateway asked for it to be saved. */
    @Nullable OwnerId savesFor;

    boolean toldReceipt;
    boolean wantsAccount;
  }

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final Undecided undecided;
  private final SeatManager seatManager;
  private final Lru<Hash, Lru<PeerId, Watch>> watches = new Lru<>(MAX_WATCHED_JOBS);

  public GatewayReplies(
      KeeperContext keeperContext,
      RecordStore recordStore,
      Undecided undecided,
      SeatManager seatManager) {
    this.undecided = undecided;
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.seatManager = seatManager;
  }

  public void receive(PeerId gateway, KeepersMessage.Ask ask) {
    Hash id = Hash.from(ask.getJobId());
    if (ask.hasSave()) {
      seatManager.save(ask.getSave(), gateway);
    }
    if (ask.hasCancellation()) {
      seatManager.move(id, Motion.newBuilder().setCancellation(ask.getCancellation()).build());
    }
    Watch watch = new Watch();
    watch.untilMs = keeperContext.nowMs() + WATCH_MS;
    watch.knownRank = ask.getKnownRank();
    watch.wantsAccount = ask.getKnownRank() == Chain.ENDED;
    if (ask.hasSave()) {
      watch.savesFor = OwnerId.from(ask.getSave().getSubmission().getBody().getOwnerKey());
    }
    Entry entry = recordStore.find(id);
    if (entry != null && ask.getForResult()) {
      seatManager.askedFor(entry);
    }
    if (entry != null && !entry.hasEnded()) {
      watches.computeIfAbsent(id, _ -> new Lru<>(MAX_WATCHERS)).put(gateway, watch);
    }
    // Large inputs take a while, and the client waits only if it hears that they are being copied.
    if (entry == null
        || !ask.hasSave()
        || !seatManager.isSaving(entry)
        || entry.bytes > Chunks.CHUNK_BYTES) {
      tell(gateway, id, watch, ask);
    }
  }

  public void changed(Hash id) {
    Lru<PeerId, Watch> watchers = watches.get(id);
    if (watchers == null) {
      return;
    }
    int rank = recordStore.rank(id);
    watchers.values().removeIf(watch -> watch.untilMs < keeperContext.nowMs());
    for (Map.Entry<PeerId, Watch> watcher : watchers.entrySet()) {
      Watch watch = watcher.getValue();
      if (rank != watch.knownRank || !watch.toldReceipt) {
        tell(watcher.getKey(), id, watch, KeepersMessage.Ask.getDefaultInstance());
      }
    }
    if (watchers.isEmpty() || rank == 0 || rank == Chain.ENDED) {
      watches.remove(id);
    }
  }

  private void tell(PeerId gateway, Hash id, Watch watch, KeepersMessage.Ask ask) {
    KeepersMessage.Tell.Builder tell = KeepersMessage.Tell.newBuilder().setJobId(id.bytes());
    Entry entry = recordStore.find(id);
    CommitteeSeat tenure = seatManager.tenure(id);
    if (entry != null) {
      tell.setRank(entry.rank);
      if (watch.wantsAccount && entry.hasEnded()) {
        tell.setAccount(recordStore.record(entry).getEnd().getMotion().getAccount());
      }
      if (entry.rank > watch.knownRank
          && (ask.getPull() || entry.recordBytes <= MAX_UNASKED_BYTES)) {
        tell.setRecord(recordStore.record(entry));
      }
      watch.knownRank = entry.rank;
    }
    if (entry != null && tenure != null && (tenure.hasStarted() || !entry.onTrial)) {
      tell.setReceipt(tenure.receipt()).setStatus(tenure.status());
    }
    if (entry != null && tenure != null && entry.wasSaved && ask.getWasSaved()) {
      tell.setSaved(keeperContext.sign(Statements.saved(id)));
    }
    if (seatManager.isRunning(id)) {
      tell.setProgress(seatManager.progress(id));
      if (entry != null && tell.getProgress().getCpuMicros() > entry.shown.getCpuMicros()) {
        entry.shown = tell.getProgress();
      }
    }
    Undecided.Waiting outcome = undecided.outcome(id);
    if (outcome == null && ask.getOrVoided()) {
      outcome = undecided.voided(id);
    }
    if (outcome != null) {
      tell.setUndecidedMs(keeperContext.nowMs() - outcome.sinceMs());
      if (ask.getPullUndecided()) {
        tell.setUndecided(outcome.motion().getOutcome());
      }
      if (!tell.hasProgress()) {
        tell.setProgress(outcome.motion().getAccount().getProgress());
      }
    }
    tell.setCancelling(undecided.isCancelling(id));
    Busy hindrance = watch.savesFor == null ? null : seatManager.hindrance(id, watch.savesFor);
    if (hindrance != null) {
      tell.getRefusalBuilder().setReason(hindrance.getReason());
    }
    tell.setHasFiles(tenure != null);
    tell.setIsStuck(tenure == null && keeperContext.areFilesStuck(id));
    tell.setCramped(tenure != null && tenure.isCramped());
    tell.setMute(tenure != null && (tenure.isMute() || keeperContext.disk().isFailing()));
    watch.toldReceipt = !tell.getReceipt().isEmpty();
    keeperContext.send(gateway, KeepersMessage.newBuilder().setTell(tell));
  }
}
