package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.storage.KeeperLimits.Load;
import quarry.core.kernel.Disk;
import quarry.core.transport.DefaultCaps;
import quarry.model.Hash;
import quarry.wire.Busy;
import quarry.wire.KeepersMessage;

/** Decides whether this peer takes on another job. */
public final class Admission {
  public static final Busy DISK_FULL = busy(Busy.Cause.DISK_FULL, "the keepers' disks are full");

  static final String HOW_TO_FREE = "; `quarry cancel --drop-files ID` frees a job's inputs";

  private static final int MAX_WAITING = 4096;

  // Any member can call a job saved, so even saved work has bounds, far beyond the limits.
  private static final long MAX_HEAP_BYTES = 256 << 20;
  private static final long MAX_RESEARCHER_BYTES = 32L << 30;

  public final SeatOffers seatOffers;

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final ValuePins valuePins;
  private final InputShares inputs;
  private final SeatTokens seatTokens;
  private final KeeperLimits keeperLimits;
  private final List<Consumer<Boolean>> waitingForDisk = new ArrayList<>(0);

  private BooleanSupplier isBehind = () -> false;
  private boolean leaving;
  private boolean fillsCommittees;
  private long challenge;

  public Admission(
      KeeperContext keeperContext,
      RecordStore recordStore,
      ValuePins valuePins,
      InputShares inputs,
      SeatTokens seatTokens,
      KeeperLimits keeperLimits) {
    this.inputs = inputs;
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.valuePins = valuePins;
    this.seatTokens = seatTokens;
    this.keeperLimits = keeperLimits;
    seatOffers = new SeatOffers(keeperContext.env().clock());
  }

  public static Busy busy(Busy.Cause cause, String reason) {
    int retryAfterMs = cause == Busy.Cause.DISK_FULL ? 60_000 : 5_000;
    return Busy.newBuilder()
        .setCause(cause)
        .setReason(reason)
        .setRetryAfterMs(retryAfterMs)
        .build();
  }

  /** Turns new jobs away while the saved ones wait for their hand-overs. */
  public void yieldWhile(BooleanSupplier isBehind) {
    this.isBehind = isBehind;
  }

  public boolean isLeaving() {
    return leaving;
  }

  public boolean isLeavingForGood() {
    return challenge != 0;
  }

  /**
   * New for each try to leave for good, and else 0. A word that echoes it was spoken since the try
   * began, so of two peers that leave, only the first can count on the other.
   */
  public long challenge() {
    return challenge;
  }

  public void setLeaving(boolean leaving, boolean forGood) {
    this.leaving = leaving;
    if (!forGood) {
      challenge = 0;
    } else if (challenge == 0) {
      challenge = keeperContext.env().random().nextLong() | 1;
    }
  }

  /** Whether it takes first seats although it is leaving, as too few others are there. */
  public void setFillsCommittees(boolean fillsCommittees) {
    this.fillsCommittees = fillsCommittees;
  }

  public void receive(Identity gateway, KeepersMessage.Probe probe) {
    PeerId from = gateway.peer();
    if (probe.getWithdrawn()) {
      inputs.uploadLoad.withdraw(probe.getPlace(), gateway.owner());
      seatOffers.withdraw(probe.getPlace(), gateway.owner());
      return;
    }
    OwnerId researcher = OwnerId.from(probe.getOwnerKey());
    KeepersMessage.Willing.Builder reply =
        KeepersMessage.Willing.newBuilder().setCall(probe.getCall());
    long bytes = probe.getBlobBytes() + probe.getInputShareBytes();
    Busy overload = overload(researcher, 1, !UploadLoad.counts(bytes));
    if (overload == null && isBehind.getAsBoolean()) {
      overload = busy(Busy.Cause.OVERLOAD, "lost keepers are being replaced in many jobs");
    }
    if (overload == null && !mayOffer(probe.getPlace(), researcher, gateway.owner())) {
      overload = busy(Busy.Cause.OVERLOAD, "too many jobs are being submitted at once");
    }
    if (overload == null && valuePins.keepsOut(probe.getBlobBytes())) {
      overload = busy(Busy.Cause.DISK_FULL, "results leave the keepers no room for the job's data");
    }
    if (overload == null) {
      overload = inputs.hindrance(researcher, probe.getInputShareBytes());
    }
    if (overload == null
        && !inputs.uploadLoad.admit(probe.getPlace(), researcher, gateway.owner(), bytes)) {
      overload = busy(Busy.Cause.OVERLOAD, "other uploads fill the keepers' lines");
    }
    if (overload != null) {
      keeperContext.send(from, KeepersMessage.newBuilder().setWilling(reply.setBusy(overload)));
      return;
    }
    seatOffers.add(probe.getPlace(), researcher, gateway.owner());
    // Side by side, so that a slow disk is waited for once.
    keeperContext.disk().confirm(_ -> {});
    testDisk(writable -> {
      if (writable) {
        keeperContext.disk().confirm(sound -> answer(from, probe, sound));
      } else {
        answer(from, probe, false);
      }
    });
  }

  /** A signed job is saved up to twice the limits. */
  private boolean mayOffer(long place, OwnerId researcher, OwnerId sponsor) {
    int ownRoom =
        2 * keeperLimits.perResearcher().runningJobs()
            - recordStore.loadOf(researcher).runningJobs();
    int room = 2 * keeperLimits.perKeeper().runningJobs() - sharedLoad().runningJobs();
    return seatOffers.fits(place, sponsor, researcher::equals, ownRoom)
        && seatOffers.fits(place, sponsor, _ -> true, room);
  }

  private void answer(PeerId to, KeepersMessage.Probe probe, boolean writable) {
    KeepersMessage.Willing.Builder reply =
        KeepersMessage.Willing.newBuilder().setCall(probe.getCall());
    if (writable) {
      ByteString token = seatTokens.issue();
      Hash digest = Statements.willing(probe.getPlace(), token);
      reply.setToken(token).setSignature(keeperContext.sign(digest));
    } else {
      reply.setBusy(DISK_FULL);
    }
    keeperContext.send(to, KeepersMessage.newBuilder().setWilling(reply));
  }

  /**
   * Finds a full disk while the client can still be told "busy" on anyone's word. Callers share a
   * write, and those beyond a bound get no answer.
   */
  public void testDisk(Consumer<Boolean> writable) {
    if (waitingForDisk.size() >= MAX_WAITING) {
      return;
    }
    waitingForDisk.add(writable);
    if (waitingForDisk.size() == 1) {
      Disk.Change change = DiskHealth.trialRow(keeperContext.env());
      keeperContext.env().disk().rehearse(List.of(change, seatTokens.naming()), this::tested);
    }
  }

  /** Whether this peer can be the gateway of such inputs. */
  public boolean affordsToPassOn(OwnerId researcher, long inputBytes) {
    return inputs.affordsToPassOn(researcher, inputBytes);
  }

  /** Whether to take over or copy a job that other peers have saved. */
  public boolean admitsSaved(OwnerId researcher) {
    return !leaving
        && recordStore.heapBytes() < MAX_HEAP_BYTES
        && recordStore.heapBytesOf(researcher) < MAX_HEAP_BYTES / 2
        && recordStore.loadOf(researcher).bytes() < MAX_RESEARCHER_BYTES;
  }

  /**
   * Why there is no room for a new job of the researcher within that many times the limits, or
   * null.
   */
  public @Nullable Busy overload(OwnerId researcher, int times) {
    return overload(researcher, times, false);
  }

  private @Nullable Busy overload(OwnerId researcher, int times, boolean isSmall) {
    if (leaving && !fillsCommittees) {
      return busy(Busy.Cause.TOO_FEW_PEERS, "keepers are shutting down");
    }
    Load mine = recordStore.loadOf(researcher);
    Load all = sharedLoad();
    if (mine.bytes() >= keeperLimits.perResearcher().bytes()
        || all.bytes() >= keeperLimits.perKeeper().bytes()) {
      mine = mine.less(inputs.repeatedBytes(researcher::equals, true));
      all = all.less(inputs.repeatedBytes(_ -> true, true));
      if (isSmall) {
        // Nobody can free a failed job's inputs, so they must not lock their researcher out.
        mine =
            mine.less(
                Math.min(inputs.endedBytes(researcher), keeperLimits.perResearcher().bytes() / 2));
      }
    }

    if (mine.runningJobs() >= times * keeperLimits.perResearcher().runningJobs()) {
      return busy(Busy.Cause.OVERLOAD, "you have too many unfinished jobs");
    } else if (all.runningJobs() >= times * keeperLimits.perKeeper().runningJobs()) {
      return busy(Busy.Cause.OVERLOAD, "the grid has too many unfinished jobs");
    } else if (isFull(mine, keeperLimits.perResearcher(), times)) {
      return busy(
          Busy.Cause.DISK_FULL, "your jobs and results fill your share of the disks" + HOW_TO_FREE);
    } else if (isFull(all, keeperLimits.perKeeper(), times)) {
      return busy(Busy.Cause.DISK_FULL, "the keepers have no room for more results");
    } else if (valuePins.isCrowded(times)) {
      return DISK_FULL;
    } else if (valuePins.exceedsShare(researcher, times)) {
      return busy(Busy.Cause.DISK_FULL, "your share of the disks is full of large results");
    }
    return null;
  }

  /** What hand-overs have brought one researcher beyond their share makes nobody else wait. */
  private Load sharedLoad() {
    Load most = Load.NONE.plus(keeperLimits.perResearcher(), 2);
    return recordStore.loads().stream()
        .reduce(Load.NONE, (sum, load) -> sum.plus(load.atMost(most), 1));
  }

  private void tested(boolean written) {
    Disk disk = keeperContext.env().disk();
    // The reserve is for the hand-overs, votes and results of saved jobs.
    long fileRoomBytes =
        keeperContext.payloads().limitBytes() / 100 * (100 - DefaultCaps.RESERVED_DISK_PERCENT);
    boolean hasRoom = disk.hasRoom() && keeperContext.payloads().heldFileBytes() <= fileRoomBytes;
    if (!hasRoom) {
      keeperContext.blobs().dropUploads();
    }
    boolean writable = written && hasRoom;
    List<Consumer<Boolean>> waiting = List.copyOf(waitingForDisk);
    waitingForDisk.clear();
    waiting.forEach(waiter -> waiter.accept(writable));
  }

  private static boolean isFull(Load load, Load limit, int times) {
    return load.records() >= times * limit.records() || load.bytes() >= times * limit.bytes();
  }
}
