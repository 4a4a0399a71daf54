package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.checks.Specimens.Case;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.Provenance;
import quarry.core.facts.Recall;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Bulletins;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Alarm;
import quarry.wire.CheckItem;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.Specimen;
import quarry.wire.SpecimenMessage;
import quarry.wire.Vote;

/**
 * Tests this machine on {@link Specimens}, in the jobs whose data it has anyway. After a {@link
 * Recall} a peer must pass its specimen before it votes again. journal/bugs-in-large-jobs.md has
 * the odds.
 */
public final class SelfTest implements Certifier.Screening {
  /** A peer that has no part in a job fetches no more for its specimen than the news may take. */
  private static final long MAX_FETCHED_BYTES = Bulletins.MAX_NEWS_BYTES;

  /** About so many such peers run it. They find a bug that 2% share nine times in ten. */
  private static final int OUTSIDERS = 128;

  /** In the long run, the specimens that no fact waits for get one part in so many of a slot. */
  private static final int TIME_PER_TRIAL_TIME = 100;

  /** Before their jobs end, items in doubt get one part in so many of a keeper's cores. */
  private static final int TIME_PER_ARBITRATION_TIME = 4;

  /** Fetching counts as a trial's time, at the pace of a slow link. */
  private static final long BYTES_PER_MS = 2_000;

  /** A peer waits for a step to end, and then runs the item. */
  private static final int RUNS_PER_QUARANTINE = 2;

  private static final int REMEMBERED = 1024;

  /** Passes reach a job's keepers this far apart on average, even if the whole grid has the job. */
  private static final long PASS_GAP_MS = 10;

  /** But within one part in so many of the job's age, which is before the roll call ends. */
  private static final int AGE_PER_PASS = 8;

  /** What has come of an item here. */
  private enum Result {
    /** The ration had no room for it. */
    RATIONED,
    /** A run that no fact waited for reached no answer. */
    SKIPPED,
    /** Its item is large, and nobody served it. */
    UNFETCHED,
    /**
     * No answer. It may vote after a recall, since an item that cannot be run must stall no job.
     */
    EXCUSED,
    /** The panel's answer. */
    PASSED,
    /** A wrong answer of its own, which shows that it lacks the convict's bug. */
    DIFFERED,
    /** The convict's answer. */
    FAILED;

    boolean isAnswer() {
      return this == PASSED || this == DIFFERED || this == FAILED;
    }
  }

  /**
   * A lie that may be a shared bug.
   *
   * @param name of its specimen
   * @param isLarge whether its item passes from peer to peer
   * @param foundMs when it was proven, in Unix time
   * @param testMs how long a peer needs from then to have run the specimen
   * @param longestMs a run that takes longer is of an item that a liar made up
   */
  public record Suspicion(
      Hash name,
      Conviction conviction,
      boolean isRecalled,
      boolean isLarge,
      long foundMs,
      long testMs,
      long longestMs) {}

  private record Tried(Result result, long atMs, long tookMs) {}

  private final Env env;
  private final Certifier certifier;
  private final Specimens specimens;
  private final LargeItems largeItems;
  private final SpecimenCouriers couriers;
  private final Provenance provenance;
  private final Runnable onRecall;

  /** By the specimen's name. */
  private final Lru<Hash, Tried> tried = new Lru<>(REMEMBERED);

  private final Map<Hash, SpecimenRun> running = new HashMap<>();

  /** The scopes of jobs with a trial or its panel under way. */
  private final Set<Hash> busy = new HashSet<>();

  /** The bases of the items on which a panel has outvoted this peer, until its trial hears that. */
  private final Set<Hash> outvoted = new HashSet<>();

  private final RateLimit trialTime = new RateLimit(TIME_PER_TRIAL_TIME, 0);
  private final RateLimit arbitrationTime =
      new RateLimit(TIME_PER_ARBITRATION_TIME, Timings.LONGEST_STEP_MS);

  /** The scopes of the jobs in which this peer has lately voted. */
  private final Lru<Hash, Boolean> votedIn = new Lru<>(REMEMBERED);

  /** The names of the specimens that it has passed in other jobs, and not told of. */
  private final Lru<Hash, Boolean> untold = new Lru<>(REMEMBERED);

  private boolean polling;

  /** {@code onRecall} runs when some job's facts may have lost their worth. */
  public SelfTest(
      Bulletins bulletins, Certifier certifier, Provenance provenance, Runnable onRecall) {
    this.certifier = certifier;
    this.provenance = provenance;
    this.onRecall = onRecall;
    env = certifier.env;
    largeItems = new LargeItems(env);
    specimens = new Specimens(env, bulletins, certifier.lies, largeItems, this::heard);
    couriers = new SpecimenCouriers(env, certifier.mail, specimens, largeItems);

    certifier.screenBy(this);
    provenance.screenBy(specimens::recallsIn, couriers::tellVoters);
  }

  /** For a keeper of the job. Its specimens stay until {@link #drop}. */
  public void keep(Job job) {
    specimens.archive.pin(job);
  }

  public void drop(Job job) {
    specimens.archive.unpin(job);
  }

  public List<Specimen> specimensOf(Job job) {
    return specimens.of(job).stream().map(Case::specimen).toList();
  }

  /** Whether the job may have had more convicts than there was room for. */
  public boolean mayLackSpecimens(Job job) {
    return specimens.isFull(job);
  }

  public List<Recall> recallsIn(Job job) {
    return specimens.recallsIn(job);
  }

  /** Takes one from another keeper. Throws on a forgery. */
  public void take(ByteString specimen) {
    specimens.take(specimen);
  }

  @Override
  public void tellOfRecalls(Job job, PeerId peer) {
    couriers.tellOfRecalls(job, () -> List.of(peer));
  }

  @Override
  public boolean isSpecimen(Job job, Hash basis) {
    return specimens.of(job).stream().anyMatch(it -> it.basis().equals(basis));
  }

  /** Spreads a lie that this peer has proven. */
  public void publish(Specimen specimen) {
    if (Facts.signerOf(specimen.getProof().getLie()).equals(env.self()) && !busy.isEmpty()) {
      outvoted.add(Facts.hash(specimen.getProof().getBasis()));
    }
    specimens.publish(largeItems.fitted(specimen));
    couriers.tellKeepersOfLie(specimen);
  }

  /** Takes the kinds that are not for keepers. */
  public void receive(Identity from, SpecimenMessage message) {
    switch (message.getKindCase()) {
      case ROLL_CALL -> answerRollCall(from, message);
      case SPECIMEN -> specimens.take(message.getSpecimen());
      case WANT_SPECIMEN -> couriers.serve(from, Hash.from(message.getBasis()));
      case PURSUE -> {
        Hash basis = Hash.from(message.getBasis());
        if (certifier.dissents.has(basis)
            || !certifier.uncomparedRuns.dropAgain(from.peer(), basis)) {
          certifier.dissents.pursue(from, message);
        }
      }
      case WANT_ITEM -> {
        certifier.uncomparedRuns.serve(from.peer(), Hash.from(message.getBasis()));
        largeItems.receive(from, message);
      }
      default -> largeItems.receive(from, message);
    }
  }

  private void answerRollCall(Identity from, SpecimenMessage message) {
    Hash name = Hash.from(message.getBasis());
    Tried done = tried.get(name);
    SpecimenRun trial = running.get(name);
    ByteString jobId = Hash.from(message.getRollCall().getJobId()).bytes();
    if (done != null && done.result().isAnswer()) {
      WorkMessages.send(env, from.peer(), tested(jobId, name, done.result()));
    } else if (trial != null && trial.hasOutlasted(message.getRollCall().getLongestMs())) {
      WorkMessages.send(env, from.peer(), tested(jobId, name, Result.EXCUSED));
    } else {

      specimens
          .named(name)
          .ifPresentOrElse(
              given -> takeUp(given, done, message.getRollCall().getItemHolder()),
              () -> couriers.askFor(name, from.peer()));
    }
  }

  private void takeUp(Case given, @Nullable Tried done, ByteString itemHolder) {
    boolean hasNewHolder = given.isLarge() && !itemHolder.isEmpty();
    if (done == null
        ? certifier.library.has(given.job())
        : hasNewHolder && done.result() == Result.UNFETCHED) {
      tryIfAffordable(given);
    }
    if (hasNewHolder) {
      largeItems.askAlso(given, PeerId.from(itemHolder));
    }
  }

  private static SpecimenMessage.Builder tested(ByteString jobId, Hash name, Result result) {
    var message = SpecimenMessage.newBuilder().setBasis(name.bytes());
    message
        .getTestedBuilder()
        .setJobId(jobId)
        .setFailed(result == Result.FAILED)
        .setOutlasted(result == Result.EXCUSED);
    return message;
  }

  /** This peer may be gone by the roll call, or be one of more voters than a fact lists. */
  private void tellKeepers(Case given, Result result) {
    Members members = certifier.standing.members();
    Job job = given.job();
    if (result != Result.FAILED && members.mayOmitPeers() && !votedIn.containsKey(job.scope())) {
      // Keepers verify each pass, and need only those of voters.
      untold.put(given.name(), true);
      return;
    }
    long ageMs = Math.max(0, env.clock().wallMs() - job.body().getCreatedMs());
    long spreadMs =
        result == Result.FAILED ? 0 : Math.min(PASS_GAP_MS * members.size(), ageMs / AGE_PER_PASS);
    var message = tested(job.id().bytes(), given.name(), result);
    env.clock()
        .after(
            env.random().nextLong(1 + spreadMs),
            () -> {
              if (result == Result.FAILED) {
                certifier.outbox.tellSomeNow(job, message);
              } else {
                certifier.outbox.tellSome(job, message);
              }
            });
  }

  /**
   * Whether this peer's facts in the job count now. If not, it sees to the trial that they need.
   */
  @Override
  public boolean admit(Job job) {
    List<Case> cases = specimens.of(job);
    if (!cases.stream().filter(Case::isRecalled).allMatch(recalled -> hasPassed(job, recalled))) {
      return false;
    }
    // A machine with the convict's bug may come to the job after days.
    cases.stream().filter(it -> !tried.containsKey(it.name())).forEach(this::tryIfAffordable);
    return true;
  }

  @Override
  public void votesIn(Job job) {
    if (votedIn.put(job.scope(), true) == null && !untold.isEmpty()) {
      specimens.of(job).stream()
          .filter(it -> untold.remove(it.name()) != null && !it.isRecalled())
          .forEach(it -> tellKeepers(it, Result.PASSED));
    }
  }

  @Override
  public boolean vouchesFor(Job job, CheckItem item) {
    return item.getScreenedForCount() > 0
        && admit(job)
        && provenance
            .recallsSparing(job, item.getFactsList())
            .containsAll(item.getScreenedForList());
  }

  private boolean hasPassed(Job job, Case recalled) {
    Tried before = tried.get(recalled.name());
    // Its proof may have been lifted as false, so it bars nobody once that is out of force.
    if ((before != null && (before.result() == Result.PASSED || before.result() == Result.EXCUSED))
        || !specimens.isInForce(recalled)) {
      return true;
    }
    // A machine may have been mended, and its shunning lifted.
    boolean isDue =
        before == null
            || !before.result().isAnswer()
            || env.clock().nowMs() - before.atMs() > Timings.SPECIMEN_RETRY_MS;
    if (isDue && job.reliesOn(env.self(), env.trust()) && mayRun(recalled)) {
      start(recalled, true);
    }
    return false;
  }

  /**
   * One for each of the job's convicts.
   *
   * @param longestStepMs of the job's steps, as far as they are known. A liar can make up a longer
   *     item
   */
  public List<Suspicion> suspicionsIn(Job job, long longestStepMs) {
    return specimens.of(job).stream().map(it -> suspicionOf(it, job, longestStepMs)).toList();
  }

  private Suspicion suspicionOf(Case lie, Job job, long longestStepMs) {
    long mostMs = Math.max(certifier.itemTimes.longestMs(job), longestStepMs);
    long testMs = 2 * Timings.BULLETIN_MS + RUNS_PER_QUARANTINE * lengthMs(lie, mostMs);
    return new Suspicion(
        lie.name(),
        lie.conviction(),
        lie.isRecalled(),
        lie.isLarge(),
        lie.foundMs(),
        testMs,
        2 * mostMs);
  }

  /**
   * Runs an item that is in doubt, and calls a panel on a voter who differs from this peer.
   *
   * @param votes verified to be on the item, with a panel of one or none
   * @param ran hears whether this peer has found what all of them have
   */
  public void arbitrate(
      Job job, LieProof votes, CheckItem item, long longestStepMs, Consumer<Boolean> ran) {
    long maxMs = longestItemMs(longestStepMs);
    // Paid for in advance, since the item's own claim may be false.
    chargeArbitration(maxMs);
    SpecimenRun.Listener listener =
        (fact, run) -> {
          chargeArbitration(run.cpuMicros / 1000 - maxMs);
          ran.accept(
              fact != null && !certifier.contradicts(job, run.withTrueBounds(), fact, votes));
        };
    new SpecimenRun(certifier, job, votes, item, maxMs, maxMs, listener)
        .start(votes.getPanelCount() > 0 ? votes.getPanel(0) : votes.getLie());
  }

  /** Whether there is time for an item that no job's end waits for yet. Anyone can make one up. */
  public boolean hasTimeToArbitrate() {
    return arbitrationTime.delayMs(env.clock().nowMs()) == 0;
  }

  private void chargeArbitration(long ms) {
    int slots = Math.max(1, certifier.scheduler.slots().count());
    arbitrationTime.charge(env.clock().nowMs(), (double) ms / slots);
  }

  /** What an honest item takes at most, even on a slow machine. */
  static long longestItemMs(long longestStepMs) {
    return Timings.STEP_SLACK_MS + 4 * longestStepMs;
  }

  public boolean canRun(Job job) {
    return certifier.scheduler.slots().count() > 0 && env.workers().canRun(job);
  }

  /** Spreads the item if a lie was proven on it, and its finder was cut off before it could. */
  public void supplySpecimen(Job job, CheckItem item) {
    List<Case> known = specimens.of(job);
    var specimen = Specimen.newBuilder().setSubmission(job.submission()).setItem(item);
    proofsOn(job, item)
        .filter(
            proof -> known.stream().noneMatch(it -> it.isAgainst(Facts.signerOf(proof.getLie()))))
        .findFirst()
        .ifPresent(proof -> publish(specimen.setProof(proof).build()));
  }

  private Stream<LieProof> proofsOn(Job job, CheckItem item) {
    Hash taskId = job.taskId(item.getTask());
    return certifier.lies.convictions().stream()
        .filter(conviction -> conviction.taskId().equals(taskId))
        .map(conviction -> Conviction.parse(conviction.proof()))
        .filter(proof -> proof.getBasis().equals(Facts.basis(job, item)));
  }

  /** On enough of the keepers' alarms. */
  public void recall(Job job, Hash name, List<Alarm> alarms) {
    specimens.of(job).stream()
        .filter(it -> it.name().equals(name))
        .findFirst()
        .ifPresent(it -> specimens.publishRecall(it, alarms));
    couriers.tellKeepersOfRecalls(job);
  }

  private void heard(Case news) {
    if (news.isRecalled()) {
      onRecall.run();
    }
    // Each peer hears of every job's specimens, so the others wait for the next look.
    review(specimens.of(news.job()));
  }

  /** A job's data may come later, so the fresh specimens are looked at now and then. */
  private void review() {
    review(specimens.archive.loaded());
  }

  private void review(List<Case> cases) {
    List<Case> untried =
        cases.stream()
            .filter(it -> it.staleMs() > env.clock().wallMs() && !tried.containsKey(it.name()))
            .filter(specimens::isInForce)
            .toList();
    for (Case next : untried) {
      if ((isSmall(next) && isSampled(next)) || certifier.library.has(next.job())) {
        tryIfAffordable(next);
      }
    }
    if (!polling && !untried.isEmpty()) {
      polling = true;
      env.clock()
          .after(
              Timings.SPECIMEN_POLL_MS,
              () -> {
                polling = false;
                review();
              });
    }
  }

  private void tryIfAffordable(Case given) {
    if (!mayRun(given)) {
      return;
    } else if (isRationed(given)) {
      tried.put(given.name(), new Tried(Result.RATIONED, env.clock().nowMs(), 0));
    } else {
      start(given, false);
    }
  }

  private boolean isSampled(Case given) {
    long draw = Hasher.of("sample 1").add(given.basis()).add(env.self().owner().key()).hash().a();
    return Math.floorMod(draw, Math.max(1, certifier.standing.members().size())) < OUTSIDERS;
  }

  /** Those who are shunned run it too: they may be all that are left to show a shared bug. */
  private boolean mayRun(Case given) {
    return !busy.contains(given.job().scope())
        && certifier.scheduler.slots().count() > 0
        && given.job().electorate().admits(env.self())
        && !given.isAgainst(env.self())
        && certifier.library.admit(given.job().submission()) != null;
  }

  /**
   * Each run that is not paid for halves the chance of the next. A hard limit would let a liar's
   * decoy use up every peer's ration at once. A peer that is caught has none, since only a second
   * researcher's job shuns it in all.
   */
  private boolean isRationed(Case given) {
    double owedMs = (double) trialTime.debtMs(env.clock().nowMs()) / TIME_PER_TRIAL_TIME;
    double runs = owedMs / Math.max(Timings.LONGEST_STEP_MS, lengthMs(given, maxMs(given.job())));
    return runs > 1
        && env.random().nextDouble() > StrictMath.pow(2, 1 - runs)
        && !env.trust().isCaught(env.self().owner());
  }

  private void start(Case given, boolean isAwaited) {
    Job job = given.job();
    busy.add(job.scope());
    long maxMs = maxMs(job);
    // Paid for in advance, or a liar could start a trial in each of many jobs at once.
    long claimedMs = lengthMs(given, maxMs);
    long startedMs = env.clock().nowMs();
    charge(claimedMs + (certifier.library.has(job) ? 0 : job.blobBytes() / BYTES_PER_MS));
    Vote rival = given.proof().getPanel(env.random().nextInt(given.proof().getPanelCount()));
    long dueMs = isAwaited ? maxMs : 2 * certifier.itemTimes.longestMs(job);
    Consumer<CheckItem> run =
        item -> {
          SpecimenRun.Listener listener =
              (fact, ran) -> {
                long micros = ran.cpuMicros;
                running.remove(given.name());
                settle(claimedMs, micros / 1000, startedMs);
                if (fact == null) {
                  record(given, isAwaited ? Result.EXCUSED : Result.SKIPPED, 0);
                } else {
                  answered(given, ran.withTrueBounds(), rival, fact, 1 + micros / 1000);
                }
              };
          SpecimenRun trial =
              new SpecimenRun(certifier, job, given.proof(), item, dueMs, maxMs, listener);
          running.put(given.name(), trial);
          trial.start(rival);
        };
    if (given.isLarge()) {
      largeItems.fetch(
          given, run, () -> record(given, isAwaited ? Result.EXCUSED : Result.UNFETCHED, 0));
    } else {
      run.accept(given.item());
    }
  }

  /**
   * A trial costs what it took, whatever its item claimed. Or a few lies would have most peers skip
   * the next hours' specimens, and nearly all of each of those jobs be done again.
   */
  private void settle(long claimedMs, long tookMs, long startedMs) {
    charge(tookMs - claimedMs);
    if (2 * tookMs < claimedMs) {
      tried.values().removeIf(it -> it.result() == Result.RATIONED && it.atMs() >= startedMs);
    }
  }

  private void charge(long ms) {
    trialTime.charge(env.clock().nowMs(), (double) ms);
  }

  /** A peer that differs calls a fresh panel, or four plotters could convict the whole grid. */
  private void answered(Case given, CheckItem item, Vote rival, Fact fact, long tookMs) {
    Hash answer = Hash.from(given.proof().getAnswer());
    if (Facts.answer(fact).equals(answer)) {
      record(given, Result.PASSED, tookMs);
      return;
    }
    env.monitor().event("checks_specimens_failed", "a task of job " + given.job().id());
    boolean agrees = given.isLie(Facts.answer(fact));
    if (agrees) {
      env.monitor().event("checks_outbreaks", "job " + given.job().id());
    }
    if (!specimens.isInForce(given)) {
      record(given, agrees ? Result.FAILED : Result.DIFFERED, tookMs);
      return;
    } else if (agrees) {
      // Its panel may take longer than the job.
      tellKeepers(given, Result.FAILED);
    }

    Hash mask = Facts.mask(answer, Facts.signerOf(rival).peer());
    certifier.dispute(
        given.job(),
        item,
        fact,
        mask,
        rival,
        true,
        _ -> {
          reportOpposedProof(given, item);
          judged(given, rival, agrees, tookMs);
        });
  }

  /** If another panel has proven the opposite, passing the specimen may mean having the bug. */
  private void reportOpposedProof(Case given, CheckItem item) {
    proofsOn(given.job(), item)
        .filter(other -> areOpposed(given.proof(), other))
        .findFirst()
        .ifPresent(other -> {
          List<Discord.Side> sides = List.of(sideOf(given.proof()), sideOf(other));
          certifier.discords.report(given.job(), item, sides);
        });
  }

  /** The keepers refuse two sides that share a member. */
  private static boolean areOpposed(LieProof one, LieProof other) {
    return !one.getAnswer().equals(other.getAnswer())
        && Stream.concat(one.getPanelList().stream(), other.getPanelList().stream())
                .map(vote -> Facts.signerOf(vote).person())
                .distinct()
                .count()
            == one.getPanelCount() + other.getPanelCount();
  }

  private static Discord.Side sideOf(LieProof proof) {
    return Discord.Side.newBuilder()
        .setAnswer(proof.getAnswer())
        .addAllVotes(proof.getPanelList())
        .build();
  }

  /**
   * A peer with the convict's answer passes only if its panel has convicted the other side. No
   * verdict is no acquittal: machines with one bug may be cut off together.
   */
  private void judged(Case given, Vote rival, boolean agrees, long tookMs) {
    Job job = given.job();
    boolean isWrong =
        outvoted.remove(given.basis())
            || !job.reliesOn(env.self(), env.trust())
            || (agrees && job.reliesOn(Facts.signerOf(rival), env.trust()));
    Result ifWrong = agrees ? Result.FAILED : Result.DIFFERED;
    record(given, isWrong ? ifWrong : Result.PASSED, tookMs);
  }

  private void record(Case given, Result result, long tookMs) {
    tried.put(given.name(), new Tried(result, env.clock().nowMs(), tookMs));
    if (result.isAnswer() && !given.isRecalled()) {
      tellKeepers(given, result);
    }
    busy.remove(given.job().scope());
    if (busy.isEmpty()) {
      outvoted.clear();
    }
    env.clock().after(0, this::review);
  }

  /** The time that an item claims may be false, so a run ends here. */
  private long maxMs(Job job) {
    return 2 * Math.max(Timings.LONGEST_STEP_MS, certifier.itemTimes.longestMs(job));
  }

  /** What fetching and running it takes. Its own claim counts for no more than a run here shows. */
  private long lengthMs(Case given, long maxMs) {
    Tried here = tried.get(given.name());
    long mostMs = here == null || here.tookMs() == 0 ? maxMs : Math.min(maxMs, 2 * here.tookMs());
    return Math.min(given.item().getCpuMicros() / 1000, mostMs)
        + Math.min(payloadBytes(given) / BYTES_PER_MS, Timings.LONGEST_STEP_MS);
  }

  private static boolean isSmall(Case given) {
    return given.job().blobBytes() <= MAX_FETCHED_BYTES - payloadBytes(given);
  }

  private static long payloadBytes(Case given) {
    return Integer.toUnsignedLong(given.specimen().getItemBytes())
        + Items.payloads(given.item()).stream()
            .distinct()
            .mapToLong(it -> Math.clamp(it.getSize(), 0, Integer.MAX_VALUE))
            .sum();
  }
}
