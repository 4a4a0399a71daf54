package quarry.core.work;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import quarry.core.checks.SelfTest;
import quarry.core.checks.SelfTest.Suspicion;
import quarry.core.facts.FactSources;
import quarry.core.facts.Recall;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Alarm;
import quarry.wire.Fact;
import quarry.wire.SpecimenMessage;

/**
 * One keeper's tests of a job's voters, on the specimen of each convict. If a step may stand on
 * untested voters alone, it signs an alarm that lists who has passed. Enough alarms make a {@link
 * Recall}. See journal/recalls.md.
 */
final class RollCall {
  /** From a conviction, absent voters get at most one part in so many of the job's time. */
  private static final int AGE_PER_ROLL_CALL = 4;

  /** Calls come ever more seldom, each after one part in so many of the time so far. */
  private static final int WAIT_PER_CALL = 4;

  /** An outcome, with the age, the longest step and the CPU time of its job. */
  record Held(Fact outcome, long ageMs, long stepMs, long cpuMicros) {
    /** A job may have been waiting for most of its age. */
    long absenceMs() {
      return Math.min(ageMs, cpuMicros / 1000) / AGE_PER_ROLL_CALL;
    }

    /**
     * The part of that by which it exceeds a repair, which redoes what two untested have signed.
     */
    long waivedMs(int passed, int voters) {
      double untested = 1 - (double) passed / Math.max(1, voters);
      return (long)
          ((double) absenceMs() * Math.max(0, 1 - AGE_PER_ROLL_CALL * untested * untested));
    }
  }

  /** What is known of one specimen. The times are of the call for the outcome that is held. */
  private static final class Roll {
    final SpecimenPasses passes;
    final Map<Person, Alarm> alarms = new LinkedHashMap<>(0);
    boolean hasCaughtUp;
    boolean isCalled;
    boolean hasWitness;
    boolean hasAlarmed;
    long sinceMs;
    long untilMs;

    /** Those who are there have answered by then. */
    long presentUntilMs;

    Roll(SpecimenPasses passes) {
      this.passes = passes;
    }
  }

  private final Env env;
  private final Job job;
  private final SelfTest selfTest;
  private final Supplier<List<PeerId>> keepers;
  private final Map<Hash, Roll> rolls = new HashMap<>(0);

  /** Up to this age of the job, absent voters are reason enough for an alarm. */
  private long affordableMs = Long.MAX_VALUE;

  private boolean mayAlarmEarly = true;
  private Clock.Timer earlyAlarm = () -> {};

  RollCall(Env env, Job job, SelfTest selfTest, Supplier<List<PeerId>> keepers) {
    this.env = env;
    this.job = job;
    this.selfTest = selfTest;
    this.keepers = keepers;
    selfTest.keep(job);
  }

  void close() {
    earlyAlarm.cancel();
    selfTest.drop(job);
  }

  /** Another outcome has come. */
  void begin() {
    earlyAlarm.cancel();
    mayAlarmEarly = false;
    rolls.values().forEach(roll -> roll.isCalled = false);
  }

  /** For a keeper that is new or has restarted. Those who know more may go next. */
  void catchUp() {
    for (Suspicion lie : selfTest.suspicionsIn(job, 0)) {
      if (!lie.isRecalled() && !rollOf(lie).hasCaughtUp) {
        rollOf(lie).hasCaughtUp = true;
        askOtherKeepers(lie);
      }
    }
  }

  /** The specimens that are not recalled, and leave the outcome in doubt. */
  List<Suspicion> doubts(Held held) {
    return selfTest.suspicionsIn(job, held.stepMs()).stream()
        .filter(lie -> !lie.isRecalled() && !isCleared(held.outcome(), lie))
        .toList();
  }

  private boolean isCleared(Fact outcome, Suspicion lie) {
    SpecimenPasses passes = rollOf(lie).passes;
    if (selfTest.mayLackSpecimens(job)) {
      return false;
    } else if (job.collusion() > 0) {
      return FactSources.isClear(job, outcome, lie.name(), passes::has);
    }
    // At f = 0 a convict's parts are void, but count again once its shunning has ended.
    return passes.failures.isEmpty()
        && (env.trust().shuns(lie.conviction().liar().owner(), job.researcher())
            || !FactSources.restOn(job, outcome, List.of(lie.conviction())));
  }

  /** Does what is due, and says when to ask again, or gives 0 if the outcome may go. */
  long review(Held held) {
    List<Suspicion> doubts = doubts(held);
    long waitMs =
        doubts.stream()
            .mapToLong(lie -> call(held, lie, doubts.size()))
            .filter(ms -> ms > 0)
            .min()
            .orElse(0);
    doubts.forEach(this::askOtherKeepers);
    List<Suspicion> untested = doubts.stream().filter(lie -> mayAlarm(held, lie)).toList();
    if (waitMs > 0 || untested.isEmpty()) {
      return waitMs;
    }
    // From the end of the whole wait, so that an early alarm brings the last one no nearer.
    long untilMs = untested.stream().mapToLong(it -> rollOf(it).untilMs).max().orElseThrow();
    affordableMs =
        Math.min(affordableMs, 2 * (ageMs() + Math.max(0, untilMs - env.clock().nowMs())));
    // Together, so that one pass through the job's facts serves them all.
    untested.forEach(it -> alarm(it, isOverdue(held, it)));
    boolean isHopeless = keepers.get().size() < Recall.overdueAlarmsNeeded(job) && isOverdue(held);
    return isHopeless ? 0 : Timings.TICK_MS;
  }

  /** Whether this keeper has long waited in vain for the alarms of others. */
  boolean isOverdue(Held held) {
    return doubts(held).stream()
        .filter(lie -> mayAlarm(held, lie))
        .allMatch(lie -> isOverdue(held, lie));
  }

  private boolean isOverdue(Held held, Suspicion lie) {
    return env.clock().nowMs() >= rollOf(lie).untilMs + lie.testMs() + held.absenceMs();
  }

  /** Says when to call again, or gives 0 if nobody more is waited for. */
  private long call(Held held, Suspicion lie, int specimens) {
    Roll roll = rollOf(lie);
    long nowMs = env.clock().nowMs();
    if (!roll.isCalled) {
      roll.isCalled = true;
      roll.hasWitness = false;
      roll.hasAlarmed = false;
      roll.sinceMs = nowMs;
      // A peer runs one specimen of a job at a time.
      long testedMs = foundMs(lie) + held.absenceMs() + (1 + specimens) * lie.testMs();
      roll.presentUntilMs = job.collusion() == 0 ? nowMs : nowMs + lie.testMs();
      roll.untilMs = job.collusion() == 0 ? nowMs : Math.max(roll.presentUntilMs, testedMs);
    }
    List<PeerId> voters =
        FactSources.voters(List.of(held.outcome())).stream()
            .map(it -> PeerId.from(it.getMachine()))
            .filter(it -> !it.equals(lie.conviction().liar().peer()))
            .filter(it -> !roll.passes.failures.contains(it))
            .toList();
    List<PeerId> witnesses = voters.stream().filter(roll.passes::has).toList();
    if (lie.isLarge() && !witnesses.isEmpty() && !roll.hasWitness) {
      // The convict may have served the item to one voter alone, and at the last moment.
      roll.hasWitness = true;
      roll.sinceMs = nowMs;
      roll.presentUntilMs = Math.max(roll.presentUntilMs, nowMs + 2 * lie.testMs());
      roll.untilMs = Math.max(roll.untilMs, roll.presentUntilMs);
    }
    // With no alarm to follow, the wait is all that guards against the absent.
    long waivedMs = mayAlarm(held, lie) ? held.waivedMs(witnesses.size(), voters.size()) : 0;
    long dueMs = Math.max(roll.presentUntilMs, roll.untilMs - waivedMs);
    if (nowMs >= dueMs
        || (witnesses.size() == voters.size() && FactSources.listsAll(held.outcome()))) {
      return 0;
    }
    var message = about(lie);
    message.getRollCallBuilder().setJobId(job.id().bytes()).setLongestMs(lie.longestMs());
    if (!witnesses.isEmpty()) {
      PeerId holder = witnesses.get(env.random().nextInt(witnesses.size()));
      message.getRollCallBuilder().setItemHolder(holder.bytes());
    }
    voters.stream().filter(it -> !roll.passes.has(it)).forEach(it -> send(it, message));
    long gapMs = Math.max(Timings.TICK_MS, (nowMs - roll.sinceMs) / WAIT_PER_CALL);
    return Math.min(dueMs - nowMs, gapMs);
  }

  /**
   * A large job has a liar and an absent voter each time, so its repairs must end. At f = 0 no part
   * is spared, and one is all that it gets.
   */
  private boolean mayAlarm(Held held, Suspicion lie) {
    return job.collusion() == 0
        ? selfTest.recallsIn(job).isEmpty()
        : held.ageMs() <= affordableMs || !rollOf(lie).passes.failures.isEmpty();
  }

  private void alarm(Suspicion lie, boolean isOverdue) {
    Roll roll = rollOf(lie);
    if (!roll.hasAlarmed) {
      roll.hasAlarmed = true;
      env.monitor().event("checks_alarms", "job " + job.id());
    }
    // Nobody has been tested on the specimens that found no room.
    List<Integer> passes = selfTest.mayLackSpecimens(job) ? List.of() : roll.passes.all();
    var message = about(lie);
    message
        .getAlarmedBuilder()
        .setJobId(job.id().bytes())
        .setAlarm(Recall.alarm(job, lie.name(), passes, isOverdue, env.signer()));
    keepers.get().forEach(keeper -> send(keeper, message));
  }

  void hear(Identity from, SpecimenMessage message) {
    Optional<Suspicion> known = find(Hash.from(message.getBasis()));
    if (known.isEmpty()) {
      return;
    }
    Suspicion lie = known.get();
    SpecimenPasses passes = rollOf(lie).passes;
    if (message.hasTested()) {
      tested(from, lie, message.getTested());
    } else if (!keepers.get().contains(from.peer())) {
      return;
    } else if (message.hasWantPasses()) {
      var answer = about(lie);
      answer.getPassesBuilder().setJobId(job.id().bytes()).addAllDigests(passes.finished());
      send(from.peer(), answer);
    } else if (message.hasPasses()) {
      passes.hear(from.peer(), message.getPasses().getDigestsList(), keepers.get());
    } else {
      alarmed(from, lie, message.getAlarmed().getAlarm());
    }
  }

  private void tested(Identity from, Suspicion lie, SpecimenMessage.Tested word) {
    if (!job.electorate().admits(from) || from.person().equals(lie.conviction().liar().person())) {
      return;
    }
    rollOf(lie).passes.add(from, word);
    if (word.getFailed() && mayAlarmEarly && !lie.isRecalled()) {
      // The bug is shared, and a false value may keep the job from ever ending.
      mayAlarmEarly = false;
      long dueMs = foundMs(lie) + 2 * lie.testMs() + ageMs() / AGE_PER_ROLL_CALL;
      long waitMs = job.collusion() == 0 ? 0 : Math.max(0, dueMs - env.clock().nowMs());
      earlyAlarm = env.clock().after(waitMs, () -> alarm(lie, false));
    }
  }

  private void alarmed(Identity keeper, Suspicion lie, Alarm alarm) {
    Malformed.unless(
        Recall.signerOf(job, lie.name(), alarm, env.trust().signatures()).equals(keeper),
        "an alarm is another's");
    Map<Person, Alarm> alarms = rollOf(lie).alarms;
    if (job.electorate().admits(keeper)
        && (alarms.size() < Recall.alarmsNeeded(job) || alarms.containsKey(keeper.person()))) {
      alarms.put(keeper.person(), alarm);
      if (Recall.areEnough(job, List.copyOf(alarms.values()))) {
        selfTest.recall(job, lie.name(), List.copyOf(alarms.values()));
      }
    }
  }

  private void askOtherKeepers(Suspicion lie) {
    var message = about(lie).setWantPasses(job.id().bytes());
    keepers.get().stream()
        .filter(keeper -> !keeper.equals(env.self().peer()))
        .forEach(keeper -> send(keeper, message));
  }

  private Optional<Suspicion> find(Hash name) {
    return selfTest.suspicionsIn(job, 0).stream().filter(it -> it.name().equals(name)).findFirst();
  }

  private Roll rollOf(Suspicion lie) {
    if (!rolls.containsKey(lie.name())) {
      // A convict's later specimen may have taken the place of its first.
      rolls.keySet().removeIf(name -> find(name).isEmpty());
    }
    return rolls.computeIfAbsent(
        lie.name(), name -> new Roll(new SpecimenPasses(name, job.collusion())));
  }

  /** On this peer's clock. */
  private long foundMs(Suspicion lie) {
    return env.clock().nowMs() + lie.foundMs() - env.clock().wallMs();
  }

  private long ageMs() {
    return Math.max(0, env.clock().wallMs() - job.body().getCreatedMs());
  }

  private static SpecimenMessage.Builder about(Suspicion lie) {
    return SpecimenMessage.newBuilder().setBasis(lie.name().bytes());
  }

  private void send(PeerId to, SpecimenMessage.Builder message) {
    WorkMessages.send(env, to, message);
  }
}
