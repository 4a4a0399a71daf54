package quarry.core.keepers;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.keepers.Limits.Load;
import quarry.core.kernel.Disk;
import quarry.model.Hash;
import quarry.wire.Busy;
import quarry.wire.KeepersMessage;

/** Decides whether this peer takes on another job. */
final class Door {
  static final Busy DISK_FULL = busy(Busy.Cause.DISK_FULL, "the keepers' disks are full");

  private static final String TEST_TABLE = "keeper_disk_test_1";
  private static final int MAX_WAITING = 4096;

  private final Context context;
  private final Store store;
  private final Vault vault;
  private final Tokens tokens;
  private final Limits limits;
  private final List<Consumer<Boolean>> waitingForDisk = new ArrayList<>(0);

  private boolean leaving;

  Door(Context context, Store store, Vault vault, Tokens tokens, Limits limits) {
    this.context = context;
    this.store = store;
    this.vault = vault;
    this.tokens = tokens;
    this.limits = limits;
  }

  static Busy busy(Busy.Cause cause, String reason) {
    int retryAfterMs = cause == Busy.Cause.DISK_FULL ? 60_000 : 5_000;
    return Busy.newBuilder()
        .setCause(cause)
        .setReason(reason)
        .setRetryAfterMs(retryAfterMs)
        .build();
  }

  boolean isLeaving() {
    return leaving;
  }

  void setLeaving(boolean leaving) {
    this.leaving = leaving;
  }

  void receive(PeerId from, KeepersMessage.Probe probe) {
    KeepersMessage.Willing.Builder reply =
        KeepersMessage.Willing.newBuilder().setCall(probe.getCall());
    Busy overload = overload(OwnerId.from(probe.getOwnerKey()), 1);
    if (overload != null) {
      context.send(from, KeepersMessage.newBuilder().setWilling(reply.setBusy(overload)));
      return;
    }
    testDisk(writable -> {
      if (writable) {
        ByteString token = tokens.issue();
        Hash digest = Statements.willing(probe.getPlace(), token);
        reply.setToken(token).setSignature(context.sign(digest));
      } else {
        reply.setBusy(DISK_FULL);
      }
      context.send(from, KeepersMessage.newBuilder().setWilling(reply));
    });
  }

  /**
   * Finds a full disk while the client can still be told "busy" on anyone's word. Callers share a
   * write, and those beyond a bound get no answer.
   */
  void testDisk(Consumer<Boolean> writable) {
    if (waitingForDisk.size() >= MAX_WAITING) {
      return;
    }
    waitingForDisk.add(writable);
    if (waitingForDisk.size() == 1) {
      // The value changes, since a database may skip a write that changes nothing.
      ByteString value = ByteString.copyFromUtf8("" + context.env().random().nextLong());
      Disk.Change change = new Disk.Change(TEST_TABLE, ByteString.copyFromUtf8("test"), value);
      context.env().disk().write(List.of(change), this::tested);
    }
  }

  /** Why there is no room for the researcher within that many times the limits, or null. */
  @Nullable Busy overload(OwnerId researcher, int times) {
    if (leaving) {
      return busy(Busy.Cause.TOO_FEW_PEERS, "keepers are shutting down");
    }
    Load mine = store.loadOf(researcher);
    Load all = store.total();
    // Values share their room with running jobs' data. One researcher gets half, and all 3/4.
    long eighthBytes = context.env().payloadDisk().roomBytes() / 8;
    if (mine.runningJobs() >= times * limits.perResearcher().runningJobs()) {
      return busy(Busy.Cause.OVERLOAD, "you have too many unfinished jobs");
    } else if (all.runningJobs() >= times * limits.perKeeper().runningJobs()) {
      return busy(Busy.Cause.OVERLOAD, "the grid has too many unfinished jobs");
    } else if (isFull(mine, limits.perResearcher(), times)) {
      return busy(Busy.Cause.DISK_FULL, "your jobs and results fill your share of the disks");
    } else if (isFull(all, limits.perKeeper(), times)) {
      return busy(Busy.Cause.DISK_FULL, "the keepers have no room for more results");
    } else if (vault.bytes() > (5L + times) * eighthBytes) {
      return DISK_FULL;
    } else if (vault.bytesFor(researcher) > 4L * times * eighthBytes) {
      return busy(Busy.Cause.DISK_FULL, "your share of the disks is full of large results");
    }
    return null;
  }

  private void tested(boolean written) {
    boolean writable = written && context.env().disk().hasRoom();
    if (written && !writable) {
      context.blobs().emptyCache();
    }
    List<Consumer<Boolean>> waiting = List.copyOf(waitingForDisk);
    waitingForDisk.clear();
    waiting.forEach(waiter -> waiter.accept(writable));
  }

  private static boolean isFull(Load load, Load limit, int times) {
    return load.records() >= times * limit.records() || load.bytes() >= times * limit.bytes();
  }
}
