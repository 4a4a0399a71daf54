package quarry.core.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.LieProofs;
import quarry.core.facts.Recall;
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
import quarry.wire.Alarm;
import quarry.wire.CheckItem;
import quarry.wire.LieProof;
import quarry.wire.Specimen;

/**
 * Spreads and keeps the items on which liars were caught, each with its {@link Recall} if it has
 * one. Machines with one bug all fail on an item where one has. Only the item spreads, never the
 * job's code or data. Specimens take each other's places on the board, so peers that need one are
 * also handed it.
 */
final class Specimens {
  /** Every voter must run them all, so in a job with so many a test costs as much as a redo. */
  private static final int MAX_LIES = 16;

  /** Named after the protocol, since peers of another could not read the items. */
  private static final String TOPIC = "specimens 7";

  // They share places on the board, which must keep its room for proofs. These take 16 MiB at most.
  private static final int SMALL_BYTES = 32 << 10;
  private static final int SMALL_PLACES = 128;
  private static final int LARGE_PLACES = 4;

  /** Of the lies that are told within so long and have one place, only the first spreads. */
  private static final long PERIOD_MS = 10_000;

  /** A lie that is dated further ahead would hold its place against all others. */
  private static final long MAX_CLOCK_ERROR_MS = 300_000;

  /**
   * A verified specimen. The times are Unix milliseconds.
   *
   * @param name of the item with its panel's answer, since two panels may differ on one item
   * @param basis names the item
   */
  record Case(
      Job job,
      Specimen specimen,
      Conviction conviction,
      Hash name,
      Hash basis,
      long foundMs,
      @Nullable Recall recall) {
    CheckItem item() {
      return specimen.getItem();
    }

    LieProof proof() {
      return specimen.getProof();
    }

    boolean isRecalled() {
      return recall != null;
    }

    /** Ties go by the item, or each further machine that is caught on it would spread it again. */
    long rank() {
      return recall == null
          ? (conviction.rank(PERIOD_MS) & ~0xffffL) | (basis.a() & 0xffff)
          : (conviction.toldMs() / PERIOD_MS) << 32 | recall.rank();
    }

    /** From then on a peer runs it only when it works on the job. */
    long staleMs() {
      // Not from the lie: with long steps, its panel can take hours.
      return foundMs + Timings.SPECIMEN_MS;
    }

    Case with(Specimen changed) {
      return changed.equals(specimen)
          ? this
          : new Case(job, changed, conviction, name, basis, foundMs, recall);
    }

    Case withRecallOf(Case other) {
      Specimen both =
          specimen.toBuilder().clearAlarms().addAllAlarms(other.specimen.getAlarmsList()).build();
      return new Case(job, both, conviction, name, basis, foundMs, other.recall);
    }

    /** Whether {@link #item} has only the item's time, and the rest must be fetched. */
    boolean isLarge() {
      return !specimen.getItemHolder().isEmpty();
    }

    boolean isAgainst(Identity who) {
      return convict().equals(who.person());
    }

    Person convict() {
      return conviction.liar().person();
    }

    /** Whether the convict gave this answer. */
    boolean isLie(Hash answer) {
      return Facts.mask(answer, conviction.liar().peer()).bytes().equals(proof().getLieMask());
    }
  }

  private static final Comparator<Case> BY_WORTH =
      Comparator.comparing(Case::isRecalled).thenComparingLong(it -> it.name().a());

  private record Posting(Hash name, long rank) {}

  final SpecimenArchive archive;
  private final Env env;
  private final Bulletins bulletins;
  private final LieProofs lies;
  private final LargeItems largeItems;
  private final Consumer<Case> onNews;

  /** By place. */
  private final Map<Hash, Posting> board = new HashMap<>();

  Specimens(
      Env env, Bulletins bulletins, LieProofs lies, LargeItems largeItems, Consumer<Case> onNews) {
    this.env = env;
    this.bulletins = bulletins;
    this.lies = lies;
    this.largeItems = largeItems;
    this.onNews = onNews;
    archive = new SpecimenArchive(env, this::verify);
    bulletins.subscribe(TOPIC, this::read);
  }

  /** A resumed job shares its ancestor's facts, and so its specimens. */
  List<Case> of(Job job) {
    return archive.of(job);
  }

  List<Recall> recallsIn(Job job) {
    List<Case> cases = of(job);
    return cases.isEmpty()
        ? List.of()
        : cases.stream().map(Case::recall).filter(Objects::nonNull).toList();
  }

  /** Whether a further lie in the job would find no room. */
  boolean isFull(Job job) {
    List<Case> cases = of(job);
    return cases.size() >= Recall.MAX_PER_JOB
        || cases.stream().filter(it -> !it.isRecalled()).count() >= MAX_LIES;
  }

  Optional<Case> named(Hash name) {
    return archive.loaded().stream().filter(it -> it.name().equals(name)).findFirst();
  }

  boolean isOnBoard(Case given) {
    return isInForce(given) && board.containsValue(new Posting(given.name(), given.rank()));
  }

  /** Whether its convict is still shunned for it. The doubt on the job's facts outlasts that. */
  boolean isInForce(Case given) {
    return lies.isInForce(given.conviction()) && !isDatedAhead(given);
  }

  private boolean isDatedAhead(Case given) {
    return given.conviction().foundMs() > env.clock().wallMs() + MAX_CLOCK_ERROR_MS;
  }

  void publish(Specimen specimen) {
    Case next = verify(specimen);
    if (isInForce(next) && specimen.getSerializedSize() <= Bulletins.MAX_NEWS_BYTES) {
      bulletins.publish(TOPIC, specimen.toByteString());
    } else {
      add(next);
    }
  }

  /** Unless one is known that lists as many passes. */
  void publishRecall(Case given, List<Alarm> alarms) {
    Specimen recalled = given.specimen().toBuilder().clearAlarms().addAllAlarms(alarms).build();
    Recall known = given.recall();
    if (known == null || known.size() < Objects.requireNonNull(verify(recalled).recall()).size()) {
      publish(recalled);
    }
  }

  /** Takes one that has not come by the board. Throws {@link Malformed} on a forgery. */
  void take(ByteString encoded) {
    Malformed.unless(encoded.size() <= 2 * Bulletins.MAX_NEWS_BYTES, "a specimen is padded");
    add(verify(parse(encoded)));
  }

  private Bulletins.Verdict read(ByteString news) {
    Case next = verify(parse(news));
    Malformed.unless(next.conviction().hasPanel(env.trust()), "a specimen's panel is revoked");
    int places = news.size() <= SMALL_BYTES ? SMALL_PLACES : LARGE_PLACES;
    Hash place =
        Hasher.of(next.isRecalled() ? "recall 1" : "specimen 3")
            .add(places)
            .add(Math.floorMod(next.name().b(), places))
            .hash();
    if (!isInForce(next)) {
      return new Bulletins.Verdict(place, next.rank(), 0);
    }
    board.merge(
        place,
        new Posting(next.name(), next.rank()),
        (known, offered) -> known.rank() < offered.rank() ? offered : known);
    add(next);
    return new Bulletins.Verdict(place, next.rank(), next.conviction().untilMs());
  }

  /**
   * A job has one for each name, and one for each convict but for those that are recalled. So a
   * liar can take the place of no lie but its own. Peers keep the same recalls whatever the order,
   * since a host that lacks one of its keepers' can make no fact that counts.
   */
  private void add(Case next) {
    List<Case> cases = new ArrayList<>(of(next.job()));
    Case known =
        cases.stream()
            .filter(it -> it.name().equals(next.name()))
            .findFirst()
            .or(() ->
                cases.stream()
                    .filter(it -> !next.isRecalled() && it.convict().equals(next.convict()))
                    .findFirst())
            .orElse(null);
    if (isDatedAhead(next) || (known == null && !makeRoom(cases, next))) {
      return;
    }
    Case shortened = next.with(largeItems.shortened(next.specimen()));
    Case kept = known == null ? shortened : better(known, shortened, !next.isLarge());
    if (known == null || !kept.specimen().equals(known.specimen())) {
      cases.remove(known);
      cases.add(kept);
      archive.put(next.job(), cases);
      if (kept.isRecalled() && (known == null || !known.isRecalled())) {
        env.monitor().event("checks_recalls", "job " + next.job().id());
      }
      env.clock().after(0, () -> onNews.accept(kept));
    }
  }

  private boolean makeRoom(List<Case> cases, Case next) {
    if (!next.isRecalled()) {
      return !isFull(next.job());
    } else if (cases.size() < Recall.MAX_PER_JOB) {
      return true;
    }
    Case least = Collections.min(cases, BY_WORTH);
    return BY_WORTH.compare(least, next) < 0 && cases.remove(least);
  }

  /** Anyone can take the item out of one. */
  private static Case better(Case known, Case next, boolean cameWhole) {
    if (!known.name().equals(next.name())) {
      return known.isRecalled() || known.rank() >= next.rank() ? known : next;
    }
    return (known.isLarge() && cameWhole ? next : known)
        .withRecallOf(recallRank(next) > recallRank(known) ? next : known);
  }

  private static int recallRank(Case given) {
    Recall recall = given.recall();
    return recall == null ? -1 : recall.rank();
  }

  private Case verify(Specimen specimen) {
    Job job = Job.verify(specimen.getSubmission(), env.trust().signatures());
    LieProof proof = specimen.getProof();
    if (specimen.getItemHolder().isEmpty()) {
      Items.verifyAgainst(job, proof, specimen.getItem(), env);
    } else {
      Malformed.unless(
          Facts.isOf(job, proof.getBasis())
              && specimen.getItem().getCpuMicros() >= 0
              && specimen.getItemHolder().size() == Hash.BYTES,
          "a specimen is of another job than its proof");
    }
    Conviction conviction = Conviction.verifyIn(job, proof.toByteString(), env.trust());
    Hash basis = Facts.hash(proof.getBasis());
    Hash name = Hasher.of("specimen name 1").add(basis).add(proof.getAnswer()).hash();
    Recall recall =
        specimen.getAlarmsCount() == 0
            ? null
            : Recall.of(job, name, specimen.getAlarmsList(), env.trust().signatures());
    long foundMs = Math.min(conviction.foundMs(), env.clock().wallMs());
    return env.heap().shared(new Case(job, specimen, conviction, name, basis, foundMs, recall));
  }

  private static Specimen parse(ByteString news) {
    try {
      return Incoming.parse(Specimen.parser(), news);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a specimen cannot be read");
    }
  }
}
