package quarry.core.work;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import quarry.core.job.Job;
import quarry.wire.Progress;
import quarry.wire.Task;

/** A task that this peer has taken on, with the tree that has grown under it. */
final class Holding {
  private static final int MAX_PARTS = 6;
  private static final int PART_LEVELS = 2;

  /** Where the outcome goes. */
  interface Destination {
    /** The root has an outcome, or that has been certified. */
    void finished(Holding holding);

    /** This machine cannot finish the root. */
    void failed(Holding holding, String trouble);
  }

  final Share share;
  final Destination destination;
  final Node root;

  /** A keeper's holding, whose root is only ever lent. */
  final boolean kept;

  final Set<Loan> loans = new LinkedHashSet<>();
  Knowledge knowledge = new Knowledge();

  /** Work that is finished here or by thieves whose loans are closed. */
  final Progress.Builder finished = Progress.newBuilder();

  /** Whether its snapshot has changed since its homes last heard. */
  boolean dirty;

  /** How long others had the task before this peer, by its lender's word. */
  long inheritedMs;

  /** The age of the snapshot that it began from. That may be a lie, so it only orders snapshots. */
  long predecessorAgeMs;

  /** Nobody is waiting for it, here or further up, so its ready tasks get no core. */
  boolean adrift;

  /** Whether its lender will want a certificate if the outcome is true. */
  boolean decisive;

  long progressedMs;
  String trouble = "";
  private final int[] counts = new int[Node.State.values().length];

  Holding(Share share, Destination destination, Task task, boolean kept, long nowMs) {
    this.share = share;
    this.destination = destination;
    this.kept = kept;
    progressedMs = nowMs;
    root = new Node(this, null, 0, task, nowMs);
  }

  private Holding(Node root, long nowMs) {
    share = root.holding.share;
    destination = root.holding.destination;
    kept = false;
    adrift = root.holding.adrift;
    progressedMs = nowMs;
    this.root = root;
  }

  /** Cuts a node from its parent, and makes it a holding of its own. */
  static Holding cut(Node node, long nowMs) {
    Objects.requireNonNull(Objects.requireNonNull(node.parent).branches)
        .setChild(node.vertex, null);
    node.parent = null;
    Holding holding = new Holding(node, nowMs);
    for (Node each : node.subtree(_ -> true)) {
      for (Loan loan : each.loans()) {
        each.holding.loans.remove(loan);
        holding.loans.add(loan);
      }
      each.moveTo(holding);
    }
    return holding;
  }

  long ageMs(long nowMs) {
    return inheritedMs + nowMs - root.bornMs;
  }

  Job job() {
    return share.job;
  }

  @SuppressWarnings("EnumOrdinal") // An array, since this runs several times for every step.
  void count(Node.State state, int change) {
    counts[state.ordinal()] += change;
  }

  @SuppressWarnings("EnumOrdinal")
  private int count(Node.State state) {
    return counts[state.ordinal()];
  }

  void addFinished(Progress work, long nowMs) {
    addTotals(finished, work);
    progressedMs = nowMs;
  }

  /** Tells the share how much the job has had here and below. */
  void updateShare() {
    long lentMicros =
        loans.stream()
            .filter(loan -> !loan.backup)
            .mapToLong(loan -> loan.progress.getCpuMicros())
            .sum();
    share.attainedMicros = Math.max(share.attainedMicros, finished.getCpuMicros() + lentMicros);
  }

  /** This holding's own figures, and the latest from each of its thieves. */
  Progress progress(long nowMs) {
    Progress.Builder sum = finished.clone();
    sum.setRunning(count(Node.State.RUNNING))
        .setReady(count(Node.State.READY))
        .setWaiting(count(Node.State.OPEN))
        .setPeersAtWork(Math.min(1, count(Node.State.RUNNING)))
        .setMsSinceProgress(nowMs - progressedMs)
        .setWaitReason(count(Node.State.HELD) > 0 ? trouble : "");
    List<Loan> largestFirst = new ArrayList<>(loans);
    largestFirst.sort(Comparator.comparingLong(loan -> -loan.progress.getCpuMicros()));
    Set<Node> counted = new HashSet<>();
    for (Loan loan : largestFirst) {
      if (!counted.add(loan.node)) {
        continue;
      }
      Progress below = loan.progress;
      addTotals(sum, below);
      sum.setRunning(sum.getRunning() + below.getRunning())
          .setReady(sum.getReady() + below.getReady())
          .setWaiting(sum.getWaiting() + below.getWaiting())
          .setPeersAtWork(sum.getPeersAtWork() + below.getPeersAtWork());
      if (below.getTasksDone() > 0) {
        sum.setMsSinceProgress(Math.min(sum.getMsSinceProgress(), below.getMsSinceProgress()));
      }
      if (sum.getWaitReason().isEmpty()) {
        sum.setWaitReason(below.getWaitReason());
      }
      if (sum.getPartsCount() < MAX_PARTS && !loan.isParked()) {
        sum.addParts(
            Progress.Part.newBuilder()
                .setTaskId(loan.node.id.bytes())
                .setHolder(loan.thief.bytes())
                .setDepth(loan.node.task.getDepth())
                .setProgress(trimmed(below, kept ? PART_LEVELS : PART_LEVELS - 1)));
      }
    }

    return sum.build();
  }

  private static Progress trimmed(Progress progress, int levels) {
    Progress.Builder trimmed = progress.toBuilder().clearParts();
    for (int i = 0; levels > 0 && i < Math.min(MAX_PARTS, progress.getPartsCount()); i++) {
      Progress.Part part = progress.getParts(i);
      trimmed.addParts(part.toBuilder().setProgress(trimmed(part.getProgress(), levels - 1)));
    }
    return trimmed.build();
  }

  private static void addTotals(Progress.Builder sum, Progress work) {
    sum.setTasksDone(sum.getTasksDone() + work.getTasksDone())
        .setCpuMicros(sum.getCpuMicros() + work.getCpuMicros())
        .setCheckCpuMicros(sum.getCheckCpuMicros() + work.getCheckCpuMicros())
        .setReworkCpuMicros(sum.getReworkCpuMicros() + work.getReworkCpuMicros())
        // One "not a number" from a liar would otherwise spoil the sum for the rest of the job.
        .setWorkDone(
            sum.getWorkDone() + (Double.isFinite(work.getWorkDone()) ? work.getWorkDone() : 0))
        .setRecoveries(sum.getRecoveries() + work.getRecoveries());
  }
}
