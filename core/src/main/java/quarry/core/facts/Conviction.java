package quarry.core.facts;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.core.identity.Identity;
import quarry.core.identity.Person;
import quarry.core.identity.Trust;
import quarry.core.job.Electorate;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Charter;
import quarry.wire.LieProof;

/**
 * A verified proof of a lie.
 *
 * @param id what the operator names to lift it
 * @param researcher in whose job it was told
 * @param panel who found another answer on the same basis
 * @param collusion the f of that job
 * @param toldMs when the lie was told, which is when its shunning counts from
 * @param proof an encoded {@link LieProof}, in the bytes that the bulletin holds anyway
 */
public record Conviction(
    Hash id,
    Identity liar,
    Person researcher,
    Hash taskId,
    List<Identity> panel,
    int collusion,
    long toldMs,
    long foundMs,
    long untilMs,
    ByteString proof) {
  private static final int MAX_BYTES = 128 << 10;

  /** Throws {@link Malformed} unless the bytes prove a lie under the charter. */
  public static Conviction verify(ByteString encoded, Trust trust) {
    return verify(encoded, trust, trust::isRevoked);
  }

  /** The same by the revocations that a job has recorded, so that it holds for ever. */
  public static Conviction verifyIn(Job job, ByteString encoded, Trust trust) {
    return verify(encoded, trust, voter -> !job.electorate().admits(voter));
  }

  private static Conviction verify(ByteString encoded, Trust trust, Predicate<Identity> isRevoked) {
    LieProof proof = parse(encoded);
    Charter.Body charter = trust.charter().getBody();
    Hash taskId = Hash.from(proof.getTaskId());
    List<Identity> parties = parties(proof, trust);
    Identity liar = parties.getFirst();
    Electorate electorate = Electorate.asOf(proof.getBasis().getCreatedMs());
    List<Identity> panel = parties.stream().skip(1).filter(electorate::admits).toList();
    int collusion = proof.getBasis().getCollusion();
    Job.checkCollusion(collusion);
    Malformed.unless(
        isPanel(panel, collusion, trust, isRevoked) && proof.getFoundMs() >= 0,
        "a lie proof proves nothing");

    Hash id = Hasher.of("lie 1").add(taskId).add(Hash.from(proof.getLieMask())).hash();
    // Anyone can change the day of the finding, but the votes cover the date of the question.
    long toldMs = Math.clamp(proof.getBasis().getDatedMs(), 0, proof.getFoundMs());
    long untilMs = proof.getBasis().hasRuntimeVersion() ? toldMs + charter.getShunMs() : 0;
    Person researcher = new Person(proof.getBasis().getResearcher());
    return new Conviction(
        id,
        liar,
        researcher,
        taskId,
        panel,
        collusion,
        toldMs,
        proof.getFoundMs(),
        untilMs,
        encoded);
  }

  /**
   * The first lie of the latest period ranks highest. If the latest did, each of the many proofs
   * that are found in the same second would flood the whole grid. Its ID breaks ties.
   */
  public long rank(long periodMs) {
    return (toldMs - 2 * (toldMs % periodMs)) << 16 | (id.a() & 0xffff);
  }

  /** Whether enough of the panel are left under a later charter. */
  public boolean hasPanel(Trust trust) {
    return isPanel(panel, collusion, trust, trust::isRevoked);
  }

  /** How many people must contradict a vote to convict its signer: never as few as f. */
  public static int panelSize(int collusion, Trust trust) {
    return Math.max(collusion + 1, trust.charter().getBody().getPanel());
  }

  /** Today's revocations hold the job's, and let the operator undo what a plot has proven. */
  private static boolean isPanel(
      List<Identity> voters, int collusion, Trust trust, Predicate<Identity> isRevoked) {
    return voters.stream().filter(isRevoked.negate()).map(Identity::person).distinct().count()
        >= panelSize(collusion, trust);
  }

  /**
   * The accused, and then those who found another answer on the same basis. Throws {@link
   * Malformed} unless the votes show that.
   */
  public static List<Identity> parties(LieProof proof, Trust trust) {
    Hash taskId = Hash.from(proof.getTaskId());
    Hash answer = Hash.from(proof.getAnswer());
    Hash basis = Facts.hash(proof.getBasis());
    Facts.Claim lie = new Facts.Claim(taskId, basis, Hash.from(proof.getLieMask()));
    Identity liar = Facts.voter(lie, proof.getLie(), trust.signatures());
    Malformed.unless(
        proof.getPanelList().stream().allMatch(vote -> vote.getBasis().equals(basis.bytes()))
            && !lie.mask().equals(Facts.mask(answer, liar.peer())),
        "a lie proof proves nothing");
    List<Identity> panel = Facts.voters(taskId, answer, proof.getPanelList(), trust.signatures());
    return Stream.concat(Stream.of(liar), panel.stream()).toList();
  }

  /** Verifies nothing but its size. */
  public static LieProof parse(ByteString encoded) {
    Malformed.unless(encoded.size() <= MAX_BYTES, "a lie proof is padded");
    try {
      return Incoming.parse(LieProof.parser(), encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a lie proof cannot be read");
    }
  }
}
