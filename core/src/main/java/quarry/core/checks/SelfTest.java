package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.checks.Specimens.Case;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.Provenance;
import quarry.core.facts.SignedNotes;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Bulletins;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.CheckItem;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.Specimen;
import quarry.wire.SpecimenMessage;
import quarry.wire.Vote;

/**
 * Tests this machine on {@link Specimens}, in the jobs whose data it has anyway. After an outbreak
 * a peer must pass the job's specimen before its votes count, so that no fact rests on machines
 * with the bug alone, wherever those are by then. journal/bugs-in-large-jobs.md has the odds.
 */
public final class SelfTest implements Certifier.Screening {
  /** A peer that has no part in a job fetches no more for its specimen than the news may take. */
  private static final long MAX_FETCHED_BYTES = Bulletins.MAX_NEWS_BYTES;

  /**
   * About so many such peers run it. They find a bug that 2% share nine times in ten. If all did,
   * any two liars in the grid who happen to agree would have the job done again.
   */
  private static final int OUTSIDERS = 128;

  /** In the long run, the specimens that no fact waits for get one part in so many of a slot. */
  private static final int TIME_PER_TRIAL_TIME = 100;

  /** Fetching counts as a trial's time, at the pace of a slow link. */
  private static final long BYTES_PER_MS = 2_000;

  /** A peer waits for a step to end, and then runs the item. */
  private static final int RUNS_PER_QUARANTINE = 2;

  private static final int REMEMBERED = 256;

  /** Passes reach a job's keepers this far apart on average, even if the whole grid has the job. */
  private static final long PASS_GAP_MS = 10;

  /** In the long run, those of all jobs of a large grid are this far apart. */
  private static final long SUSTAINED_PASS_GAP_MS = 50;

  /** What has come of an item here. */
  private enum Result {
    /** The ration had no room for it, or a run that no fact waited for reached no answer. */
    SKIPPED,
    /** Its item is large, and nobody served it. */
    UNFETCHED,
    /** The panel's answer, or none: an item that cannot be run must not stall its job. */
    PASSED,
    /** A wrong answer of its own, which shows that it lacks the convict's bug. */
    DIFFERED,
    /** The convict's answer. */
    FAILED
  }

  /**
   * A lie that may be a shared bug.
   *
   * @param name of its specimen
   * @param foundMs when it was proven, in Unix time
   * @param testMs how long a peer needs from then to have run the specimen
   * @param longestMs a run that takes longer is of an item that a liar made up
   */
  public record Suspicion(
      Hash name, Conviction conviction, long foundMs, long testMs, long longestMs) {}

  private record Tried(Result result, long atMs, long tookMs) {}

  private final Env env;
  private final Certifier certifier;
  private final Specimens specimens;
  private final LargeItems largeItems;
  private final SpecimenCouriers couriers;
  private final Runnable onOutbreak;
  private long nextPassMs = Long.MIN_VALUE;

  /** By the specimen's name. */
  private final Lru<Hash, Tried> tried = new Lru<>(REMEMBERED);

  private final Map<Hash, SpecimenRun> running = new HashMap<>();

  /** The scopes of jobs with a trial or its panel under way. */
  private final Set<Hash> busy = new HashSet<>();

  /** The bases of the items on which a panel has outvoted this peer, until its trial hears that. */
  private final Set<Hash> outvoted = new HashSet<>();

  /** When the trials so far will have been paid for. */
  private long paidMs;

  private boolean polling;

  /** {@code onOutbreak} runs when some job's facts may have lost their worth. */
  public SelfTest(
      Bulletins bulletins, Certifier certifier, Provenance provenance, Runnable onOutbreak) {
    this.certifier = certifier;
    this.onOutbreak = onOutbreak;
    env = certifier.env;
    paidMs = env.clock().nowMs();
    largeItems = new LargeItems(env);
    specimens =
        new Specimens(
            env, bulletins, certifier.lies, largeItems, certifier.library::has, this::heard);
    couriers = new SpecimenCouriers(env, certifier.standing.members(), specimens, largeItems);
    certifier.dissents.silenceBy(this::outbreaksIn);
    certifier.screenBy(this);
    provenance.screenBy(this::outbreaksIn, couriers::tellVoters);
  }

  /** For a keeper of the job, which must close it. */
  public JobSpecimens keep(Job job, Runnable onChange) {
    JobSpecimens seat = new JobSpecimens(job, specimens, largeItems, onChange);
    specimens.keep(job, seat);
    return seat;
  }

  /** Takes one from a keeper's disk, or from another keeper. Throws on a forgery. */
  public void take(ByteString specimen) {
    specimens.take(specimen);
  }

  @Override
  public void tellOfOutbreaks(Job job, PeerId peer) {
    couriers.tellOfOutbreaks(job, () -> List.of(peer));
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
      case PURSUE -> certifier.dissents.pursue(from, message);
      default -> largeItems.receive(from, message);
    }
  }

  private void answerRollCall(Identity from, SpecimenMessage message) {
    Hash name = Hash.from(message.getBasis());
    Tried done = tried.get(name);
    SpecimenRun trial = running.get(name);
    if ((done != null && (done.result() == Result.PASSED || done.result() == Result.DIFFERED))
        || (trial != null && trial.hasOutlasted(message.getRollCall().getLongestMs()))) {
      var passed =
          SpecimenMessage.Passed.newBuilder()
              .setJobId(Hash.from(message.getRollCall().getJobId()).bytes())
              .setIsAnswer(true);
      WorkMessages.send(env, from.peer(), message.toBuilder().setPassed(passed));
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

  /** This peer may be gone by the roll call, and the job would wait for it and be done again. */
  private void tellKeepersOfPass(Case given) {
    Members members = certifier.standing.members();
    Runnable tell =
        () -> {
          if (members.mayOmitPeers() && !isWorthTellingInLargeGrid(given)) {
            return;
          }
          nextPassMs = env.clock().nowMs() + SUSTAINED_PASS_GAP_MS * members.size();
          var pass = SpecimenMessage.newBuilder().setBasis(given.name().bytes());
          pass.getPassedBuilder().setJobId(given.job().id().bytes());
          NondeterminismReports.likelyKeepers(members, given.job())
              .forEach(keeper -> WorkMessages.send(env, keeper.peer(), pass));
        };
    long gapMs = members.mayOmitPeers() ? SUSTAINED_PASS_GAP_MS : PASS_GAP_MS;
    env.clock().after(env.random().nextLong(1 + gapMs * members.size()), tell);
  }

  /** Each pass costs every keeper a new link, and the always-on machines keep every job. */
  private boolean isWorthTellingInLargeGrid(Case given) {
    return env.clock().nowMs() >= nextPassMs
        && latestIn(given.job()).filter(it -> it.name().equals(given.name())).isPresent();
  }

  @Override
  public int outbreaksIn(Job job) {
    return specimens.countOutbreaks(job);
  }

  /**
   * Whether this peer's facts in the job count now. If not, it sees to the trial that they need.
   */
  @Override
  public boolean admit(Job job) {
    if (!specimens.outbreaksIn(job).stream().allMatch(outbreak -> hasPassed(job, outbreak))) {
      return false;
    }
    // A machine with the convict's bug may come back to the job after days.
    latestIn(job).filter(it -> !tried.containsKey(it.name())).ifPresent(this::tryIfAffordable);
    return true;
  }

  /** Its proof may have been lifted as false, so it bars nobody once that is out of force. */
  private boolean isPast(Case outbreak) {
    Tried before = tried.get(outbreak.name());
    return (before != null && before.result() == Result.PASSED) || !specimens.isInForce(outbreak);
  }

  private boolean hasPassed(Job job, Case outbreak) {
    if (isPast(outbreak)) {
      return true;
    }
    Tried before = tried.get(outbreak.name());
    // A machine may have been mended, and its shunning lifted.
    boolean isDue =
        before == null
            || before.result() == Result.SKIPPED
            || before.result() == Result.UNFETCHED
            || env.clock().nowMs() - before.atMs() > Timings.SPECIMEN_RETRY_MS;
    if (isDue && job.reliesOn(env.self(), env.trust()) && mayRun(outbreak)) {
      start(outbreak, true);
    }
    return false;
  }

  /**
   * The job's latest lie, unless it has had none lately, or its outbreaks account for it.
   *
   * @param longestStepMs of the job's steps, as far as they are known. A liar can make up a longer
   *     item
   */
  public Optional<Suspicion> suspicionIn(Job job, long longestStepMs) {
    return latestIn(job).map(it -> suspicionOf(it, job, longestStepMs));
  }

  /** The same of each of the job's convicts, the latest first. */
  public List<Suspicion> suspicionsIn(Job job, JobSpecimens kept, long longestStepMs) {
    return kept.cases()
        .filter(specimens::mayShowMore)
        .sorted(Comparator.comparingLong(Case::rank).reversed())
        .map(it -> suspicionOf(it, job, longestStepMs))
        .toList();
  }

  private Suspicion suspicionOf(Case lie, Job job, long longestStepMs) {
    long mostMs = Math.max(certifier.itemTimes.longestMs(job), longestStepMs);
    long testMs = 2 * Timings.BULLETIN_MS + RUNS_PER_QUARANTINE * lengthMs(lie, mostMs);
    return new Suspicion(lie.name(), lie.conviction(), lie.foundMs(), testMs, 2 * mostMs);
  }

  /**
   * Runs an item that is in doubt, and calls a panel on a voter who differs from this peer.
   *
   * @param votes verified to be on the item, with a panel of one or none
   * @param ran hears whether this peer has found what all of them have
   */
  public void arbitrate(
      Job job, LieProof votes, CheckItem item, long longestStepMs, Consumer<Boolean> ran) {
    SpecimenRun.Listener listener =
        (fact, run) ->
            ran.accept(
                fact != null && !certifier.contradicts(job, run.withTrueBounds(), fact, votes));
    long maxMs = longestItemMs(longestStepMs);
    new SpecimenRun(certifier, job, votes, item, maxMs, maxMs, listener)
        .start(votes.getPanelCount() > 0 ? votes.getPanel(0) : votes.getLie());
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
        .filter(proof -> Specimens.mayShowMore(job, outbreaksIn(job), item, proof.getLie()))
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

  /**
   * Declares an outbreak of the job's latest lie, on enough of the keepers' {@link
   * UntestedVoterAlarms}.
   */
  public void raise(Job job, List<Vote> alarms) {
    latestIn(job)
        .filter(_ -> outbreaksIn(job) == 0)
        .ifPresent(it -> specimens.publish(it.specimen().toBuilder().addAllAlarms(alarms).build()));
  }

  private Optional<Case> latestIn(Job job) {
    return specimens.of(job).stream()
        .filter(specimens::mayShowMore)
        .max(Comparator.comparingLong(Case::rank));
  }

  private void heard() {
    if (specimens.all().stream().anyMatch(Case::isOutbreak)) {
      onOutbreak.run();
    }
    review();
  }

  /** A job's data may come later, so the fresh specimens are looked at now and then. */
  private void review() {
    List<Case> untried =
        specimens.all().stream()
            .filter(it -> it.staleMs() > env.clock().wallMs() && !tried.containsKey(it.name()))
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
      tried.put(given.name(), new Tried(Result.SKIPPED, env.clock().nowMs(), 0));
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
    double owedMs = (double) Math.max(0, paidMs - env.clock().nowMs()) / TIME_PER_TRIAL_TIME;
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
    charge(claimedMs + (certifier.library.has(job) ? 0 : job.blobBytes() / BYTES_PER_MS));
    Vote rival = given.proof().getPanel(env.random().nextInt(given.proof().getPanelCount()));
    long dueMs = isAwaited ? maxMs : 2 * certifier.itemTimes.longestMs(job);
    Consumer<CheckItem> run =
        item -> {
          SpecimenRun.Listener listener =
              (fact, ran) -> {
                long micros = ran.cpuMicros;
                running.remove(given.name());
                charge(Math.max(0, micros / 1000 - claimedMs));
                if (fact == null) {
                  record(given, isAwaited ? Result.PASSED : Result.SKIPPED, 0);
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
          given, run, () -> record(given, isAwaited ? Result.PASSED : Result.UNFETCHED, 0));
    } else {
      run.accept(given.item());
    }
  }

  private void charge(long ms) {
    paidMs = Math.max(paidMs, env.clock().nowMs()) + TIME_PER_TRIAL_TIME * ms;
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
    if (!specimens.isInForce(given)) {
      record(given, agrees ? Result.FAILED : Result.DIFFERED, tookMs);
      return;
    } else if (agrees) {
      declareOutbreak(given, Facts.answer(fact));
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

  /** An earlier outbreak whose specimen this machine has passed was of another bug, or of none. */
  private void declareOutbreak(Case given, Hash answer) {
    Job job = given.job();
    boolean hasSlippedThrough =
        SignedNotes.areRequiredIn(job)
            && outbreaksIn(job) == 1
            && specimens.outbreaksIn(job).stream().allMatch(this::isPast);
    if (outbreaksIn(job) == 0 || hasSlippedThrough) {
      specimens.publishOutbreak(given, answer, hasSlippedThrough);
      couriers.tellKeepersOfOutbreaks(job);
    }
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
    if ((result == Result.PASSED || result == Result.DIFFERED) && specimens.mayShowMore(given)) {
      tellKeepersOfPass(given);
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
