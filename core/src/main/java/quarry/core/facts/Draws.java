package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.Draw;
import quarry.wire.Fact;
import quarry.wire.Signature;
import quarry.wire.Vote;

/**
 * Judges whether a fact's checkers were drawn, or could be friends that its host picked. A host's
 * notaries are the people nearest to its key, and its checkers those nearest to the number that the
 * notaries made. Each peer judges that by its own list, with room for lists that differ. This goes
 * beyond the promise: a fact that fails is still valid, but is not used.
 */
public final class Draws {
  /** Among fewer, a friend would be drawn in over a twelfth of all tries. */
  private static final int USUAL_LEAST_PEOPLE = 96;

  /** A host chooses among this many more than it needs, by who is awake and free. */
  private static final int SPARE_CHECKERS = 5;

  /** How many nearer people a judge may list that the host did not. */
  private static final int SLACK = 2;

  private static final int MAX_SHARE_BYTES = 256;

  private final Env env;
  private final Members members;

  public Draws(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  /** Whether this peer's own batches need a draw. It starts early, in case others list more. */
  public boolean isNeeded(Job job) {
    return hasPeople(job, leastPeople() - leastPeople() / 8);
  }

  /**
   * Those of whom a host needs f + 1, the nearest first. The rest stand in for f liars and two
   * crashes.
   */
  public List<Member> notaries(Job job, Identity host) {
    return members.nearest(notariesKey(host), notaryCount(job), Long.MAX_VALUE, others(job, host));
  }

  public boolean isNotary(Job job, Identity host, Identity who, long atMs) {
    return isAmong(job, host, notariesKey(host), notaryCount(job), atMs).test(who);
  }

  /** Those of whom the host needs f. */
  public List<Member> checkers(Job job, Identity host, Hash seed) {
    return members.nearest(seed, checkerCount(job), Long.MAX_VALUE, others(job, host));
  }

  /**
   * Whether f of these votes are by people who were drawn, and on the basis that was lodged. On any
   * other, the host could have given an honest checker facts that the notaries never saw.
   */
  public boolean hasCheckers(
      Job job, Identity host, Hash basis, Hash seed, List<Vote> votes, long atMs) {
    List<Identity> drawn =
        votes.stream()
            .filter(vote -> vote.getBasis().equals(basis.bytes()))
            .map(Facts::signerOf)
            .filter(isAmong(job, host, seed, checkerCount(job), atMs))
            .toList();
    return job.electorate().count(drawn) >= job.collusion();
  }

  /**
   * Whether the fact shows a fair draw, was checked by its host's notaries, or needs neither. Its
   * votes are verified elsewhere.
   */
  public boolean isFair(Job job, Fact fact) {
    return job.collusion() == 0
        || members.size() < leastPeople()
        || showsFairness(job, fact)
        || !hasPeople(job, leastPeople());
  }

  /** What a notary gives a host before a draw. */
  public static ByteString pledge(ByteString secret) {
    return Hasher.of("pledge 1").add(secret).hash().bytes();
  }

  private static Hash digest(PeerId host, Hash batch, List<ByteString> pledges, long datedMs) {
    Hasher hasher = Hasher.of("lodged 1").add(host.key()).add(batch).add(datedMs);
    pledges.forEach(hasher::add);
    return hasher.hash();
  }

  public static Hash seed(List<ByteString> secrets) {
    Hasher hasher = Hasher.of("draw 1");
    secrets.forEach(hasher::add);
    return hasher.hash();
  }

  public static List<ByteString> secrets(Draw draw) {
    return draw.getSharesList().stream().map(Draw.Share::getSecret).toList();
  }

  /** The root under which these claims, and no others, are signed. */
  public static Hash batch(List<Facts.Claim> claims) {
    return new MerkleTree(claims.stream().map(Facts.Claim::leaf).toList()).root();
  }

  /** Who gave the share. Throws {@link Malformed} unless it is for this batch and these pledges. */
  public Identity notaryOf(Draw.Share share, PeerId host, Hash batch, List<ByteString> pledges) {
    Malformed.unless(share.getSerializedSize() <= MAX_SHARE_BYTES, "a share is padded");
    Member notary = members.find(PeerId.from(share.getNotary()));
    if (notary == null) {
      throw new Malformed("a notary is not listed");
    }
    Signature signature =
        Signature.newBuilder()
            .setSigner(notary.identity().credential())
            .setBytes(share.getSignature())
            .build();
    return env.trust()
        .signatures()
        .signer(digest(host, batch, pledges, share.getDatedMs()), signature);
  }

  /** A notary's share of the draw for a batch. */
  public static Draw.Share share(
      Signer notary,
      ByteString secret,
      long datedMs,
      PeerId host,
      Hash batch,
      List<ByteString> pledges) {
    return Draw.Share.newBuilder()
        .setSecret(secret)
        .setDatedMs(datedMs)
        .setNotary(notary.identity().peer().bytes())
        .setSignature(notary.sign(digest(host, batch, pledges, datedMs)).getBytes())
        .build();
  }

  private boolean showsFairness(Job job, Fact fact) {
    try {
      return fact.getVotesCount() > 0
          && (fact.hasDraw() ? showsDraw(job, fact) : hasNotaries(job, fact));
    } catch (Malformed e) {
      return false;
    }
  }

  /** A plot that holds f + 1 of a host's notaries could steer a draw too. */
  private boolean hasNotaries(Job job, Fact fact) {
    Identity host = Facts.signerOf(fact.getVotes(0));
    List<Identity> notaries =
        fact.getVotesList().stream()
            .filter(vote -> !Facts.isWitness(vote))
            .map(Facts::signerOf)
            .filter(isAmong(job, host, notariesKey(host), notaryCount(job), 0))
            .toList();
    return job.electorate().count(notaries) > job.collusion();
  }

  private boolean showsDraw(Job job, Fact fact) {
    List<Draw.Share> shares = fact.getDraw().getSharesList();
    if (shares.size() != job.collusion() + 1) {
      return false;
    }
    Vote own = fact.getVotes(0);
    Identity host = Facts.signerOf(own);
    Hash basis = Hash.from(own.getBasis());
    Hash leaf = Facts.Claim.of(fact, basis, host.peer()).leaf();
    Hash batch = MerkleTree.root(leaf, own.getPath());
    List<ByteString> pledges = secrets(fact.getDraw()).stream().map(Draws::pledge).toList();
    List<Identity> notaries =
        shares.stream().map(share -> notaryOf(share, host.peer(), batch, pledges)).toList();
    // People who came later do not count, or a grid that grows would lose its finished work.
    long atMs = shares.stream().mapToLong(Draw.Share::getDatedMs).max().orElseThrow();
    return job.electorate().count(notaries) == shares.size()
        && notaries.stream().allMatch(isAmong(job, host, notariesKey(host), notaryCount(job), atMs))
        && hasCheckers(job, host, basis, seed(secrets(fact.getDraw())), fact.getVotesList(), atMs);
  }

  private Predicate<Identity> isAmong(Job job, Identity host, Hash key, int count, long atMs) {
    long sinceMs = Math.max(atMs, job.body().getCreatedMs());
    List<Member> nearest = members.nearest(key, count + SLACK, sinceMs, others(job, host));
    return who ->
        !who.person().equals(host.person())
            && (nearest.size() < count + SLACK
                || Members.distance(key, who.owner())
                    <= Members.distance(key, nearest.getLast().owner()));
  }

  /** A fact with no draw has no date, so only those count who were there when the job was made. */
  private boolean hasPeople(Job job, int least) {
    return job.collusion() > 0
        && members.size() >= least
        && members.nearest(job.id(), least, job.body().getCreatedMs(), _ -> true).size() == least;
  }

  private int leastPeople() {
    int set = env.trust().charter().getBody().getPeopleForDraws();
    return set > 0 ? set : USUAL_LEAST_PEOPLE;
  }

  private Predicate<Member> others(Job job, Identity host) {
    return it -> !it.person().equals(host.person()) && job.reliesOn(it.identity(), env.trust());
  }

  /** It names no job, so that a plot cannot wait for a lucky one, and notaries know their hosts. */
  public static Hash notariesKey(Identity host) {
    return Hasher.of("notaries 1").add(host.owner().key()).hash();
  }

  private static int notaryCount(Job job) {
    return 2 * job.collusion() + 3;
  }

  private static int checkerCount(Job job) {
    return job.collusion() + SPARE_CHECKERS;
  }
}
