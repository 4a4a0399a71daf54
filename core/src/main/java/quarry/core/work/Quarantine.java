package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.checks.SelfTest;
import quarry.core.facts.Provenance;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.work.RollCall.Held;
import quarry.model.Hash;
import quarry.wire.AuditNotice;
import quarry.wire.Fact;
import quarry.wire.Progress;
import quarry.wire.SpecimenMessage;

/**
 * One keeper's reasons to hold a job's certified outcome back, since an end cannot be taken back.
 * It waits first for the audits and disputes that it was told of. Then it waits for the {@link
 * RollCall}. Each wait has an end that no message moves. See journal/quarantine.md.
 */
final class Quarantine implements OutcomeGate.Doubts {
  private static final int MAX_LEASES = 256;
  private static final long LEASE_MS = Timings.STILL_WANTED_MS + Timings.CHECK_SLACK_MS;

  /** An audit or a panel waits for cores and runs, and so do those whom a second dissent calls. */
  private static final int MAX_STEPS = 8;

  private static final long SLACK_MS = 4 * Timings.STEP_SLACK_MS;

  /** A wait of one part in so many of a job's age is not felt. */
  private static final int AGE_PER_GRACE = 100;

  /**
   * @param loneUntilMs the end for disputes that only one member has told of. That one may hold the
   *     root too, and have said how long the job's steps are
   * @param mostUntilMs the end for those on which no honest peer is known to be at work
   */
  private record Hold(
      Held held, long sinceMs, long leastUntilMs, long loneUntilMs, long mostUntilMs) {}

  /** The letters that clerks bring. */
  interface Post {
    void openAll(Hash jobId);

    /** How long to wait for those on their way. */
    long graceMs(Job job, long cpuMicros);
  }

  private record Audit(PeerId sender, long number) {}

  private final Env env;
  private final Job job;
  private final Provenance provenance;
  private final Supplier<List<PeerId>> keepers;
  private final Post post;
  private final Runnable changed;
  private final Runnable closed;
  private final Lru<Audit, Long> leasedUntilMs = new Lru<>(MAX_LEASES);
  private final RollCall rollCall;
  private final OpenDisputes disputes;

  /** The keepers that have yet to say which disputes this one has missed. */
  private final List<PeerId> unheardKeepers = new ArrayList<>(0);

  private @Nullable Hold hold;
  private boolean isCallingRoll;

  /** An alarm may then be due before any outcome, and lists who has passed. */
  private boolean hasHeardOfAFailure;

  /** What this keeper has heard itself, since another's account may be false. */
  private Progress heard = Progress.getDefaultInstance();

  Quarantine(
      Env env,
      Job job,
      SelfTest selfTest,
      Provenance provenance,
      DisputeStore store,
      Post post,
      Supplier<List<PeerId>> keepers,
      Runnable changed,
      Runnable closed) {
    this.env = env;
    this.job = job;
    this.provenance = provenance;
    this.keepers = keepers;
    this.post = post;
    this.changed = changed;
    this.closed = closed;
    disputes = new OpenDisputes(env, job, selfTest, store, keepers);
    env.monitor().guard(disputes::restore);
    rollCall = new RollCall(env, job, selfTest, keepers);
  }

  /** This keeper is new to the job or has restarted. */
  void fallBehind() {
    keepers.get().stream().filter(it -> !it.equals(env.self().peer())).forEach(unheardKeepers::add);
  }

  /** Those who know more may go next. */
  void catchUp() {
    askForDisputes();
    rollCall.catchUp();
  }

  private void askForDisputes() {
    unheardKeepers.retainAll(keepers.get());
    unheardKeepers.forEach(this::askForDisputes);
  }

  private void askForDisputes(PeerId keeper) {
    WorkMessages.send(env, keeper, SpecimenMessage.newBuilder().setWantDisputes(job.id().bytes()));
  }

  private void learn(PeerId keeper, SpecimenMessage.Disputes told) {
    if (told.getAnyOpen() && told.getNoticesCount() == 0 && unheardKeepers.contains(keeper)) {
      // It does not know of this keeper's seat yet.
      env.clock().after(Timings.TICK_MS, () -> askForDisputes(keeper));
    } else if (unheardKeepers.remove(keeper)) {
      disputes.learn(told.getNoticesList());
      rollCall.catchUp();
    }
  }

  boolean isKeeper(PeerId peer) {
    return keepers.get().contains(peer);
  }

  List<SpecimenMessage.Dispute> notices() {
    post.openAll(job.id());
    return disputes.notices();
  }

  /** What is seen to while the job runs does not hold its end up. */
  void tick(Progress report) {
    heard = report;
    if (hold == null) {
      disputes.pursueOverdue(stepMs(report));
    }
  }

  /** By the job's date, on which all keepers agree, however long each has had its seat. */
  private long ageMs() {
    return Math.max(0, env.clock().wallMs() - job.body().getCreatedMs());
  }

  private long stepMs(Progress report) {
    return Math.clamp(report.getLongestStepMicros() / 1000, 0, ageMs());
  }

  @Override
  public void begin(Fact outcome, Progress report) {
    long ageMs = ageMs();
    long stepMs = Math.max(stepMs(report), stepMs(heard));
    long cpuMicros = Math.max(0, Math.max(report.getCpuMicros(), heard.getCpuMicros()));
    // Word of a lie below the outcome, or of an audit, may be slower than the outcome.
    long auditMs = job.collusion() == 0 ? Math.min(ageMs / AGE_PER_GRACE, Timings.BULLETIN_MS) : 0;
    long mailMs = post.graceMs(job, cpuMicros);
    post.openAll(job.id());
    askForDisputes();
    boolean isBehind = 2 * unheardKeepers.size() > keepers.get().size();
    long graceMs =
        Math.max(mailMs, outcome.getContested() || isBehind ? Timings.BULLETIN_MS : auditMs);
    long nowMs = env.clock().nowMs();
    Held held = new Held(outcome, ageMs, stepMs, cpuMicros);
    long fromMs = nowMs + SLACK_MS;
    disputes.beginHold();
    rollCall.begin();
    isCallingRoll = false;
    hold = new Hold(held, nowMs, nowMs + graceMs, fromMs + ageMs, fromMs + MAX_STEPS * stepMs);
  }

  @Override
  public boolean isOverdue() {
    return hold != null
        && (isCallingRoll
            ? rollCall.isOverdue(hold.held())
            : env.clock().nowMs() >= hold.mostUntilMs());
  }

  @Override
  public void end() {
    hold = null;
  }

  boolean isHolding() {
    return hold != null;
  }

  boolean needsAllWord() {
    return isHolding() || hasHeardOfAFailure;
  }

  /** Why it is holding. */
  String reason() {
    return !isCallingRoll
        ? "it has its result, which waits for an audit or a dispute that is still under way"
        : "a wrong answer was caught, and its result waits while peers test for a shared bug";
  }

  @Override
  public void close() {
    rollCall.close();
    closed.run();
  }

  void hear(Identity from, AuditNotice notice) {
    Audit audit = new Audit(from.peer(), notice.getAudit());
    if (!notice.getPassed() && job.reliesOn(from, env.trust()) && job.collusion() == 0) {
      leasedUntilMs.put(audit, env.clock().nowMs() + LEASE_MS);
    } else if (notice.getPassed() && leasedUntilMs.remove(audit) != null && !isCallingRoll) {
      changed.run();
    }
  }

  /** The job whose keepers the message is for, or null if it is for any peer. */
  static @Nullable ByteString jobOf(SpecimenMessage message) {
    return switch (message.getKindCase()) {
      case DISPUTE -> message.getDispute().getJobId();
      case DISPUTES -> message.getDisputes().getJobId();
      case DROPPED -> message.getDropped();
      case COMPARED -> message.getCompared().getJobId();
      case TESTED -> message.getTested().getJobId();
      case WANT_PASSES -> message.getWantPasses();
      case PASSES -> message.getPasses().getJobId();
      case ALARMED -> message.getAlarmed().getJobId();
      default -> null;
    };
  }

  /** Of word that a clerk has brought, and that is not verified yet. */
  boolean wants(Identity from, SpecimenMessage message) {
    return job.id().bytes().equals(jobOf(message))
        && (message.hasTested()
            || (message.hasDispute() && disputes.hasRoomFor(from, message.getDispute())));
  }

  void hear(Identity from, SpecimenMessage message) {
    switch (message.getKindCase()) {
      case DISPUTE -> disputes.hear(from, message.getDispute());
      case DISPUTES -> learn(from.peer(), message.getDisputes());
      case DROPPED -> disputes.dropped(from.peer(), Hash.from(message.getBasis()));
      case COMPARED ->
          disputes.compared(
              from, Hash.from(message.getBasis()), PeerId.from(message.getCompared().getHost()));
      default -> {
        if (message.hasWantPasses() ? isKeeper(from.peer()) : isFirstFailure(message)) {
          post.openAll(job.id());
        }
        rollCall.hear(from, message);
        if (isCallingRoll && hold != null && rollCall.doubts(hold.held()).isEmpty()) {
          changed.run();
        }
      }
    }
  }

  private boolean isFirstFailure(SpecimenMessage message) {
    boolean isFirst = !hasHeardOfAFailure && message.getTested().getFailed();
    hasHeardOfAFailure |= isFirst;
    return isFirst;
  }

  @Override
  public long review() {
    if (hold == null) {
      return 0;
    }
    Held held = hold.held();
    long graceMs = hold.leastUntilMs() - env.clock().nowMs();
    long waitMs = graceMs > 0 ? graceMs : awaitDisputes(hold);
    isCallingRoll = waitMs <= 0;
    if (!isCallingRoll) {
      return waitMs;
    }
    // Steps that convicts alone have signed wait for the roll call, so that one repair serves both.
    return provenance.isDiscredited(job, held.outcome()) ? 0 : rollCall.review(held);
  }

  /** Says when to look again, unless the wait is over. */
  private long awaitDisputes(Hold disputed) {
    Held held = disputed.held();
    long nowMs = env.clock().nowMs();
    long untilMs = leasedUntilMs.values().stream().reduce(disputed.leastUntilMs(), Math::max);
    long firstLimitMs = Math.min(disputed.loneUntilMs(), disputed.mostUntilMs());
    if (disputes.pursue(held.stepMs(), nowMs - disputed.sinceMs() >= firstLimitMs - nowMs)) {
      untilMs =
          disputes.isAnySeconded() ? Long.MAX_VALUE : Math.max(untilMs, disputed.loneUntilMs());
    } else if (disputes.mayLackASpecimen()) {
      // The specimen may be slower than the proof that has closed a dispute.
      untilMs = Math.max(untilMs, disputes.settledMs() + Timings.BULLETIN_MS);
    }
    if (nowMs >= firstLimitMs) {
      disputes.endHold(disputed.sinceMs());
    }
    // No honest informant remembers a dissent for longer.
    long overtimeMs = disputes.isAnyPursued() ? Timings.SPECIMEN_MS : 0;
    return Math.min(
        Math.min(untilMs, disputed.mostUntilMs() + overtimeMs) - nowMs, Timings.TICK_MS);
  }
}
