package quarry.core.facts;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.Trust;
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
 * @param panel who found another answer on the same basis
 * @param toldMs when the lie was told, which is when its shunning counts from
 * @param proof an encoded {@link LieProof}, in the bytes that the bulletin holds anyway
 */
public record Conviction(
    Hash id,
    Identity liar,
    Hash taskId,
    List<Identity> panel,
    long toldMs,
    long foundMs,
    long untilMs,
    ByteString proof) {
  private static final int MAX_BYTES = 128 << 10;

  /** Throws {@link Malformed} unless the bytes prove a lie under the charter. */
  public static Conviction verify(ByteString encoded, Trust trust) {
    LieProof proof = parse(encoded);
    Charter.Body charter = trust.charter().getBody();
    Hash taskId = Hash.from(proof.getTaskId());
    Hash answer = Hash.from(proof.getAnswer());
    ByteString basis = Facts.basis(proof.getDatedMs(), Hash.from(proof.getItemHash())).bytes();
    Facts.Claim lie = new Facts.Claim(taskId, Hash.from(basis), Hash.from(proof.getLieMask()));
    Identity liar = Facts.voter(lie, proof.getLie(), trust.signatures());
    List<Identity> panel =
        Facts.voters(taskId, answer, proof.getPanelList(), trust.signatures()).stream()
            .filter(voter -> !trust.isRevoked(voter))
            .toList();
    Malformed.unless(
        panel.stream().map(Identity::person).distinct().count() >= charter.getPanel()
            && proof.getPanelList().stream().allMatch(vote -> vote.getBasis().equals(basis))
            && !lie.mask().equals(Facts.mask(answer, liar.peer()))
            && proof.getFoundMs() >= 0,
        "a lie proof proves nothing");
    Hash id = Hasher.of("lie 1").add(taskId).add(lie.mask()).hash();
    // Anyone can change the day of the finding, but the votes cover the date of the question.
    long toldMs = Math.clamp(proof.getDatedMs(), 0, proof.getFoundMs());
    long untilMs = toldMs + charter.getShunMs();
    return new Conviction(id, liar, taskId, panel, toldMs, proof.getFoundMs(), untilMs, encoded);
  }

  private static LieProof parse(ByteString encoded) {
    Malformed.unless(encoded.size() <= MAX_BYTES, "a lie proof is padded");
    try {
      return Incoming.parse(LieProof.parser(), encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a lie proof cannot be read");
    }
  }
}
