package quarry.core.keepers.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.facts.Facts;
import quarry.core.identity.Signer;
import quarry.core.job.Electorate;
import quarry.core.keepers.consensus.ConsensusReplica;
import quarry.model.Hash;
import quarry.model.Values;
import quarry.sim.world.Cooperative;
import quarry.sim.world.World;
import quarry.wire.Decision;
import quarry.wire.Fact;
import quarry.wire.Motion;
import quarry.wire.Outcome;
import quarry.wire.Seat;
import quarry.wire.Seating;
import quarry.wire.Submission;

/** What a record must show when one person has held two keys. */
class ChainTest {
  private final Cooperative cooperative = new World(1).cooperative();
  private final Cooperative.Owner member = cooperative.newOwner(0);
  private final Signer oldKey = cooperative.newSigner(member);
  private final Signer newKey =
      cooperative.newSigner(cooperative.invite(member.certificate().getBody().toBuilder()));
  private final Signer other = stranger();
  private final List<Signer> keepers = List.of(stranger(), stranger(), stranger());

  @Test
  void aQuorumCannotEndAJobOnOnePersonsTwoKeys() {
    Chain chain = chain(newJob(), keepers);
    assertThatThrownBy(() -> end(chain, oldKey, newKey)).hasMessageContaining("too few people");
    assertThat(end(chain, oldKey, other).hasEnded()).isTrue();
  }

  @Test
  void aLaterRevocationTakesNoVoteFromAJob() {
    Chain before = chain(newJob(), keepers);
    cooperative.amend(charter -> charter.addRevoked(oldKey.identity().owner().bytes()));
    assertThat(end(before, oldKey, other).hasEnded()).isTrue();
    Chain after = chain(newJob(), keepers);
    assertThatThrownBy(() -> end(after, oldKey, other)).hasMessageContaining("too few people");
    assertThat(end(after, newKey, other).hasEnded()).isTrue();
  }

  @Test
  void onePersonHasOneSeat() {
    List<Signer> twice = List.of(oldKey, newKey, other);
    assertThatThrownBy(() -> chain(newJob(), twice)).hasMessageContaining("one person");
    Motion handover = Motion.newBuilder().setSuccessor(seating(twice)).build();
    assertThatThrownBy(() -> decide(chain(newJob(), keepers), handover))
        .hasMessageContaining("one person");
  }

  @Test
  void whatTheFirstReleaseDecidedStandsButIsNotDecidedAgain() {
    Chain old = chain(newJob().clearRoll(), keepers);
    assertThat(end(old, oldKey, newKey).isCertifiedByPeople()).isFalse();
    assertThat(end(old, oldKey, other).isCertifiedByPeople()).isTrue();
    assertThatThrownBy(() -> old.requireEnding(outcome(old, oldKey, newKey)))
        .hasMessageContaining("too few people");
    assertThat(chain(newJob().clearRoll(), List.of(oldKey, newKey, other)).epoch()).isZero();
  }

  @Test
  void onlyAJobOfARetiredRuntimeCanBeRetired() {
    Chain current = chain(newJob().setRuntimeVersion(1), keepers);
    assertThatThrownBy(() -> decide(current, Retirement.MOTION)).hasMessageContaining("in use");
    assertThat(
            decide(chain(newJob().setRuntimeVersion(25_001), keepers), Retirement.MOTION)
                .hasEnded())
        .isTrue();
  }

  private Submission.Body.Builder newJob() {
    return Submission.Body.newBuilder()
        .setCollusion(1)
        .setCreatedMs(World.START_WALL_MS)
        .setRoll(Electorate.roll(cooperative.charter().getBody()));
  }

  private Chain chain(Submission.Body.Builder body, List<Signer> seated) {
    return Chain.verify(Chain.sign(body, seating(seated), other), cooperative.signatures());
  }

  private Chain end(Chain chain, Signer... voters) {
    return decide(chain, outcome(chain, voters));
  }

  private Chain decide(Chain chain, Motion motion) {
    Hash commit =
        Statements.commit(Statements.question(chain.id(), 0), 0, Statements.motion(motion));
    Decision.Builder decision = Decision.newBuilder().setMotion(motion);
    for (int seat = 0; seat < keepers.size(); seat++) {
      decision.addCommits(ConsensusReplica.ballot(seat, keepers.get(seat).sign(commit).getBytes()));
    }
    return Chain.verify(chain.then(decision.build()).record(), cooperative.signatures());
  }

  private static Motion outcome(Chain chain, Signer... voters) {
    Fact.Builder fact =
        Fact.newBuilder()
            .setTaskId(chain.job().rootId().bytes())
            .setOutcome(Outcome.newBuilder().setValue(Values.TRUE));
    for (Signer voter : voters) {
      Facts.Claim claim = Facts.Claim.of(fact.build(), chain.id(), voter.identity().peer());
      fact.addAllVotes(Facts.sign(List.of(claim), voter));
    }
    return Motion.newBuilder().setOutcome(fact).build();
  }

  private static Seating seating(List<Signer> seated) {
    Seating.Builder seating = Seating.newBuilder().setCrashed(1);
    seated.forEach(
        key -> seating.addSeats(Seat.newBuilder().setKeeper(key.identity().credential())));
    return seating.build();
  }

  private Signer stranger() {
    return cooperative.newSigner(cooperative.newOwner(0));
  }
}
