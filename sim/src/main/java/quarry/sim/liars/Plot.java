package quarry.sim.liars;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.core.facts.Facts;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.model.Hash;
import quarry.sim.faults.Misconduct;
import quarry.wire.Fact;
import quarry.wire.Outcome;
import quarry.wire.Vote;

/**
 * What accomplices share. They hold each other's keys, which is as good as always picking each
 * other as checkers. A lone liar has a plot of its own.
 *
 * @param quirk liars with the same one give the same wrong answers
 * @param taskIds whole IDs by the first eight bytes, which is all of them that a ledger has
 */
public record Plot(long quirk, List<Signer> keys, Map<Long, ByteString> taskIds) {
  public Plot(long quirk, List<Signer> keys) {
    this(quirk, keys, new HashMap<>());
  }

  public Outcome falsify(Outcome truth) {
    ByteString value = truth.hasValue() ? truth.getValue() : ByteString.copyFrom(new byte[9]);
    return Outcome.newBuilder().setValue(Misconduct.falsify(value, quirk)).build();
  }

  /** The fact with a false outcome and the votes of all accomplices. */
  Fact invent(Fact truth) {
    Fact.Builder lie =
        Fact.newBuilder().setTaskId(truth.getTaskId()).setOutcome(falsify(truth.getOutcome()));
    Hash basis = Hash.from(truth.getTaskId());
    return lie.addAllVotes(votes(lie.build(), basis)).build();
  }

  boolean includes(PeerId peer) {
    return keys.stream().anyMatch(key -> key.identity().peer().equals(peer));
  }

  List<Vote> votes(Fact fact, Hash basis) {
    return keys.stream().map(key -> vote(fact, basis, key)).toList();
  }

  static Vote vote(Fact fact, Hash basis, Signer key) {
    return Facts.sign(List.of(Facts.Claim.of(fact, basis, key.identity().peer())), key).getFirst();
  }
}
