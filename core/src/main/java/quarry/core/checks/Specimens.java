package quarry.core.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.LieProofs;
import quarry.core.facts.SignedNotes;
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
import quarry.wire.Vote;

/**
 * Spreads the items on which liars were caught. Machines with one bug all fail on an item where one
 * has, so a second member's vote for the same false answer proves an outbreak: the job's
 * certificates may be false. Only the item spreads, never the job's code or data.
 *
 * <p>Lies and jobs take each other's places on the board. So a job's keepers hold its {@link
 * JobSpecimens}, and other peers are handed those that they need. The {@link SpecimenArchive}
 * outlasts the board.
 */
final class Specimens {
  /** Named after the protocol, since peers of another could not read the items. */
  private static final String TOPIC = "specimens 6";

  // Jobs share places on the board, which must keep its room for proofs. These take 16 MiB at most.
  private static final int SMALL_BYTES = 32 << 10;
  private static final int SMALL_PLACES = 128;
  private static final int LARGE_PLACES = 4;

  /** Second outbreaks are rare, and have one place for each so many of those. */
  private static final int PLACES_PER_SECOND_OUTBREAK = 4;

  /** Of the lies, and of the outbreaks, that this peer needs and the board lacks. */
  private static final int MAX_ASIDE = 8;

  /** The notes of the second vote in a second outbreak. */
  private static final Hash SECOND_OUTBREAK = Hasher.of("second outbreak 1").hash();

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
      Job job,
      Specimen specimen,
      Conviction conviction,
      Hash basis,
      long rank,
      long foundMs,
      long staleMs,
      long untilMs) {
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

    /** Which of its job's outbreaks it is, or 0 if it is none. */
    int outbreak() {
      return !isOutbreak() ? 0 : specimen.getSecondOutbreak() ? 2 : 1;
    }

    Case with(Specimen changed) {
      return new Case(job, changed, conviction, basis, rank, foundMs, staleMs, untilMs);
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
  private final LargeItems largeItems;
  private final SpecimenArchive archive;
  private final Predicate<Job> isWorkedOn;
  private final Runnable onNews;

  /** Every fact is held against the outbreaks, and most peers never see one. */
  private boolean hasSeenOutbreak;

  /** By place, as on the board, so that all peers know of the same outbreaks. */
  private final Map<Hash, Case> cases = new LinkedHashMap<>();

  private final Lru<Hash, Case> liesAside = new Lru<>(MAX_ASIDE);
  private final Lru<Hash, Case> outbreaksAside = new Lru<>(MAX_ASIDE);

  /** By scope, which a resumed job shares with its ancestor. */
  private final Map<Hash, List<JobSpecimens>> kept = new LinkedHashMap<>();

  Specimens(
      Env env,
      Bulletins bulletins,
      LieProofs lies,
      LargeItems largeItems,
      Predicate<Job> isWorkedOn,
      Runnable onNews) {
    this.largeItems = largeItems;
    archive = new SpecimenArchive(env, this::verify);
    this.isWorkedOn = isWorkedOn;
    this.env = env;
    this.bulletins = bulletins;
    this.lies = lies;
    this.onNews = onNews;
    bulletins.subscribe(TOPIC, this::read);
  }

  void publish(Specimen specimen) {
    // Only one that a liar has padded leaves no room for the votes that prove an outbreak.
    if (specimen.getSerializedSize() > Bulletins.MAX_NEWS_BYTES) {
      return;
    } else if (isInForce(verify(specimen))) {
      bulletins.publish(TOPIC, specimen.toByteString());
    } else {
      take(specimen.toByteString());
    }
  }

  /** This peer has found the convict's answer too. */
  void publishOutbreak(Case given, Hash answer, boolean isSecond) {
    Hash taskId = Hash.from(given.proof().getTaskId());
    var claims =
        List.of(new Facts.Claim(taskId, given.basis(), Facts.mask(answer, env.self().peer())));
    List<Vote> votes =
        isSecond
            ? Facts.sign(claims, List.of(SECOND_OUTBREAK), env.signer())
            : Facts.sign(claims, env.signer());
    Specimen outbreak =
        given.specimen().toBuilder()
            .setItemHolder(given.isLarge() ? env.self().peer().bytes() : ByteString.EMPTY)
            .setFalseAnswer(answer.bytes())
            .setSecondVote(votes.getFirst())
            .setSecondOutbreak(isSecond)
            .build();
    publish(outbreak);
  }

  /**
   * Whether a false vote on the item could be of a bug that the known outbreaks have let through.
   */
  static boolean mayShowMore(Job job, int outbreaks, @Nullable CheckItem item, Vote vote) {
    return outbreaks == 0
        || (outbreaks < SignedNotes.MAX_OUTBREAKS
            && SignedNotes.areRequiredIn(job)
            && (item == null || SignedNotes.of(item).areIn(vote, outbreaks)));
  }

  boolean mayShowMore(Case lie) {
    CheckItem item = lie.isLarge() ? null : lie.item();
    return !lie.isOutbreak()
        && mayShowMore(lie.job(), countOutbreaks(lie.job()), item, lie.proof().getLie());
  }

  /** But for those that only a keeper's seat or the archive holds. */
  List<Case> all() {
    cases.values().removeIf(it -> it.untilMs() <= env.clock().wallMs());
    liesAside.values().removeIf(it -> !isInForce(it));
    outbreaksAside.values().removeIf(it -> !isInForce(it));
    return Stream.of(cases, outbreaksAside, liesAside).flatMap(it -> it.values().stream()).toList();
  }

  /** A resumed job shares its ancestor's facts, and so its specimens. The board's come first. */
  List<Case> of(Job job) {
    if (cases.isEmpty() && liesAside.isEmpty() && outbreaksAside.isEmpty()) {
      return keptOf(job).toList();
    }
    return Stream.concat(
            all().stream().filter(it -> it.job().scope().equals(job.scope())), keptOf(job))
        .toList();
  }

  private Stream<Case> keptOf(Job job) {
    return Stream.concat(
        kept.getOrDefault(job.scope(), List.of()).stream().flatMap(JobSpecimens::cases),
        archive.of(job).stream());
  }

  Optional<Case> named(Hash name) {
    return Stream.of(
            all().stream(),
            kept.values().stream().flatMap(List::stream).flatMap(JobSpecimens::cases),
            archive.loaded())
        .flatMap(it -> it)
        .filter(it -> it.name().equals(name))
        .findFirst();
  }

  /** One specimen of each of the job's outbreaks. */
  List<Case> outbreaksIn(Job job) {
    if (!hasSeenOutbreak && !archive.has(job)) {
      return List.of();
    }
    Map<Integer, Case> first = new TreeMap<>();
    of(job).stream().filter(Case::isOutbreak).forEach(it -> first.putIfAbsent(it.outbreak(), it));
    return List.copyOf(first.values());
  }

  int countOutbreaks(Job job) {
    List<Case> outbreaks = outbreaksIn(job);
    return outbreaks.isEmpty() ? 0 : outbreaks.getLast().outbreak();
  }

  boolean isOnBoard(Case given) {
    return cases.values().stream().anyMatch(it -> it.rank() == given.rank() && it.equals(given));
  }

  /** Whether the job's facts are still in doubt, which the end of a shunning does not change. */
  boolean stands(Case given) {
    return isInForce(given)
        || given.conviction().foundMs() <= env.clock().wallMs() + MAX_CLOCK_ERROR_MS;
  }

  /** Whether its convict is still shunned for it. */
  boolean isInForce(Case given) {
    return given.untilMs() > env.clock().wallMs() && lies.isInForce(given.conviction());
  }

  void keep(Job job, JobSpecimens seat) {
    of(job).forEach(seat::add);
    kept.computeIfAbsent(job.scope(), _ -> new ArrayList<>(1)).add(seat);
  }

  void drop(Job job, JobSpecimens seat) {
    seat.cases().toList().forEach(this::archive);
    archive.renew(job);
    kept.computeIfPresent(
        job.scope(), (_, seats) -> seats.remove(seat) && seats.isEmpty() ? null : seats);
  }

  /** Takes one that has not come by the board. Throws {@link Malformed} on a forgery. */
  void take(ByteString encoded) {
    Malformed.unless(encoded.size() <= Bulletins.MAX_NEWS_BYTES, "a specimen is padded");
    Case next = verify(parse(encoded));
    if (stands(next)) {
      setAside(next);
      remember(next);
    }
  }

  private Bulletins.Verdict read(ByteString news) {
    Case next = verify(parse(news));
    Malformed.unless(next.conviction().hasPanel(env.trust()), "a specimen's panel is revoked");
    Hash place = placeOf(next, news.size() <= SMALL_BYTES ? SMALL_PLACES : LARGE_PLACES);
    all();
    Case known = cases.get(place);
    if (next.untilMs() <= env.clock().wallMs()) {
      // The operator may have lifted its proof.
      cases.values().removeIf(it -> it.specimen().equals(next.specimen()));
    } else {
      boolean wins = known == null || known.rank() < next.rank();
      if (wins) {
        noteNews(next);
        cases.put(place, next);
      }
      Case loser = wins ? known : next;
      if (loser != null && loser.isOutbreak() && isWorkedOn.test(loser.job())) {
        setAside(loser);
      }
      remember(next);
    }
    return new Bulletins.Verdict(place, next.rank(), next.untilMs());
  }

  private static Hash placeOf(Case given, int usualPlaces) {
    int places = given.outbreak() > 1 ? usualPlaces / PLACES_PER_SECOND_OUTBREAK : usualPlaces;
    return Hasher.of(given.isOutbreak() ? "outbreak 1" : "specimen 2")
        .add(places)
        .add(Math.floorMod(given.job().scope().b(), places))
        .hash();
  }

  private void setAside(Case next) {
    Hash key =
        next.isOutbreak()
            ? Hasher.of("outbreak 1").add(next.job().scope()).add(next.outbreak()).hash()
            : next.name();
    boolean isKnown =
        all().stream()
            .filter(it -> it.job().scope().equals(next.job().scope()))
            .anyMatch(
                it -> next.isOutbreak() ? it.outbreak() == next.outbreak() : it.name().equals(key));
    if (!isKnown) {
      noteNews(next);
      (next.isOutbreak() ? outbreaksAside : liesAside).put(key, next);
    }
  }

  private void noteNews(Case next) {
    if (next.outbreak() > countOutbreaks(next.job())) {
      env.monitor().event("checks_outbreaks", "job " + next.job().id());
    }
    env.clock().after(0, onNews);
  }

  private void remember(Case next) {
    hasSeenOutbreak |= next.isOutbreak();
    archive(next);
    kept.getOrDefault(next.job().scope(), List.of()).forEach(seat -> seat.hear(next));
  }

  private void archive(Case next) {
    archive.add(next, largeItems::shortened);
  }

  private Case verify(Specimen specimen) {
    Job job = Job.verify(specimen.getSubmission(), env.trust().signatures());
    LieProof proof = specimen.getProof();
    if (specimen.getItemHolder().isEmpty()) {
      Items.verifyAgainst(job, proof, specimen.getItem(), env);
    } else {
      verifyLarge(job, specimen);
    }
    Conviction conviction = Conviction.verifyIn(job, proof.toByteString(), env.trust());
    long wallMs = env.clock().wallMs();
    // Not from the lie: with long steps, its panel can take hours.
    long staleMs = conviction.foundMs() + Timings.SPECIMEN_MS;
    long untilMs =
        conviction.foundMs() > wallMs + MAX_CLOCK_ERROR_MS || !lies.isInForce(conviction)
            ? 0
            : conviction.untilMs();
    Hash basis = Facts.hash(proof.getBasis());
    // Ties go by the item, or each further machine that is caught on it would spread it again.
    long rank = (conviction.rank(PERIOD_MS) & ~0xffffL) | (basis.a() & 0xffff);
    long foundMs = Math.min(conviction.foundMs(), wallMs);
    Case verified = new Case(job, specimen, conviction, basis, rank, foundMs, staleMs, untilMs);
    Malformed.unless(
        !specimen.getSecondOutbreak()
            || (SignedNotes.areRequiredIn(job)
                && specimen.getSecondVote().getPath().startsWith(SECOND_OUTBREAK.bytes())),
        "nobody has signed for a second outbreak");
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
