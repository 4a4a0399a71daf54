package quarry.core.work;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Facts;
import quarry.core.facts.Question;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Progress;

/** Gathers this peer's unchecked work into batches, and holds the peer back if checks lag. */
final class Batcher {
  /** Small enough that a job's last checks are short, large enough that signing costs little. */
  private static final long BATCH_MICROS = 300_000;

  /** A witness signs at once, so a job's end never waits for a long batch of this kind. */
  private static final long WITNESSED_BATCH_MICROS = 1_000_000;

  private static final long BATCH_BYTES = 256 << 10;

  /** Each byte of a plan counts as a microsecond too. */
  private static final long CRUMB_MICROS = 40_000;

  private static final int BATCH_ITEMS = 256;
  private static final int PENDING_PER_SLOT = 4;

  private final Host host;
  private final Map<Share, Queue> queues = new LinkedHashMap<>();

  /** The parents of the crumbs that have come since the last tick. */
  private final Set<Node> crumbed = new LinkedHashSet<>();

  Batcher(Host host) {
    this.host = host;
  }

  static boolean fitsOneItem(long cpuMicros, long bytes) {
    return cpuMicros <= BATCH_MICROS && bytes <= BATCH_BYTES;
  }

  /** Queues the node's outcome if it has a plan, and otherwise its spawn. */
  void add(Node node) {
    Node parent = node.parent;
    if (node.plan == null || parent == null || !parent.wanted) {
      enqueue(node);
      return;
    }
    // An item costs votes and a certificate, so crumbs wait to be checked with their parent.
    parent.crumbMicros += node.plan.cpuMicros() + node.plan.bytes();
    if (parent.crumbMicros >= CRUMB_MICROS) {
      enqueueCrumbs(parent);
    } else {
      crumbed.add(parent);
    }
  }

  private void enqueueCrumbs(Node parent) {
    parent.crumbMicros = 0;
    for (Node child : parent.children()) {
      if (child.plan != null && child.wanted) {
        enqueue(child);
      }
    }
  }

  private void enqueue(Node node) {
    if (node.question != null || node.certificate != null) {
      return;
    }
    Queue queue = queues.computeIfAbsent(node.holding.share, _ -> new Queue());
    long micros = node.plan == null ? node.cpuMicros : node.plan.cpuMicros();
    if (queue.nodes.putIfAbsent(node, micros) == null) {
      queue.micros += micros;
    }
    // Once a root is finished, its lender is waiting for nothing but checks.
    queue.urgent |= node.holding.root.is(Node.State.DONE) || node.rewrite != null;
  }

  void remove(Node node) {
    Queue queue = queues.get(node.holding.share);
    Long micros = queue == null ? null : queue.nodes.remove(node);
    if (queue != null && micros != null) {
      queue.micros -= micros;
    }
    Question question = node.question;
    node.question = null;
    node.rewrite = null;
    if (question != null) {
      question.withdraw();
    }
  }

  /** Whether to start no more first runs until checks come back. */
  boolean isFarAhead() {
    return host.certifier.pending() > maxPending();
  }

  /** A small job is not held up by the checks of large ones. */
  boolean isFarAhead(Share share) {
    return isFarAhead()
        && (host.certifier.pending() > 2 * maxPending()
            || !host.cores.hasHeadStart(share.job.owner(), share.attainedMicros));
  }

  private int maxPending() {
    return PENDING_PER_SLOT * Math.max(1, host.cores.slots());
  }

  void hurry(Share share) {
    Queue queue = queues.get(share);
    if (queue != null) {
      queue.urgent = true;
    }
  }

  /** Sends what has waited a whole tick, so that little is lost in a crash. */
  void tick() {
    // What is cheap to check may have been dear to find, as with a witness.
    crumbed.forEach(this::enqueueCrumbs);
    crumbed.clear();
    for (Queue queue : queues.values()) {
      queue.urgent |= queue.stale;
      queue.stale = true;
    }
  }

  void flushIfDue() {
    if (queues.isEmpty()) {
      return;
    }
    for (Share share : List.copyOf(queues.keySet())) {
      Queue queue = Objects.requireNonNull(queues.get(share));
      boolean outOfWork = share.running == 0 && !host.runner.hasReady(share);
      long fullMicros = share.job.collusion() == 0 ? WITNESSED_BATCH_MICROS : BATCH_MICROS;
      while (!queue.nodes.isEmpty()
          && !isFarAhead(share)
          && (queue.urgent || outOfWork || queue.micros >= fullMicros)) {
        host.certifier.certify(share.job, share.attainedMicros, cut(queue, 2 * fullMicros));
      }
      if (queue.nodes.isEmpty()) {
        queues.remove(share);
      }
    }
  }

  private List<Question> cut(Queue queue, long maxMicros) {
    List<Question> questions = new ArrayList<>();
    long micros = 0;
    long bytes = 0;
    var nodes = queue.nodes.entrySet().iterator();
    while (nodes.hasNext()
        && micros < maxMicros
        && bytes < BATCH_BYTES
        && questions.size() < BATCH_ITEMS) {
      Map.Entry<Node, Long> next = nodes.next();
      Node node = next.getKey();
      micros += next.getValue();
      nodes.remove();
      CheckItem item = Facts.dated(itemOf(node), node.holding.job(), host.env.clock().wallMs());
      bytes += item.getSerializedSize();
      questions.add(ask(node, item));
    }
    queue.micros -= micros;
    return questions;
  }

  private static CheckItem itemOf(Node node) {
    if (node.rewrite != null) {
      return node.rewrite.item(node.task);
    }
    return node.plan != null
        ? node.plan.item(node.task)
        : CheckItem.newBuilder()
            .setTask(node.task)
            .setOneStep(true)
            .setFuel(node.fuel)
            .setCpuMicros(node.cpuMicros)
            .build();
  }

  private Question ask(Node node, CheckItem item) {
    Fact.Builder own = Fact.newBuilder().setTaskId(node.id.bytes());
    if (node.rewrite != null) {
      own.setGraph(node.rewrite.rest());
    } else if (item.getOneStep()) {
      own.setGraph(Objects.requireNonNull(node.branches).graph());
    } else {
      own.setOutcome(Objects.requireNonNull(node.outcome));
    }
    Question question =
        new Question(
            node.holding.job(), item, own.build(), (fact, micros) -> settled(node, fact, micros));
    node.question = question;
    return question;
  }

  /** The node keeps its question until the tree acts, so that nothing folds it in the meantime. */
  private void settled(Node node, @Nullable Fact fact, long checkMicros) {
    Progress checking = Progress.newBuilder().setCheckCpuMicros(checkMicros).build();
    node.holding.addFinished(checking, host.nowMs());
    if (fact != null && (fact.hasOutcome() || node.plan == null)) {
      Share share = node.holding.share;
      Plan plan = node.rewrite == null ? node.plan : node.rewrite.plan();
      List<Fact> builtOn = plan == null ? List.of() : plan.facts();
      host.tree.accept(node, host.provenance.stamp(share.job, fact, builtOn, share.longestStepMs));
    } else {
      host.tree.together(() -> host.runner.trouble(node, "checkers could not repeat its result"));
    }
  }

  /** One job's nodes in the order in which they finished, each with its cost. */
  private static final class Queue {
    final Map<Node, Long> nodes = new LinkedHashMap<>();
    long micros;
    boolean stale;
    boolean urgent;
  }
}
