package quarry.core.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Account;
import quarry.core.cores.Library;
import quarry.core.cores.Scheduler;
import quarry.core.cores.Turn;
import quarry.core.facts.Conviction;
import quarry.core.facts.CopyRoom;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Bulletins;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.Payload;
import quarry.wire.Specimen;
import quarry.wire.Vote;

/**
 * Spreads the items on which liars were caught, and runs some of them here. A bug that seldom shows
 * would take days to give each of its machines away, but they all fail on an item where one has. A
 * peer that finds another answer than the panel calls a new panel, which convicts it if it is
 * wrong.
 */
public final class Specimens {
  private static final String TOPIC = "specimens";

  /** Researchers share so many places on the board, which must keep its room for proofs. */
  private static final int PLACES = 16;

  private static final int MAX_BYTES = 128 << 10;
  private static final long MAX_FETCHED_BYTES = 16 << 20;

  /** A peer rests this many times as long as a run took of its slots. */
  private static final int REST_FACTOR = 100;

  /** Peers start within this many runs' time of each other, so that most are free to check. */
  private static final int SPREAD_FACTOR = 4;

  /** The time that an item claims may be false, so a run ends here. */
  private static final long MAX_RUN_MICROS = 2_000 * Timings.LONGEST_STEP_MS;

  private record Case(Job job, CheckItem item, LieProof proof, long rank, long untilMs) {}

  private final Env env;
  private final Bulletins bulletins;
  private final Scheduler scheduler;
  private final Library library;
  private final Certifier certifier;

  /** The latest in each place. */
  private final Map<Hash, Case> latest = new LinkedHashMap<>();

  /** Those of them that have not been run, the newest last. */
  private final LinkedHashMap<Hash, Case> untried = new LinkedHashMap<>();

  private long restedMs;
  private boolean busy;

  public Specimens(
      Env env, Bulletins bulletins, Scheduler scheduler, Library library, Certifier certifier) {
    this.env = env;
    this.bulletins = bulletins;
    this.scheduler = scheduler;
    this.library = library;
    this.certifier = certifier;
    restedMs = env.clock().nowMs() + Timings.SPECIMEN_GAP_MS;
    bulletins.subscribe(TOPIC, this::read);
  }

  /**
   * Spreads a lie that this peer has proven, unless its item is too large for every peer to run.
   */
  public void publish(Specimen specimen) {
    Job job = Job.verify(specimen.getSubmission(), env.trust().signatures());
    if (isSmall(job, specimen)) {
      bulletins.publish(TOPIC, specimen.toByteString());
    }
  }

  private Bulletins.Verdict read(ByteString news) {
    Specimen specimen = parse(news);
    Job job = Job.verify(specimen.getSubmission(), env.trust().signatures());
    CheckItem item = specimen.getItem();
    LieProof proof = specimen.getProof();
    Malformed.unless(
        isSmall(job, specimen)
            && Facts.basis(job, item).equals(proof.getBasis())
            && job.taskId(item.getTask()).bytes().equals(proof.getTaskId()),
        "a specimen is too large, or is not what its proof is about");
    Items.verify(job, item, env.trust().signatures());
    Conviction conviction = Conviction.verify(proof.toByteString(), env.trust());
    Hash place = Hasher.of("specimen 1").add(Math.floorMod(job.owner().key().a(), PLACES)).hash();
    long rank = conviction.rank(Timings.SPECIMEN_GAP_MS);
    // One that is dated far ahead would hold its place against all others.
    boolean isEarly = conviction.toldMs() > env.clock().wallMs() + Timings.SPECIMEN_GAP_MS;
    long untilMs = isEarly ? 0 : conviction.toldMs() + Timings.SPECIMEN_MS;
    Case known = latest.get(place);
    if (untilMs > env.clock().wallMs()
        && (known == null || (known.rank() < rank && !known.item().equals(item)))) {
      Case next = new Case(job, item, proof, rank, untilMs);
      latest.put(place, next);
      untried.putLast(place, next);
      runLater();
    }
    return new Bulletins.Verdict(place, rank, untilMs);
  }

  private void runLater() {
    if (!busy && !untried.isEmpty()) {
      busy = true;
      long runMs = untried.lastEntry().getValue().item().getCpuMicros() / 1000;
      long spreadMs = env.random().nextLong(Timings.TICK_MS + SPREAD_FACTOR * runMs);
      env.clock().after(spreadMs, this::run);
    }
  }

  private void run() {
    untried
        .values()
        .removeIf(it ->
            it.untilMs() <= env.clock().wallMs()
                || !it.job().reliesOn(env.self(), env.trust())
                || library.admit(it.job().submission()) == null);
    // A peer that is caught has no rest, since only a second researcher's job shuns it in all.
    boolean rests = env.clock().nowMs() < restedMs && !env.trust().isCaught(env.self().owner());
    if (untried.isEmpty()) {
      busy = false;
    } else if (rests || scheduler.slots().count() == 0) {
      env.clock().after(Timings.SPECIMEN_POLL_MS, this::run);
    } else {
      new Trial(untried.pollLastEntry().getValue()).start();
    }
  }

  private static boolean isSmall(Job job, Specimen specimen) {
    CheckItem item = specimen.getItem();
    return specimen.getSerializedSize() <= MAX_BYTES
        && item.getCpuMicros() <= 1000 * Timings.LONGEST_STEP_MS
        && job.blobBytes()
                + Items.payloads(item).stream()
                    .mapToDouble(it -> Math.abs((double) it.getSize()))
                    .sum()
            <= MAX_FETCHED_BYTES;
  }

  private static Specimen parse(ByteString news) {
    try {
      return Incoming.parse(Specimen.parser(), news);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a specimen cannot be read");
    }
  }

  /** This peer's run of one. */
  private final class Trial implements Evaluation.Within {
    final Job job;
    final CheckItem item;
    final Hash answer;
    final Vote rival;
    final Account account;
    Clock.Timer watch = () -> {};

    Trial(Case given) {
      job = given.job();
      item = given.item();
      answer = Hash.from(given.proof().getAnswer());
      rival = given.proof().getPanel(env.random().nextInt(given.proof().getPanelCount()));
      account = scheduler.open(job);
      account.attained(item.getCpuMicros());
    }

    void start() {
      Identity source = Facts.signerOf(rival);
      certifier.payloads.heldBy(job, Items.payloads(item), source.peer());
      CopyRoom room = CopyRoom.ofChecker(item.getSerializedSize());
      Evaluation evaluation = new Evaluation(job, item, env.trust().signatures(), room, this);
      watch(evaluation);
      library.open(
          job,
          source.peer(),
          hasCode -> {
            if (hasCode) {
              evaluation.advance();
            } else {
              found(evaluation, null);
            }
          });
    }

    private void watch(Evaluation evaluation) {
      Turn turn = evaluation.turn;
      long micros = turn == null ? 0 : 1000 * turn.ranMs(env.clock().nowMs());
      if (turn != null && evaluation.cpuMicros + micros > MAX_RUN_MICROS) {
        scheduler.cancel(turn);
        evaluation.cpuMicros += micros;
        found(evaluation, null);
      } else {
        watch = env.clock().after(Timings.SPECIMEN_POLL_MS, () -> watch(evaluation));
      }
    }

    @Override
    public void queue(Evaluation evaluation, List<Payload> payloads, long micros) {
      long order = env.clock().nowMs() + Timings.LONGEST_STEP_MS;
      evaluation.turn =
          scheduler.queue(new Turn(account, Turn.Kind.CHECK, order, micros, payloads, evaluation));
    }

    @Override
    public void ran(long micros) {
      env.monitor().count("checks_specimen_micros", micros);
    }

    /** Nobody waits for it, so it takes no core from a step. */
    @Override
    public boolean isOwnerServed() {
      return true;
    }

    @Override
    public void found(Evaluation evaluation, @Nullable Fact fact) {
      watch.cancel();
      if (fact != null && !Facts.answer(fact).equals(answer)) {
        env.monitor().event("checks_specimens_failed", "a task of job " + job.id());
        certifier.dispute(
            job,
            item,
            fact,
            Facts.mask(answer, Facts.signerOf(rival).peer()),
            rival,
            true,
            () -> {});
      }
      library.close(job);
      scheduler.close(account);
      long restMs =
          REST_FACTOR * evaluation.cpuMicros / 1000 / Math.max(1, scheduler.slots().count());
      restedMs = env.clock().nowMs() + Math.max(Timings.SPECIMEN_GAP_MS, restMs);
      busy = false;
      runLater();
    }
  }
}
