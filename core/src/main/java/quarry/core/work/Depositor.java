package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Facts;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.graph.Root;
import quarry.core.homes.LedgerLookups;
import quarry.core.homes.LedgerWriter;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.placement.Checkpoints;
import quarry.core.placement.Ledgers;
import quarry.model.Hash;
import quarry.wire.Ledger;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Progress;

/** Keeps what one holding has done at the task's homes, and at its lender's if that vanishes. */
final class Depositor {
  private static final int MAX_TRAIL = 64;

  private final JobShare jobShare;
  private final Root root;
  private final Env env;
  private final LedgerWriter ledgerWriter;

  /** How long others had the task before this peer, by its lender's word. */
  private final long inheritedMs;

  /** The task that the latest lender holds. A keeper holds none. */
  private @Nullable Hash lenderTaskId;

  private List<Ledger.Entry> trail = List.of();
  private long depositedMicros;
  private int ticks;
  private int depositedTick;

  Depositor(JobShare jobShare, Root root, long inheritedMs) {
    this.jobShare = jobShare;
    this.root = root;
    this.inheritedMs = inheritedMs;
    env = jobShare.jobContext.services().env();
    ledgerWriter = depositsOf(root.node().id());
  }

  long ageMs() {
    return 1 + inheritedMs + env.clock().nowMs() - root.sinceMs();
  }

  /** Says under which task this one was found, and by which cuts. */
  void setOrigin(ByteString taskId, List<Ledger.Entry> cuts) {
    lenderTaskId = taskId.isEmpty() ? null : Hash.from(taskId);
    trail = cuts.stream().filter(Ledger.Entry::hasCut).limit(MAX_TRAIL).toList();
  }

  /** Empty if its lenders are the job's keepers. */
  ByteString origin() {
    return lenderTaskId == null ? ByteString.EMPTY : lenderTaskId.bytes();
  }

  /** Whether its homes hold work that is worth reading. */
  boolean hasHistory() {
    return inheritedMs > 0 || root.node().isStored();
  }

  /** {@code kept} are the nodes that are about to become holdings of their own. */
  Ledger ledger(Set<Node> kept) {
    return Ledgers.of(jobShare.placement, root, ageMs(), kept);
  }

  /** It names no facts, since this peer may be gone when a home asks for them. */
  void deposit(Ledger ledger) {
    deposit(ledger, (_, _) -> false);
  }

  private void deposit(Ledger ledger, BiPredicate<PeerId, Ledger.Entry> isExpectedAt) {
    ledgerWriter.update(ledger, isExpectedAt);
    root.node().setStored();
    root.deposited(env.clock().nowMs());
  }

  /** Brings homes that hold an earlier ledger up to date. */
  void update() {
    if (root.node().isStored() && hasLedger()) {
      deposit(ledger(Set.of()));
    }
  }

  /** A short loan is cheaper to run again than to store, and so is a little more work. */
  void tick(long doneMicros) {
    // Work is news when it is done, and again when its check or its loan ends.
    Progress.Builder finished = root.finished();
    long micros = doneMicros + finished.getCpuMicros() + finished.getCheckCpuMicros();
    boolean isDue =
        ++ticks - depositedTick >= Timings.DEPOSIT_TICKS
            // Before a backup can be due: it may find this holder released, and only the homes
            // left.
            || !root.node().isStored()
            || Math.abs(micros - depositedMicros) >= Timings.DEPOSIT_MICROS;
    if (ticks > 1
        && isDue
        && hasLedger()
        && ticks - depositedTick >= jobShare.jobContext.jobQueue().pace().ticks()) {
      depositedTick = ticks;
      depositedMicros = micros;
      LedgerLookups readings = jobShare.jobContext.services().readings();
      deposit(ledger(Set.of()), (home, it) -> readings.expectsAt(root.node().id(), home, it));
      Checkpoints.offer(jobShare.placement, root, ageMs(), false);
    }
  }

  /** This peer gives the task back, and may not be there when the next asks for its payloads. */
  void depositLast(Set<Node> kept) {
    deposit(ledger(kept));
    Checkpoints.offer(jobShare.placement, root, ageMs(), true);
  }

  void lacking(PeerId home, List<Long> tasks) {
    ledgerWriter.lacking(home, tasks);
  }

  void unreachable(PeerId peer) {
    ledgerWriter.unreachable(peer);
  }

  /** Tells whoever takes the lender's task next that this part of it is done, or in hand. */
  void leaveNote() {
    if (lenderTaskId != null) {
      env.monitor().count("loans_orphan_notes", 1);
      List<Ledger.Entry> entries = new ArrayList<>(trail);
      entries.add(Ledgers.note(root.node(), env.self().peer()));
      List<Payload> named = Facts.payloads(entries.getLast().getFact());
      depositsOf(lenderTaskId)
          .note(entries, jobShare.jobContext.services().payloads().stock(named));
    }
  }

  /** What has been folded into an outcome is in the ledger until that is certified. */
  private boolean hasLedger() {
    Node node = root.node();
    Outcome outcome = node.outcome();
    // A top join that fails drops its other parts, which the last ledger still has for a reader.
    return !root.isOneStep()
        && !node.task().getSeat()
        && (outcome == null || outcome.getFailure().getTopParts() == 0)
        && (node.isOpen() || (node.isStored() && node.evidence() instanceof OwnEvidence));
  }

  private LedgerWriter depositsOf(Hash taskId) {
    return new LedgerWriter(
        env, jobShare.jobContext.services().standing().members(), jobShare.job, taskId);
  }
}
