package quarry.core.certification;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.core.checks.Certifier;
import quarry.core.checks.PendingClaim;
import quarry.core.checks.SelfTest;
import quarry.core.cores.JobQueue;
import quarry.core.facts.Certified;
import quarry.core.facts.Evidence;
import quarry.core.facts.Hints;
import quarry.core.facts.OwnEvidence;
import quarry.core.facts.Provenance;
import quarry.core.facts.SignedNotes;
import quarry.core.graph.Folding;
import quarry.core.graph.Node;
import quarry.core.graph.Prover;
import quarry.core.graph.TaskGraph;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.model.TopJoins;
import quarry.wire.Outcome;
import quarry.wire.Progress;

/** Decides what of one job's own evidence gets a certificate, and gathers that into batches. */
public final class Batcher implements Prover {
  /** About the {@link OwnEvidence#weight} of a certified fact. */
  private static final long FACT_MICROS = 1_000;

  /** With a spawn that is a crumb too, they must still fold into one item. */
  private static final long MOST_CRUMBS_MICROS = Timings.BATCH_MICROS - 2 * Timings.CRUMB_MICROS;

  /** A batch waits for at most so much work, so that its checker need not fetch a large value. */
  private static final long MOST_CHAINED_MICROS = 2 * Timings.BATCH_MICROS;

  /** How long an unhurried result waits for others. Its lender would back it up after a second. */
  private static final long UNHURRIED_MS = 300;

  /** The size at which they go sooner, since the job's end may have to wait for their check. */
  private static final long UNHURRIED_MICROS = 60_000;

  /** Small results under one parent, which wait to be checked as a part of it. */
  private static final class Crumbs {
    final Set<Node> nodes = new LinkedHashSet<>();
    long weight;
    long lastMs;

    /** Certificates for the tiniest would weigh more in the parent's check than they do. */
    boolean needCertificates() {
      return weight
          >= Math.clamp(FACT_MICROS * nodes.size(), Timings.CRUMB_MICROS, MOST_CRUMBS_MICROS);
    }
  }

  private final Env env;
  private final JobQueue jobQueue;
  private final TaskGraph graph;
  private final Certifier certifier;
  private final SelfTest selfTest;
  private final Provenance provenance;
  private final BiConsumer<Node, String> unproven;

  /** In the order in which they finished. */
  private final LinkedHashMap<Node, OwnEvidence> queue = new LinkedHashMap<>();

  private final Map<Node, PendingClaim> asked = new HashMap<>();
  private final Set<Node> overtaken = new HashSet<>(0);
  private final Map<Node, Crumbs> crumbs = new HashMap<>();

  /** Where each shortcut ends that is on its way to a certificate. */
  private final Map<Node, Node> lastLinks = new HashMap<>();

  /** Answers that wait until this peer has passed a specimen. Their nodes still count as asked. */
  private final LinkedHashMap<Node, Runnable> unscreened = new LinkedHashMap<>();

  private long queuedSinceMs;
  private boolean isTimed;
  private long queuedWeight;
  private boolean awaited;
  private boolean stale;
  private boolean due;

  /** {@code unproven} hears of a node whose evidence no checker could repeat, and why. */
  public Batcher(
      Env env,
      JobQueue jobQueue,
      TaskGraph graph,
      Certifier certifier,
      SelfTest selfTest,
      Provenance provenance,
      BiConsumer<Node, String> unproven) {
    this.env = env;
    this.jobQueue = jobQueue;
    this.graph = graph;
    this.certifier = certifier;
    this.selfTest = selfTest;
    this.provenance = provenance;
    this.unproven = unproven;
  }

  @Override
  public void prove(Node node) {
    if (!(node.sound() instanceof OwnEvidence ownEvidence)) {
      return;
    }
    Node parent = node.parent();
    if (ownEvidence.weight() >= (node.isInTile() ? MOST_CRUMBS_MICROS / 3 : Timings.CRUMB_MICROS)
        || (node.isRoot() && node.root().isOneStep())) {
      enqueue(node, ownEvidence);
    } else if (ownEvidence.fact().hasGraph()) {
      return;
    } else if (parent == null || !node.isFoldable()) {
      enqueue(node, ownEvidence);
    } else {
      Crumbs siblings = crumbs.computeIfAbsent(parent, _ -> new Crumbs());
      siblings.lastMs = env.clock().nowMs();
      siblings.weight += siblings.nodes.add(node) ? ownEvidence.weight() : 0;
      if (node.isInTile() ? siblings.weight >= MOST_CRUMBS_MICROS : siblings.needCertificates()) {
        crumbs.remove(parent);
        siblings.nodes.forEach(this::enqueue);
      }
    }
  }

  @Override
  public boolean isAsked(Node node) {
    return asked.containsKey(node);
  }

  @Override
  public void overtaken(Node node) {
    if (has(node) && jobQueue.job().collusion() > 0) {
      overtaken.add(node);
    }
  }

  @Override
  public void withdraw(Node node) {
    OwnEvidence queued = queue.remove(node);
    queuedWeight -= queued == null ? 0 : queued.weight();
    // A node whose spawn has been certified still waits for its children.
    if (node.isDropped() || node.outcome() != null) {
      crumbs.remove(node);
    }
    lastLinks.remove(node);
    unscreened.remove(node);
    PendingClaim pendingClaim = asked.remove(node);
    boolean isOvertaken = overtaken.remove(node);
    if (isOvertaken && queued != null) {
      pendingClaim = claimOf(node, queued, (_, _) -> {});
      certifier.certify(jobQueue.job(), List.of(pendingClaim), false);
    }
    if (pendingClaim != null) {
      certifier.withdraw(jobQueue.job(), pendingClaim, isOvertaken);
    }
  }

  public boolean hasQueued() {
    return !queue.isEmpty() || !unscreened.isEmpty();
  }

  /** Whether the node's evidence is on its way to a certificate. */
  public boolean has(Node node) {
    return isAsked(node) || queue.containsKey(node);
  }

  /** What has waited a whole tick goes now, so that little is lost in a crash. */
  public void tick() {
    crumbs.keySet().removeIf(parent -> !parent.isOpen());
    due |= stale;
    stale = !queue.isEmpty();
  }

  /** Looks among a root's nodes, parents first, for what is worth a certificate by now. */
  public void review(List<Node> nodes) {
    // A long chain has several shortcuts under way, each from where the one before it ends.
    Map<Node, Node> coveredUpTo = new HashMap<>(lastLinks);
    for (Node node : nodes) {
      Node lastLink = node.isTail() ? coveredUpTo.get(node.parent()) : null;
      if (lastLink != null && lastLink != node.parent()) {
        coveredUpTo.put(node, lastLink);
      } else if (node.isOpen() && !node.root().isOneStep()) {
        Folding.Shortcut smaller = Folding.compacted(jobQueue.job(), node, this::has);
        boolean isOld = env.clock().nowMs() - node.bornMs() > Timings.OPEN_SPAWN_MS;
        if (isOld && smaller == null) {
          certifyIdleParts(node);
        }
        if (smaller != null) {
          env.monitor().count("work_shortcuts", 1);
          enqueue(node, smaller.claim());
          lastLinks.put(node, smaller.lastLink());
          coveredUpTo.put(node, smaller.lastLink());
          due = true;
        } else if (isOld && (node.isWanted() || (node.outcome() == null && isCrumb(node)))) {
          enqueue(node);
        }
      }
    }
  }

  /**
   * Sends the batches that are due.
   *
   * @param isBusy whether the job has anything else to run here
   * @param isHungry whether other peers are waiting for work
   */
  public void flush(boolean isBusy, boolean isHungry) {
    while (!unscreened.isEmpty() && selfTest.admit(jobQueue.job())) {
      unscreened.pollFirstEntry().getValue().run();
    }
    boolean isUnhurried = isUnhurried();
    if (isUnhurried && awaitsMoreLoans()) {
      return;
    }
    isHungry &= !isUnhurried;
    long fullMicros =
        jobQueue.job().collusion() == 0
            ? Timings.WITNESSED_BATCH_MICROS
            : isHungry ? Timings.SMALL_BATCH_MICROS : jobQueue.pace().batchMicros();
    if (!queue.isEmpty()) {
      // The next step here is likely to use the last one's value, which this batch's checker makes.
      long fetchMicros = queue.lastEntry().getValue().outcomeFetchMicros();
      fullMicros = Math.max(fullMicros, Math.min(fetchMicros, MOST_CHAINED_MICROS));
    }
    while (!queue.isEmpty()
        && (due || queuedWeight >= fullMicros || awaited || !isBusy)
        && !certifier.isFull(jobQueue)
        && !certifier.awaitsScreening(jobQueue.job())) {
      certifier.certify(jobQueue.job(), cut(fullMicros), isHungry);
    }
  }

  /** A top join's tiny parts would stay hidden from readers until their slowest sibling ends. */
  private void certifyIdleParts(Node parent) {
    Crumbs parts = crumbs.get(parent);
    Evidence.Sound spawn = parent.sound();
    if (parts != null
        && env.clock().nowMs() - parts.lastMs > Timings.OPEN_SPAWN_MS
        && spawn != null
        && TopJoins.isForReaders(spawn.fact().getGraph())) {
      crumbs.remove(parent);
      parts.nodes.forEach(this::enqueue);
    }
  }

  /** Whether all that is queued are results of loans, by whose hints their lenders go on. */
  private boolean isUnhurried() {
    for (Node node : queue.keySet()) {
      Outcome hint = node.outcome();
      if (!node.isRoot()
          || !node.root().isUnhurried()
          || hint == null
          || !hint.hasValue()
          || hint.getSerializedSize() > Hints.MAX_OUTCOME_BYTES / 2) {
        return false;
      }
    }
    return !queue.isEmpty();
  }

  /** If so, an event comes when that is over. */
  private boolean awaitsMoreLoans() {
    long leftMs = queuedSinceMs + UNHURRIED_MS - env.clock().nowMs();
    boolean awaits =
        leftMs > 0 && (jobQueue.job().collusion() == 0 || queuedWeight < UNHURRIED_MICROS);
    if (awaits && !isTimed) {
      isTimed = true;
      env.clock().after(leftMs, () -> isTimed = false);
    }
    return awaits;
  }

  private static boolean isCrumb(Node node) {
    return node.sound() instanceof OwnEvidence ownEvidence
        && ownEvidence.weight() < Timings.CRUMB_MICROS;
  }

  private void enqueue(Node node) {
    if (!node.isDropped() && !node.isVouched() && node.sound() instanceof OwnEvidence ownEvidence) {
      enqueue(node, ownEvidence);
    }
  }

  private void enqueue(Node node, OwnEvidence ownEvidence) {
    jobQueue.changed();
    if (queue.isEmpty()) {
      due = false;
      awaited = false;
      stale = false;
      queuedSinceMs = env.clock().nowMs();
    }
    if (!has(node)) {
      queue.put(node, ownEvidence);
      queuedWeight += ownEvidence.weight();
    }
    // Once a root is finished, its lender is waiting for nothing but checks.
    awaited |= node.root().node().outcome() != null || node.root().isOneStep();
  }

  private List<PendingClaim> cut(long fullMicros) {
    List<PendingClaim> questions = new ArrayList<>();
    long weight = 0;
    while (!queue.isEmpty() && weight < fullMicros && questions.size() < Certifier.MAX_ITEMS) {
      Map.Entry<Node, OwnEvidence> next = queue.pollFirstEntry();
      Node node = next.getKey();
      OwnEvidence ownEvidence = next.getValue();
      weight += ownEvidence.weight();
      long askedMs = env.clock().nowMs();
      PendingClaim pendingClaim =
          claimOf(
              node, ownEvidence, (fact, cost) -> settled(node, ownEvidence, fact, cost, askedMs));
      asked.put(node, pendingClaim);
      questions.add(pendingClaim);
    }
    queuedWeight -= weight;
    return questions;
  }

  private PendingClaim claimOf(Node node, OwnEvidence evidence, PendingClaim.Listener listener) {
    return PendingClaim.of(
        jobQueue.job(),
        evidence,
        node.root().node().id(),
        recallsSparing(evidence),
        env.clock().wallMs(),
        listener);
  }

  private List<Long> recallsSparing(OwnEvidence evidence) {
    return provenance.recallsSparing(
        jobQueue.job(), evidence.facts().stream().map(Certified::fact).toList());
  }

  private void settled(
      Node node,
      OwnEvidence ownEvidence,
      @Nullable Certified fact,
      Progress.Builder cost,
      long askedMs) {
    if (fact != null && !selfTest.admit(jobQueue.job())) {
      unscreened.put(node, () -> settled(node, ownEvidence, fact, cost, askedMs));
      return;
    }
    PendingClaim pendingClaim = Objects.requireNonNull(asked.remove(node));
    overtaken.remove(node);
    Node lastLink = lastLinks.remove(node);
    if (node.isRoot() && ownEvidence.fact().hasOutcome()) {
      // A holder that has only joined others' facts has no path of its own.
      long doneMs = Math.max(node.path().endMs(), node.root().sinceMs());
      cost.getWaitsBuilder().setCheckMs(env.clock().nowMs() - Math.min(askedMs, doneMs));
      node.spent(cost, env.clock().nowMs());
    } else {
      node.charge(cost, env.clock().nowMs());
    }
    if (fact == null) {
      unproven.accept(node, pendingClaim.whyUnproven());
    } else if (lacksOnlyScreenedVotes(fact, ownEvidence)) {
      enqueue(node, ownEvidence);
      if (lastLink != null) {
        lastLinks.put(node, lastLink);
      }
    } else {
      graph.acceptProof(node, ownEvidence, provenance.stamp(jobQueue.job(), fact, ownEvidence));
    }
  }

  /** Its votes came before the news of a recall, or a checker says that they did. */
  private boolean lacksOnlyScreenedVotes(Certified fact, OwnEvidence evidence) {
    Job job = jobQueue.job();
    return SignedNotes.areRequiredIn(job)
        && !provenance
            .recallsSparing(job, List.of(fact.fact()))
            .containsAll(recallsSparing(evidence));
  }
}
