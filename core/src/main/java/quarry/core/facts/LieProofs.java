package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.core.members.Bulletins;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.Basis;
import quarry.wire.Charter;
import quarry.wire.CheckItem;
import quarry.wire.LieProof;
import quarry.wire.Vote;

/**
 * Spreads proofs of lies, one for each liar and researcher, and tells {@link
 * quarry.core.identity.Trust} of them until their time is up, the operator lifts them, or their job
 * turns out not to repeat.
 */
public final class LieProofs {
  private static final String TOPIC = "lies";
  private static final long REVIEW_EVERY_MS = 5_000;

  private static final long HOUR_MS = 3_600_000;

  /** A proof dated further ahead than this would shun for longer than the charter says. */
  private static final long MAX_CLOCK_ERROR_MS = Duration.ofDays(60).toMillis();

  /**
   * A job that does not repeat yields proofs against anyone, which must not crowd out true ones.
   * This is over 2% of 100,000 members.
   */
  private static final int MAX_PER_RESEARCHER = 2048;

  private static final int MAX_ACQUITTED = 1024;

  /** Of one charge. Each is of another job. */
  private static final int MAX_DISPLACED = 4;

  private record Charge(OwnerId liar, Person researcher) {
    static Charge of(Conviction conviction) {
      return new Charge(conviction.liar().owner(), conviction.researcher());
    }
  }

  private final Env env;
  private final Bulletins bulletins;
  private final Map<Charge, Conviction> convictions = new LinkedHashMap<>();
  private final Map<Person, Integer> countByResearcher = new HashMap<>();
  private final Map<Long, OwnerId> byShortName = new HashMap<>();

  /** The jobs that do not repeat, each with who is to hear of its proofs. */
  private final Lru<Basis, Consumer<Conviction>> acquitted = new Lru<>(MAX_ACQUITTED);

  /** Else a liar could shed a true proof, by one of higher rank in a job that does not repeat. */
  private final Map<Charge, List<Conviction>> displaced = new HashMap<>(0);

  private Runnable onShun = () -> {};
  private long latestMs;
  private final Repeater reviews;

  /** No proof lapses before then, while that charter is in force. A large grid has thousands. */
  private long firstLapseMs = Long.MAX_VALUE;

  private Charter.@Nullable Body reviewedUnder;

  public LieProofs(Env env, Bulletins bulletins) {
    this.env = env;
    reviews =
        new Repeater(
            env.clock(), () -> REVIEW_EVERY_MS, () -> !convictions.isEmpty(), this::dropLapsed);
    this.bulletins = bulletins;
    bulletins.subscribe(TOPIC, this::read);
  }

  /** The listener runs whenever someone is shunned in more jobs than before. */
  public void onShun(Runnable listener) {
    onShun = listener;
  }

  /** Whether anyone is shunned in anyone's jobs. */
  public boolean hasAny() {
    return !convictions.isEmpty();
  }

  /** Whether anyone has been newly shunned for a lie that was found in the last so many ms. */
  public boolean foundWithin(long ms) {
    return Math.abs(env.clock().wallMs() - latestMs) < ms;
  }

  /**
   * Whether the owner whose key starts with these eight bytes is shunned in the researcher's jobs.
   */
  boolean shuns(long shortName, Person researcher) {
    OwnerId owner = byShortName.get(shortName);
    return owner != null && env.trust().shuns(owner, researcher);
  }

  boolean isRevoked(Identity voter) {
    return env.trust().isRevoked(voter);
  }

  /** Those in force. */
  public List<Conviction> convictions() {
    return List.copyOf(convictions.values());
  }

  /**
   * Publishes a proof against a verified vote, if it would be news and the votes for the answer
   * make a panel. All of them are on this basis, and are of people who may vote in the job.
   *
   * @return the proof, if it was published
   */
  public @Nullable LieProof expose(
      Basis basis, Hash taskId, Hash answer, List<Vote> panel, Hash lieMask, Vote lie) {
    Identity liar = Facts.signerOf(lie);
    if (panel.size() >= Conviction.panelSize(basis.getCollusion(), env.trust())
        && !env.trust().shuns(liar.owner(), new Person(basis.getResearcher()))) {
      LieProof proof =
          LieProof.newBuilder()
              .setBasis(basis)
              .setTaskId(taskId.bytes())
              .setAnswer(answer.bytes())
              .addAllPanel(panel)
              .setLieMask(lieMask.bytes())
              .setLie(lie)
              .setFoundMs(env.clock().wallMs())
              .build();
      bulletins.publish(TOPIC, proof.toByteString());
      return proof;
    }
    return null;
  }

  /**
   * The job does not repeat, so no proof in it counts. If that is news, {@code lapsed} hears of
   * each such proof, now or later.
   */
  public void acquit(Job job, Consumer<Conviction> lapsed) {
    Basis terms = termsOf(Facts.basis(job, CheckItem.getDefaultInstance()));
    if (!acquitted.containsKey(terms)) {
      acquitted.put(terms, lapsed);
      if (convictions.values().stream().anyMatch(this::isAcquitted)) {
        reviewedUnder = null;
        // The board then lets go of them, and has room for those that they have displaced.
        env.clock().after(0, bulletins::reread);
      }
    }
  }

  private static Basis termsOf(Basis basis) {
    return basis.toBuilder().clearDatedMs().clearItemHash().build();
  }

  private static Basis termsOf(Conviction conviction) {
    return termsOf(Conviction.parse(conviction.proof()).getBasis());
  }

  private boolean isAcquitted(Conviction conviction) {
    return !acquitted.isEmpty() && acquitted.containsKey(termsOf(conviction));
  }

  private Bulletins.Verdict read(ByteString news) {
    Conviction conviction = env.heap().shared(Conviction.verify(news, env.trust()));
    Malformed.unless(
        conviction.foundMs() <= env.clock().wallMs() + MAX_CLOCK_ERROR_MS,
        "a lie proof is dated in the future");
    Charge charge = Charge.of(conviction);
    Hash subject =
        Hasher.of("liar 2").add(charge.liar().key()).add(charge.researcher().bytes()).hash();
    if (isAcquitted(conviction)) {
      acquitted.getOrDefault(termsOf(conviction), _ -> {}).accept(conviction);
    }
    if (!isInForce(conviction)) {
      // A lifted proof must leave the board, or it would keep the next one from spreading.
      dropLapsed();
      return new Bulletins.Verdict(subject, conviction.rank(HOUR_MS), 0);
    }
    firstLapseMs = Math.min(firstLapseMs, conviction.untilMs());
    Conviction known = convictions.get(charge);
    if (known == null) {
      if (countByResearcher.getOrDefault(charge.researcher(), 0) >= MAX_PER_RESEARCHER) {
        env.monitor()
            .event("lies_without_room", conviction.liar() + ", in a job of " + charge.researcher());
        return new Bulletins.Verdict(subject, conviction.rank(HOUR_MS), 0);
      }
      convict(charge, conviction);
    } else if (known.rank(HOUR_MS) < conviction.rank(HOUR_MS)) {
      // The same proof as the board keeps, so that one lift is enough for every peer.
      convictions.put(charge, conviction);
      keepDisplaced(charge, known);
    } else if (!known.equals(conviction)) {
      keepDisplaced(charge, conviction);
    }
    return new Bulletins.Verdict(subject, conviction.rank(HOUR_MS), conviction.untilMs());
  }

  private void keepDisplaced(Charge charge, Conviction lower) {
    List<Conviction> kept = displaced.computeIfAbsent(charge, _ -> new ArrayList<>(1));
    Basis terms = termsOf(lower);
    if (kept.size() < MAX_DISPLACED && kept.stream().noneMatch(it -> termsOf(it).equals(terms))) {
      kept.add(lower);
    }
  }

  private void publishAgain(List<Conviction> proofs) {
    proofs.stream().filter(this::isInForce).forEach(it -> bulletins.publish(TOPIC, it.proof()));
  }

  private void convict(Charge charge, Conviction conviction) {
    boolean news = !env.trust().isShunned(charge.liar());
    convictions.put(charge, conviction);
    countByResearcher.merge(charge.researcher(), 1, Integer::sum);
    byShortName.put(FactSources.shortName(charge.liar()), charge.liar());
    env.trust().setCaught(charge.liar(), charge.researcher(), true);
    reviews.keepGoing();
    if (news) {
      env.monitor()
          .event(
              "lies_proven",
              "%s, in a job of %s, proof %s"
                  .formatted(conviction.liar(), charge.researcher(), conviction.id().hex()));
      latestMs = Math.max(latestMs, Math.min(conviction.foundMs(), env.clock().wallMs()));
      onShun.run();
    }
  }

  /** Whether a verified proof has neither lapsed nor been lifted. */
  public boolean isInForce(Conviction conviction) {
    return conviction.untilMs() > env.clock().wallMs()
        && conviction.hasPanel(env.trust())
        && !isAcquitted(conviction)
        && !env.trust().inForce().getLiftedList().contains(conviction.id().bytes());
  }

  private void dropLapsed() {
    if (env.clock().wallMs() < firstLapseMs && env.trust().inForce().equals(reviewedUnder)) {
      return;
    }
    reviewedUnder = env.trust().inForce();
    firstLapseMs = Long.MAX_VALUE;
    for (Conviction conviction : convictions()) {
      if (isInForce(conviction)) {
        firstLapseMs = Math.min(firstLapseMs, conviction.untilMs());
      } else {
        drop(conviction);
      }
    }
  }

  private void drop(Conviction conviction) {
    Charge charge = Charge.of(conviction);
    convictions.remove(charge);
    List<Conviction> lower = displaced.remove(charge);
    if (lower != null && isAcquitted(conviction)) {
      env.clock().after(0, () -> publishAgain(lower));
    }
    countByResearcher.computeIfPresent(
        charge.researcher(), (_, count) -> count == 1 ? null : count - 1);
    env.trust().setCaught(charge.liar(), charge.researcher(), false);
    if (!env.trust().isCaught(charge.liar())) {
      byShortName.remove(FactSources.shortName(charge.liar()));
    }
  }
}
