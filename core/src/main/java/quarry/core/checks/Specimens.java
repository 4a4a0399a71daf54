package quarry.core.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.LieProofs;
import quarry.core.identity.Identity;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Bulletins;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.LieProof;
import quarry.wire.Specimen;

/**
 * Spreads the items on which liars were caught. Machines with one bug all fail on an item where one
 * has, so a second member's vote for the same false answer proves an outbreak: the job's
 * certificates may be false. Only the item spreads, never the job's code or data.
 */
final class Specimens {
  private static final String TOPIC = "specimens";

  // Jobs share places on the board, which must keep its room for proofs. These take 16 MiB at most.
  private static final int SMALL_BYTES = 32 << 10;
  private static final int SMALL_PLACES = 128;
  private static final int LARGE_PLACES = 4;

  /** Of the lies that are told in a job within so long, only the first spreads. */
  private static final long PERIOD_MS = 10_000;

  /** A lie that is dated further ahead would hold its place against all others. */
  private static final long MAX_CLOCK_ERROR_MS = 300_000;

  /**
   * A verified specimen. The times are Unix milliseconds.
   *
   * @param basis names the item
   * @param staleMs from then on a peer runs it only when it hosts a task of the job
   */
  record Case(
      Job job, Specimen specimen, Hash basis, long rank, long foundMs, long staleMs, long untilMs) {
    CheckItem item() {
      return specimen.getItem();
    }

    LieProof proof() {
      return specimen.getProof();
    }

    /** Names the item with its panel's answer, since two panels may differ on one item. */
    Hash name() {
      return Hasher.of("specimen name 1").add(basis).add(proof().getAnswer()).hash();
    }

    boolean isOutbreak() {
      return specimen.hasSecondVote() || specimen.getAlarmsCount() > 0;
    }

    /** Whether {@link #item} has only the item's time, and the rest must be fetched. */
    boolean isLarge() {
      return !specimen.getItemHolder().isEmpty();
    }

    boolean isAgainst(Identity who) {
      return convict().equals(who.person());
    }

    Person convict() {
      return Facts.signerOf(proof().getLie()).person();
    }

    /** Whether the convict gave this answer. */
    boolean isLie(Hash answer) {
      Identity liar = Facts.signerOf(proof().getLie());
      return Facts.mask(answer, liar.peer()).bytes().equals(proof().getLieMask());
    }
  }

  private final Env env;
  private final Bulletins bulletins;
  private final LieProofs lies;
  private final Runnable onNews;

  /** By place, as on the board, so that all peers know of the same outbreaks. */
  private final Map<Hash, Case> cases = new LinkedHashMap<>();

  Specimens(Env env, Bulletins bulletins, LieProofs lies, Runnable onNews) {
    this.env = env;
    this.bulletins = bulletins;
    this.lies = lies;
    this.onNews = onNews;
    bulletins.subscribe(TOPIC, this::read);
  }

  void publish(Specimen specimen) {
    // Only one that a liar has padded leaves no room for the votes that prove an outbreak.
    if (specimen.getSerializedSize() <= Bulletins.MAX_NEWS_BYTES) {
      bulletins.publish(TOPIC, specimen.toByteString());
    }
  }

  /** This peer has found the convict's answer too. */
  void publishOutbreak(Case given, Hash answer) {
    Hash taskId = Hash.from(given.proof().getTaskId());
    var claim = new Facts.Claim(taskId, given.basis(), Facts.mask(answer, env.self().peer()));
    if (outbreakIn(given.job()) == null) {
      publish(
          given.specimen().toBuilder()
              .setItemHolder(given.isLarge() ? env.self().peer().bytes() : ByteString.EMPTY)
              .setFalseAnswer(answer.bytes())
              .setSecondVote(Facts.sign(List.of(claim), env.signer()).getFirst())
              .build());
    }
  }

  Collection<Case> all() {
    cases.values().removeIf(it -> it.untilMs() <= env.clock().wallMs());
    return cases.values();
  }

  /** A resumed job shares its ancestor's facts, and so its outbreak. */
  @Nullable Case outbreakIn(Job job) {
    return cases.isEmpty()
        ? null
        : all().stream()
            .filter(it -> it.isOutbreak() && it.job().scope().equals(job.scope()))
            .findFirst()
            .orElse(null);
  }

  private Bulletins.Verdict read(ByteString news) {
    Case next = verify(parse(news));
    int places = news.size() <= SMALL_BYTES ? SMALL_PLACES : LARGE_PLACES;
    Hash place =
        Hasher.of(next.isOutbreak() ? "outbreak 1" : "specimen 2")
            .add(places)
            .add(Math.floorMod(next.job().scope().b(), places))
            .hash();
    all();
    Case known = cases.get(place);
    if (next.untilMs() <= env.clock().wallMs()) {
      // The operator may have lifted its proof.
      cases.values().removeIf(it -> it.specimen().equals(next.specimen()));
    } else if (known == null || known.rank() < next.rank()) {
      if (next.isOutbreak() && outbreakIn(next.job()) == null) {
        env.monitor().event("checks_outbreaks", "job " + next.job().id());
      }
      cases.put(place, next);
      env.clock().after(0, onNews);
    }
    return new Bulletins.Verdict(place, next.rank(), next.untilMs());
  }

  private Case verify(Specimen specimen) {
    Job job = Job.verify(specimen.getSubmission(), env.trust().signatures());
    LieProof proof = specimen.getProof();
    if (specimen.getItemHolder().isEmpty()) {
      Items.verifyAgainst(job, proof, specimen.getItem(), env);
    } else {
      verifyLarge(job, specimen);
    }
    Conviction conviction = Conviction.verify(proof.toByteString(), env.trust());
    long wallMs = env.clock().wallMs();
    // Not from the lie: with long steps, its panel can take hours.
    long staleMs = conviction.foundMs() + Timings.SPECIMEN_MS;
    long lapseMs =
        specimen.getAlarmsCount() > 0 && !specimen.hasSecondVote()
            ? UntestedVoterAlarms.lapseMs(job)
            : Long.MAX_VALUE;
    long untilMs =
        conviction.foundMs() > wallMs + MAX_CLOCK_ERROR_MS || !lies.isInForce(conviction)
            ? 0
            : Math.min(conviction.untilMs(), lapseMs);
    Hash basis = Facts.hash(proof.getBasis());
    // Ties go by the item, or each further machine that is caught on it would spread it again.
    long rank = (conviction.rank(PERIOD_MS) & ~0xffffL) | (basis.a() & 0xffff);
    long foundMs = Math.min(conviction.foundMs(), wallMs);
    Case verified = new Case(job, specimen, basis, rank, foundMs, staleMs, untilMs);
    if (specimen.hasSecondVote()) {
      verifySecondVote(verified, conviction);
    } else if (verified.isOutbreak()) {
      Malformed.unless(
          UntestedVoterAlarms.areEnough(job, specimen.getAlarmsList(), env),
          "an alarm needs two members");
    }
    return verified;
  }

  private static void verifyLarge(Job job, Specimen specimen) {
    Malformed.unless(
        Facts.isOf(job, specimen.getProof().getBasis())
            && specimen.getItem().getCpuMicros() >= 0
            && specimen.getItemHolder().size() == Hash.BYTES,
        "a specimen is of another job than its proof");
  }

  private void verifySecondVote(Case given, Conviction first) {
    Hash answer = Hash.from(given.specimen().getFalseAnswer());
    var vote = given.specimen().getSecondVote();
    Identity second =
        Facts.voters(first.taskId(), answer, List.of(vote), env.trust().signatures()).getFirst();
    Malformed.unless(
        given.isLie(answer)
            && vote.getBasis().equals(given.basis().bytes())
            && given.job().electorate().count(List.of(first.liar(), second)) == 2,
        "an outbreak needs two members who gave one false answer");
  }

  private static Specimen parse(ByteString news) {
    try {
      return Incoming.parse(Specimen.parser(), news);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a specimen cannot be read");
    }
  }
}
