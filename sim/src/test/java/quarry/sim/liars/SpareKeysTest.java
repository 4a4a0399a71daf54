package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.core.identity.Signer;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Cooperative;
import quarry.sim.world.World;
import quarry.wire.MemberCertificate;

/** One thief signs false results with its own key and a second one, among whole peers at f = 1. */
class SpareKeysTest {
  private static final int SEEDS = 10;

  enum Spare {
    OWN_REVOKED,
    /** As a job that was submitted before the revocation sees it. */
    OWN_NOT_YET_REVOKED,
    OF_A_REVOKED_MEMBER,
    OF_A_REVOKED_MACHINE,
    OF_AN_EXPIRED_MEMBER,
    /** The control: two people are past the promise. */
    OF_A_FRIEND
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OF_A_FRIEND")
  void aSecondKeyForgesNothing(Spare spare) {
    List<Report> reports = runs(spare);
    assertThat(reports).anyMatch(report -> report.number("lies_told") > 0);
    assertThat(reports).allSatisfy(report -> assertThat(report.violations()).isEmpty());
  }

  @Test
  void aSecondPersonDoes() {
    assertThat(runs(Spare.OF_A_FRIEND)).anyMatch(report -> report.number("wrong") > 0);
  }

  private static List<Report> runs(Spare spare) {
    return LongStream.rangeClosed(1, SEEDS).mapToObj(seed -> run(spare, seed)).toList();
  }

  private static Report run(Spare spare, long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(12));
    Host thief = grid.hosts().getLast();
    Signer key = key(spare, grid.world().cooperative(), thief.machine().owner());
    Cast.bloc(List.of(thief), List.of(key), Set.of(Lie.INVENTED_RESULTS), 0);
    grid.start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 48, 300).withSalt(seed), 1);
    assertThat(grid.finish(600_000)).isTrue();
    return grid.report("test");
  }

  private static Signer key(Spare spare, Cooperative cooperative, Cooperative.Owner thief) {
    MemberCertificate.Body.Builder member = thief.certificate().getBody().toBuilder();
    if (spare != Spare.OWN_REVOKED && spare != Spare.OWN_NOT_YET_REVOKED) {
      member.setName("another");
    }
    if (spare == Spare.OF_AN_EXPIRED_MEMBER) {
      member.setExpiresMs(World.START_WALL_MS - 1);
    }
    Signer key = cooperative.newSigner(cooperative.invite(member));
    if (spare == Spare.OWN_REVOKED || spare == Spare.OF_A_REVOKED_MEMBER) {
      cooperative.amend(charter -> charter.addRevoked(key.identity().owner().bytes()));
    } else if (spare == Spare.OF_A_REVOKED_MACHINE) {
      cooperative.amend(charter -> charter.addRevoked(key.identity().peer().bytes()));
    }
    return key;
  }
}
