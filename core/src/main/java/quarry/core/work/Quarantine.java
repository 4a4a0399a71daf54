package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.checks.SelfTest;
import quarry.core.checks.SelfTest.Suspicion;
import quarry.core.checks.UntestedVoterAlarms;
import quarry.core.facts.FactSources;
import quarry.core.facts.SignedNotes;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.wire.AuditNotice;
import quarry.wire.Fact;
import quarry.wire.Progress;
import quarry.wire.SpecimenMessage;
import quarry.wire.Vote;

/**
 * Holds back a job's certified outcome at one keeper while it may yet turn out to be false, since
 * an end cannot be taken back. It waits first for the audits and disputes that it was told of. For
 * each convict of the job, it then waits until the outcome's voters have passed the specimen. Each
 * wait has an end that no message moves. See journal/quarantine.md.
 */
final class Quarantine {
  private static final int MAX_LEASES = 256;
  private static final long LEASE_MS = Timings.STILL_WANTED_MS + Timings.CHECK_SLACK_MS;

  /** An audit or a panel waits for cores and runs, and so do those whom a second dissent calls. */
  private static final int MAX_STEPS = 8;

  private static final long SLACK_MS = 4 * Timings.STEP_SLACK_MS;

  /** A wait of one part in so many of a job's age is not felt. */
  private static final int AGE_PER_GRACE = 100;

  /** From a conviction, absent voters get one part in so many of the time that a redo takes. */
  private static final int AGE_PER_ROLL_CALL = 4;

  /** Calls come ever more seldom, each after one part in so many of the time so far. */
  private static final int WAIT_PER_CALL = 4;

  /** An outcome, with the age, the longest step and the CPU time of its job. */
  private record Held(Fact outcome, long ageMs, long stepMs, long cpuMicros) {
    /** A job may have been waiting for most of its age. */
    long rollCallMs() {
      return Math.min(ageMs, cpuMicros / 1000) / AGE_PER_ROLL_CALL;
    }
  }

  private sealed interface State {}

  private record Free() implements State {}

  /**
   * @param loneUntilMs the end for disputes that only one member has told of. That one may hold the
   *     root too, and have said how long the job's steps are
   * @param mostUntilMs the end for those on which no honest peer is known to be at work
   */
  private record Disputed(
      Held held, long sinceMs, long leastUntilMs, long loneUntilMs, long mostUntilMs)
      implements State {}

  /**
   * @param listsAll whether the outcome had room for all its voters
   * @param unheard the voters who have yet to answer a call
   * @param witnesses those who have answered, and so have the specimen's item
   * @param dueMs when the voters who are there will have been tested
   * @param untilMs when the wait for the others ends
   */
  private record RollCall(
      Disputed before,
      Hash specimen,
      Person convict,
      boolean listsAll,
      List<Fact.Voter> unheard,
      List<PeerId> witnesses,
      long sinceMs,
      long dueMs,
      long untilMs)
      implements State {}

  private record Alarmed(RollCall call, long untilMs) implements State {}

  private record Audit(PeerId sender, long number) {}

  private final Env env;
  private final Job job;
  private final SelfTest selfTest;
  private final Supplier<List<PeerId>> keepers;
  private final Runnable over;
  private final Lru<Audit, Long> leasedUntilMs = new Lru<>(MAX_LEASES);
  private final SpecimenPasses passes;
  private final Map<PeerId, Vote> alarms = new LinkedHashMap<>();
  private final OpenDisputes disputes;

  /** The keepers that have yet to say which disputes this one has missed. */
  private final List<PeerId> unheardKeepers = new ArrayList<>(0);

  /** The specimens on which the roll of the held outcome has been called. */
  private final Set<Hash> called = new HashSet<>(0);

  private State state = new Free();
  private long firstWitnessMs;
  private Clock.Timer timer = () -> {};

  /** {@code over} runs when a hold ends, and never from within {@link #hold}. */
  Quarantine(
      Env env,
      Job job,
      SelfTest selfTest,
      DisputeStore store,
      Supplier<List<PeerId>> keepers,
      Runnable over) {
    this.env = env;
    this.job = job;
    this.selfTest = selfTest;
    this.keepers = keepers;
    this.over = over;
    disputes = new OpenDisputes(env, job, selfTest, store);
    env.monitor().guard(disputes::restore);
    passes = new SpecimenPasses(env, job, keepers);
  }

  /** This keeper is new to the job or has restarted, and those who know more may go next. */
  void catchUp() {
    keepers.get().stream().filter(it -> !it.equals(env.self().peer())).forEach(unheardKeepers::add);
    askForDisputes();
    if (selfTest.suspicionIn(job, 0).isPresent()) {
      passes.askOtherKeepers();
    }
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
    }
  }

  boolean isKeeper(PeerId peer) {
    return keepers.get().contains(peer);
  }

  /** The outcome has come, with its holder's last report. */
  void hold(Fact outcome, Progress report) {
    // By the job's date, on which all keepers agree, however long each has had its seat.
    long ageMs = Math.max(0, env.clock().wallMs() - job.body().getCreatedMs());
    long stepMs = Math.clamp(report.getLongestStepMicros() / 1000, 0, ageMs);
    // Word of a lie below the outcome, or of an audit, may be slower than the outcome.
    long auditMs = job.collusion() == 0 ? Math.min(ageMs / AGE_PER_GRACE, Timings.BULLETIN_MS) : 0;
    askForDisputes();
    boolean isBehind = 2 * unheardKeepers.size() > keepers.get().size();
    long graceMs = outcome.getContested() || isBehind ? Timings.BULLETIN_MS : auditMs;
    long nowMs = env.clock().nowMs();
    Held held = new Held(outcome, ageMs, stepMs, Math.max(0, report.getCpuMicros()));
    long fromMs = nowMs + SLACK_MS;
    called.clear();
    state = new Disputed(held, nowMs, nowMs + graceMs, fromMs + ageMs, fromMs + MAX_STEPS * stepMs);
    reviewAfter(graceMs);
  }

  boolean isHolding() {
    return !(state instanceof Free);
  }

  /** Why it is holding. */
  String reason() {
    return state instanceof Disputed
        ? "it has its result, which waits for an audit or a dispute that is still under way"
        : "a wrong answer was caught, and its result waits while peers test for a shared bug";
  }

  void close() {
    disputes.close();
    timer.cancel();
  }

  void hear(Identity from, AuditNotice notice) {
    Audit audit = new Audit(from.peer(), notice.getAudit());
    if (!notice.getPassed() && job.reliesOn(from, env.trust()) && job.collusion() == 0) {
      leasedUntilMs.put(audit, env.clock().nowMs() + LEASE_MS);
    } else if (notice.getPassed()
        && leasedUntilMs.remove(audit) != null
        && state instanceof Disputed) {
      review();
    }
  }

  /** The job whose keepers the message is for, or null if it is for any peer. */
  static @Nullable ByteString jobOf(SpecimenMessage message) {
    return switch (message.getKindCase()) {
      case DISPUTE -> message.getDispute().getJobId();
      case DISPUTES -> message.getDisputes().getJobId();
      case DROPPED -> message.getDropped();
      case PASSED -> message.getPassed().getJobId();
      case WANT_PASSES -> message.getWantPasses();
      case PASSES -> message.getPasses().getJobId();
      case ALARM -> message.getAlarm().getJobId();
      default -> null;
    };
  }

  void hear(Identity from, SpecimenMessage message) {
    switch (message.getKindCase()) {
      case DISPUTE -> disputes.hear(from, message.getDispute());
      case DISPUTES -> learn(from.peer(), message.getDisputes());
      case DROPPED -> disputes.dropped(from.peer(), Hash.from(message.getBasis()));
      case PASSED -> passed(from, message);
      case WANT_PASSES -> passes.answer(from.peer());
      case PASSES -> {
        passes.hear(from.peer(), message.getPasses());
        endIfComplete();
      }
      default -> alarmed(from.peer(), message.getAlarm().getVote());
    }
  }

  private void passed(Identity from, SpecimenMessage message) {
    passes.add(from.peer(), Hash.from(message.getBasis()));
    if (!(state instanceof RollCall call)) {
      return;
    }
    if (message.getPassed().getIsAnswer()
        && call.unheard().removeIf(it -> it.getMachine().equals(from.peer().bytes()))
        && job.reliesOn(from, env.trust())
        && !from.person().equals(call.convict())) {
      if (call.witnesses().isEmpty()) {
        firstWitnessMs = env.clock().nowMs();
        reviewAfter(Timings.TICK_MS);
      }
      call.witnesses().add(from.peer());
    }
    endIfComplete();
  }

  private void endIfComplete() {
    if (state instanceof RollCall call && isComplete(call)) {
      endRollCall(call);
    }
  }

  /** Another lie or dispute may be waiting. */
  private void endRollCall(RollCall call) {
    called.add(call.specimen());
    state = call.before();
    review();
  }

  private List<Suspicion> uncalledLies(Held held) {
    // An outbreak has made the outcome void.
    return !SignedNotes.isScreened(job, held.outcome(), selfTest.outbreaksIn(job))
        ? List.of()
        : selfTest.suspicionsIn(job, disputes.specimens, held.stepMs()).stream()
            .filter(it -> !called.contains(it.name()))
            .toList();
  }

  private Optional<Suspicion> lieOf(RollCall call) {
    return uncalledLies(call.before().held()).stream()
        .filter(it -> it.name().equals(call.specimen()))
        .findFirst();
  }

  private void alarmed(PeerId keeper, Vote vote) {
    if (keepers.get().contains(keeper) && !alarms.containsKey(keeper)) {
      List<Vote> votes = new ArrayList<>(alarms.values());
      votes.add(vote);
      if (UntestedVoterAlarms.areEnough(job, votes, env)) {
        selfTest.raise(job, votes);
      } else {
        alarms.put(keeper, vote);
      }
    }
  }

  private void review() {
    switch (state) {
      case Free _ -> {}
      case Disputed disputed -> awaitDisputes(disputed);
      case RollCall call -> callRoll(call);
      case Alarmed alarmed -> soundAlarm(alarmed);
    }
  }

  private void awaitDisputes(Disputed disputed) {
    Held held = disputed.held();
    long nowMs = env.clock().nowMs();
    long untilMs = leasedUntilMs.values().stream().reduce(disputed.leastUntilMs(), Math::max);
    long firstLimitMs = Math.min(disputed.loneUntilMs(), disputed.mostUntilMs());
    if (disputes.pursue(held.stepMs(), nowMs - disputed.sinceMs() >= firstLimitMs - nowMs)) {
      untilMs =
          disputes.isAnySeconded() ? Long.MAX_VALUE : Math.max(untilMs, disputed.loneUntilMs());
    } else if (uncalledLies(held).isEmpty() && disputes.mayLackASpecimen()) {
      // The specimen may be slower than the proof that has closed a dispute.
      untilMs = Math.max(untilMs, disputes.settledMs() + Timings.BULLETIN_MS);
    }
    // No honest informant remembers a dissent for longer.
    long overtimeMs = disputes.isAnyPursued() ? Timings.SPECIMEN_MS : 0;
    long leftMs = Math.min(untilMs, disputed.mostUntilMs() + overtimeMs) - nowMs;
    if (leftMs > 0) {
      reviewAfter(Math.min(leftMs, Timings.TICK_MS));
    } else {
      uncalledLies(held).stream()
          .findFirst()
          .ifPresentOrElse(it -> beginRollCall(disputed, it), this::release);
    }
  }

  private void beginRollCall(Disputed before, Suspicion lie) {
    Held held = before.held();
    long nowMs = env.clock().nowMs();
    // At f = 0 the convict's parts are void already, and nothing stands behind the others.
    List<Fact.Voter> voters =
        job.collusion() == 0 ? List.of() : FactSources.voters(List.of(held.outcome()));
    long foundMs = nowMs + lie.foundMs() - env.clock().wallMs();
    long dueMs = foundMs + lie.testMs();
    boolean listsAll =
        FactSources.areAll(voters)
            && !disputes.specimens.mayLackSome()
            && !restsOnPardon(held, lie);
    long untilMs =
        listsAll
            ? Math.max(nowMs, foundMs + held.rollCallMs()) + 2 * lie.testMs()
            : mayAlarm() ? nowMs : dueMs;
    state =
        new RollCall(
            before,
            lie.name(),
            lie.conviction().liar().person(),
            listsAll,
            new ArrayList<>(voters),
            new ArrayList<>(),
            nowMs,
            dueMs,
            untilMs);
    review();
  }

  /** At f = 0 the convict's parts count again once its shunning has ended. */
  private boolean restsOnPardon(Held held, Suspicion lie) {
    return job.collusion() == 0
        && !env.trust().shuns(lie.conviction().liar().owner(), job.researcher())
        && FactSources.restOn(job, held.outcome(), List.of(lie.conviction()));
  }

  private Stream<Fact.Voter> untested(RollCall call) {
    return call.unheard().stream()
        .filter(it -> !passes.has(PeerId.from(it.getMachine()), call.specimen()));
  }

  /** Whether each certificate below the outcome has a voter who has passed. */
  private boolean isComplete(RollCall call) {
    return call.listsAll() && FactSources.areTooFewToCertify(job, untested(call));
  }

  private void callRoll(RollCall call) {
    Held held = call.before().held();
    Suspicion lie = lieOf(call).orElse(null);
    long nowMs = env.clock().nowMs();
    if (lie == null || isComplete(call)) {
      endRollCall(call);
      return;
    }
    // The convict may have served a large item to one voter alone, and at the last moment.
    List<PeerId> witnesses = call.witnesses();
    long untilMs =
        !witnesses.isEmpty()
            ? Math.max(call.untilMs(), firstWitnessMs + 2 * lie.testMs())
            : call.untilMs();
    if (nowMs < untilMs) {
      var message = SpecimenMessage.newBuilder().setBasis(lie.name().bytes());
      message.getRollCallBuilder().setJobId(job.id().bytes()).setLongestMs(lie.longestMs());
      if (!witnesses.isEmpty()) {
        PeerId holder = witnesses.get(env.random().nextInt(witnesses.size()));
        message.getRollCallBuilder().setItemHolder(holder.bytes());
      }
      call.unheard().forEach(it -> WorkMessages.send(env, PeerId.from(it.getMachine()), message));
      passes.askOtherKeepers();
      long leftMs = (nowMs < call.dueMs() ? call.dueMs() : untilMs) - nowMs;
      long gapMs =
          Math.max(
              Timings.TICK_MS, (nowMs - Math.max(call.sinceMs(), firstWitnessMs)) / WAIT_PER_CALL);
      reviewAfter(Math.min(leftMs, gapMs));
    } else if (!mayAlarm()) {
      endRollCall(call);
    } else {
      env.monitor().event("checks_alarms", "job " + job.id());
      // The other keepers got the outcome a little sooner or later.
      long waitMs = lie.testMs() + held.rollCallMs();
      state = new Alarmed(call, env.clock().nowMs() + waitMs);
      review();
    }
  }

  private void soundAlarm(Alarmed alarmed) {
    // An outbreak ends the suspicion too.
    if (lieOf(alarmed.call()).isEmpty()
        || isComplete(alarmed.call())
        || (env.clock().nowMs() >= alarmed.untilMs() && !mayAlarmsCount())) {
      endRollCall(alarmed.call());
      return;
    } else if (env.clock().nowMs() >= alarmed.untilMs()) {
      // They may have signed none since they know of more passes.
      passes.askOtherKeepers();
    }
    var message = SpecimenMessage.newBuilder();
    message
        .getAlarmBuilder()
        .setJobId(job.id().bytes())
        .setVote(UntestedVoterAlarms.sign(job, env));
    keepers.get().forEach(keeper -> WorkMessages.send(env, keeper, message));
    reviewAfter(Timings.TICK_MS);
  }

  /** A large job has a liar and an absent voter each time, so only a proven bug redoes it twice. */
  private boolean mayAlarm() {
    return selfTest.outbreaksIn(job) == 0;
  }

  private boolean mayAlarmsCount() {
    return keepers.get().size() > Math.max(1, job.collusion());
  }

  private void release() {
    timer.cancel();
    state = new Free();
    over.run();
  }

  private void reviewAfter(long delayMs) {
    timer.cancel();
    timer = env.clock().after(delayMs, this::review);
  }
}
