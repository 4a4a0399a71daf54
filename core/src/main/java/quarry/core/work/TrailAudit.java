package quarry.core.work;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.QueuedStep;
import quarry.core.facts.Certified;
import quarry.core.facts.OwnEvidence;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.kernel.Timings;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Graph;
import quarry.wire.LoanMessage;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Finds out whether a loan's task descends from the one that its lender holds, once the loan has
 * cost enough to be worth that. Each link of the trail has a certified graph, or a step that is run
 * again here.
 */
final class TrailAudit implements QueuedStep.Errand {
  enum Finding {
    TRUE,
    /** The trail is large, and will be asked for again when the loan has cost more. */
    PUT_OFF,
    /** A step could not be run here, or the trail was withheld. */
    UNKNOWN,
    FALSE
  }

  static final int MAX_BYTES = Network.MAX_MESSAGE_BYTES / 2;
  private static final int USUAL_BYTES = 64 << 10;

  /** A loan is trusted for the time of so many steps. By then most long ones are certified. */
  private static final long TRUSTED_STEPS = 8;

  private static final long MIN_STEP_MS = 400;

  /** A large trail is worth fetching only later. Its size is the lender's word, hence the limit. */
  private static final long BYTES_PER_TRUSTED_MS = 2;

  private static final long MAX_TRUSTED_MS = 600_000;
  private static final long SLOW_BYTES_PER_MS = 200;

  /** Of a longer trail, about so many links are drawn. */
  private static final int MAX_LINKS = 16;

  private record Replay(LoanMessage.Link link, Task child) {}

  private final Holding holding;
  private final JobShare share;
  private final Env env;
  private final LenderRecords records;
  private final ArrayDeque<Replay> replays = new ArrayDeque<>(0);
  private Consumer<Finding> listener = _ -> {};
  private @Nullable QueuedStep queuedStep;
  private boolean isDue;
  private boolean isPassed;
  private long spentMicros;
  private long largeBytes;

  TrailAudit(Holding holding, LenderRecords records) {
    this.holding = holding;
    this.records = records;
    share = holding.share;
    env = share.jobContext.services().env();
  }

  boolean isRunning() {
    return queuedStep != null;
  }

  /** How large a trail to ask for, or 0 for none. */
  int wantedBytes() {
    return !isDue ? 0 : largeBytes == 0 ? USUAL_BYTES : MAX_BYTES;
  }

  /** How long the trail may take to come. */
  long transferMs() {
    return largeBytes / SLOW_BYTES_PER_MS;
  }

  void require() {
    isDue = !isPassed && !holding.isJobRoot();
  }

  /** Takes the CPU time that the loan has had here and below. */
  boolean isDue(long micros) {
    if (isDue || isPassed || holding.isJobRoot() || micros <= spentMicros) {
      return isDue;
    }
    long stepsMs = TRUSTED_STEPS * Math.max(MIN_STEP_MS, share.jobContext.times().longestMs());
    double trustedMicros =
        1000.0 * Math.max(stepsMs, Math.min(largeBytes / BYTES_PER_TRUSTED_MS, MAX_TRUSTED_MS));
    isDue = micros > trustedMicros || records.exhaustsTrust((micros - spentMicros) / trustedMicros);
    spentMicros = micros;
    return isDue;
  }

  void start(LoanMessage.Warrant warrant, Consumer<Finding> listener) {
    this.listener = listener;
    env.monitor().count("loans_audits", 1);
    if (warrant.getOmittedBytes() != 0) {
      isDue = largeBytes != 0;
      largeBytes = Math.clamp(warrant.getOmittedBytes(), USUAL_BYTES, MAX_BYTES);
      listener.accept(isDue ? Finding.UNKNOWN : Finding.PUT_OFF);
      return;
    } else if (warrant.getTrailCount() == 0
        && !warrant.getTopId().equals(holding.node().id().bytes())) {
      listener.accept(Finding.UNKNOWN);
      return;
    }
    try {
      read(warrant);
    } catch (Malformed e) {
      listener.accept(Finding.FALSE);
      return;
    }
    advance();
  }

  void cancel() {
    if (queuedStep != null) {
      share.jobContext.services().scheduler().cancel(queuedStep);
      queuedStep = null;
    }
  }

  /** Judges the certified links, and lists the others. */
  private void read(LoanMessage.Warrant warrant) {
    Job job = share.job;
    Task lent = holding.node().task();
    List<LoanMessage.Link> trail = warrant.getTrailList();
    Task top = trail.isEmpty() ? lent : trail.getFirst().getTask();
    Malformed.unless(
        job.taskId(top).equals(Hash.from(warrant.getTopId())), "a trail starts elsewhere");
    replays.clear();
    for (int i = 0; i < trail.size(); i++) {
      LoanMessage.Link link = trail.get(i);
      Task child = i + 1 < trail.size() ? trail.get(i + 1).getTask() : lent;
      if (trail.size() > MAX_LINKS && env.random().nextInt(trail.size()) >= MAX_LINKS) {
        continue;
      }
      if (link.hasCertified()) {
        Certified fact = Certified.verify(job, link.getCertified(), env.trust().signatures());
        Malformed.unless(
            fact.taskId().equals(job.taskId(link.getTask())) && has(fact.fact().getGraph(), child),
            "a certified graph lacks the next task of its trail");
      } else {
        replays.add(new Replay(link, child));
      }
    }
  }

  /** Goes from the top, so that it runs true tasks. */
  private void advance() {
    Replay next = replays.peek();
    if (next == null) {
      isDue = false;
      isPassed = true;
      listener.accept(Finding.TRUE);
      return;
    }
    queuedStep =
        new QueuedStep(
            share.jobContext.jobQueue(),
            QueuedStep.Kind.URGENT,
            0,
            microsOf(next.link()),
            next.link().getTask().getPayloadsList(),
            this);
    share.jobContext.services().scheduler().queue(queuedStep);
  }

  @Override
  public void fetched(Payloads.Fetched fetched) {
    if (!fetched.missing().isEmpty()) {
      queuedStep = null;
      listener.accept(Finding.UNKNOWN);
    }
  }

  @Override
  public StepOrder start() {
    LoanMessage.Link link = replays.element().link();
    long mostFuel = (Timings.CRUMB_MICROS + microsOf(link)) * OwnEvidence.MAX_FUEL_PER_MICRO;
    return StepOrder.newBuilder()
        .setTask(link.getTask())
        .setCut(link.getStep().getCut())
        .setMaxFuel(Math.clamp(link.getStep().getFuel(), 0, mostFuel))
        .build();
  }

  @Override
  public void done(StepReport report) {
    queuedStep = null;
    env.monitor().count("loans_audit_micros", report.getCpuMicros());
    if (has(report.getGraph(), replays.remove().child())) {
      advance();
    } else {
      listener.accept(report.hasGraph() || report.hasOutcome() ? Finding.FALSE : Finding.UNKNOWN);
    }
  }

  private static long microsOf(LoanMessage.Link link) {
    return Math.clamp(link.getStep().getCpuMicros(), 0, 1000 * Timings.STEP_LIMIT_MS);
  }

  /** The value that a waiting task has fired with may be a hint, and so is not judged. */
  private static boolean has(Graph graph, Task child) {
    for (Vertex vertex : graph.getVerticesList()) {
      Task task = vertex.getTask();
      boolean waits = vertex.getKind() != Vertex.Kind.SPAWN;
      if (vertex.hasTask()
          && task.getBody().equals(child.getBody())
          && task.getDepth() == child.getDepth()
          && (waits ? task.getTile() == child.getTile() : task.equals(child))) {
        return true;
      }
    }
    return false;
  }
}
