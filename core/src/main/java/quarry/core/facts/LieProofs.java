package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Env;
import quarry.core.members.Bulletins;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.LieProof;
import quarry.wire.Vote;

/** Spreads proofs of lies, and shuns their owners until the time is up or the operator lifts it. */
public final class LieProofs {
  private static final String TOPIC = "lies";
  private static final long REVIEW_EVERY_MS = 5_000;

  private static final long HOUR_MS = 3_600_000;

  /** A proof dated further ahead than this would shun for longer than the charter says. */
  private static final long MAX_CLOCK_ERROR_MS = Duration.ofDays(60).toMillis();

  private final Env env;
  private final Bulletins bulletins;
  private final Map<OwnerId, Conviction> convictions = new LinkedHashMap<>();
  private final Set<Long> shortNames = new HashSet<>();
  private Runnable onShun = () -> {};
  private long latestMs;
  private boolean reviewing;

  public LieProofs(Env env, Bulletins bulletins) {
    this.env = env;
    this.bulletins = bulletins;
    bulletins.subscribe(TOPIC, this::read);
  }

  public void onShun(Runnable listener) {
    onShun = listener;
  }

  boolean shunsAnyone() {
    return !shortNames.isEmpty();
  }

  /** Whether anyone has been newly shunned for a lie that was found in the last so many ms. */
  boolean foundWithin(long ms) {
    return Math.abs(env.clock().wallMs() - latestMs) < ms;
  }

  boolean shuns(long shortName) {
    return shortNames.contains(shortName);
  }

  /** Those in force. */
  public List<Conviction> convictions() {
    return List.copyOf(convictions.values());
  }

  /** Publishes a proof against each voter whom these votes contradict, if they make a panel. */
  void expose(Question question, Hash answer, List<Vote> votes) {
    for (Question.Ballot lie : question.against(answer)) {
      if (votes.size() >= panel() && !env.trust().isShunned(lie.voter().owner())) {
        LieProof proof =
            LieProof.newBuilder()
                .setTaskId(question.taskId.bytes())
                .setAnswer(answer.bytes())
                .addAllPanel(votes)
                .setLieMask(lie.mask().bytes())
                .setLie(lie.vote())
                .setFoundMs(env.clock().wallMs())
                .setDatedMs(question.item.getDatedMs())
                .setItemHash(Facts.itemHash(question.item).bytes())
                .build();
        bulletins.publish(TOPIC, proof.toByteString());
      }
    }
  }

  private Bulletins.Verdict read(ByteString news) {
    Conviction conviction = Conviction.verify(news, env.trust());
    Malformed.unless(
        conviction.foundMs() <= env.clock().wallMs() + MAX_CLOCK_ERROR_MS,
        "a lie proof is dated in the future");
    OwnerId owner = conviction.liar().owner();
    Conviction known = convictions.get(owner);
    Hash subject = Hasher.of("liar 1").add(owner.key()).hash();
    if (!isInForce(conviction)) {
      // A lifted proof must leave the board, or it would keep the next one from spreading.
      dropLapsed();
      return new Bulletins.Verdict(subject, rank(conviction), 0);
    }
    // The same proof as the board keeps, so that one lift is enough for every peer.
    if (known == null || rank(known) < rank(conviction)) {
      convictions.put(owner, conviction);
      if (known == null) {
        env.trust().setShunned(owner, true);
        shortNames.add(Provenance.shortName(owner));
        env.monitor().event("lies_proven", conviction.liar() + ", proof " + conviction.id().hex());
        latestMs = Math.max(latestMs, Math.min(conviction.foundMs(), env.clock().wallMs()));
        reviewLater();
        onShun.run();
      }
    }
    return new Bulletins.Verdict(subject, rank(conviction), conviction.untilMs());
  }

  /**
   * The first lie of the latest hour wins. If the latest did, each of the many proofs that are
   * found against one liar in the same second would flood the whole grid. Its ID breaks ties.
   */
  private static long rank(Conviction conviction) {
    long toldMs = conviction.toldMs();
    return (toldMs - 2 * (toldMs % HOUR_MS)) << 16 | (conviction.id().a() & 0xffff);
  }

  private int panel() {
    return env.trust().charter().getBody().getPanel();
  }

  private boolean isInForce(Conviction conviction) {
    return conviction.untilMs() > env.clock().wallMs()
        && !env.trust().charter().getBody().getLiftedList().contains(conviction.id().bytes());
  }

  private void reviewLater() {
    if (!reviewing && !convictions.isEmpty()) {
      reviewing = true;
      env.clock().after(REVIEW_EVERY_MS, this::review);
    }
  }

  private void review() {
    reviewing = false;
    dropLapsed();
    reviewLater();
  }

  private void dropLapsed() {
    for (Conviction conviction : convictions()) {
      if (!isInForce(conviction)) {
        convictions.remove(conviction.liar().owner());
        shortNames.remove(Provenance.shortName(conviction.liar().owner()));
        env.trust().setShunned(conviction.liar().owner(), false);
      }
    }
  }
}
