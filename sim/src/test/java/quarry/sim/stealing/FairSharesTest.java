package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.identity.OwnerId;
import quarry.sim.search.Batch;
import quarry.sim.search.Field;
import quarry.sim.search.Flood;
import quarry.sim.search.Scheme;
import quarry.sim.world.World;

/** One researcher's hundred jobs count for no more than another's one. */
class FairSharesTest {
  private static void assertFair(Flood.Result result) {
    assertThat(result.shares()).allSatisfy(share -> assertThat(share).isGreaterThan(0.8));
    assertThat(result.busyShare()).isGreaterThan(0.99);
    assertThat(result.slowdown().p99()).isLessThan(3);
  }

  @Test
  void fiveResearchersShareSixteenCores() {
    assertFair(new Flood(Field.lab(16, 1, Scheme.BOARDS), 5).run(60_000, 10));
  }

  @Test
  void alsoIfTheyTickAsRealPeersDo() {
    assertFair(new Flood(Field.lab(16, onTheBeat(), Scheme.BOARDS), 5).run(60_000, 10));
  }

  @Test
  void fiveResearchersShareFourMachines() {
    assertFair(new Flood(Field.campuses(4, 1, Scheme.BOARDS), 5).run(60_000, 5));
  }

  @Test
  void sharesHoldThroughTwoLevelsOfBoardsWithOneRootLying() {
    Field field = Field.campuses(80, 1, Scheme.BOARDS);
    field.setLying(field.boardsAbove(field.pools().getFirst(), 0).getLast(), true);
    Flood.Result result = new Flood(field, 6).run(40_000, 2);
    assertFair(result);
    assertThat(result.codeLoadsPerCoreMinute()).isLessThan(1);
    assertThat(field.liesTold()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"0, 3000, true", "1, 20000, true", "1, 20000, false"})
  void aLessServedOrMoreUrgentJobGetsItsResearchersShare(
      int priority, long msAtShare, boolean gathers) {
    assertGetsItsShare(new World(1), priority, msAtShare, gathers);
  }

  @Test
  @ExpectedToFail(
      value = "one researcher gets 0.79 of a share",
      withExceptions = AssertionError.class)
  void soDoesAShortOneIfPeersTickAsRealOnesDo() {
    assertGetsItsShare(onTheBeat(), 0, 3000, true);
  }

  private static World onTheBeat() {
    World world = new World(1);
    world.keepBeat();
    return world;
  }

  private static void assertGetsItsShare(
      World world, int priority, long msAtShare, boolean gathers) {
    Field field = Field.campuses(32, world, Scheme.BOARDS);
    List<OwnerId> researchers = Stream.generate(field::newResearcher).limit(4).toList();
    for (OwnerId researcher : researchers) {
      field.draw(1).getFirst().submit(new Batch(researcher, 1_000_000, 2, _ -> 100));
    }
    field.world().runFor(60_000);
    field.resetMeters();
    double share = (double) field.cores() / researchers.size();
    Batch job =
        new Batch(
            Batch.job(researchers.getFirst(), 1, priority),
            (long) (share * (double) msAtShare / 100),
            2,
            _ -> 100);
    long fromMs = field.world().nowMs();
    if (gathers) {
      field.draw(1).getFirst().lead(job);
    } else {
      field.draw(1).getFirst().submit(job);
    }
    assertThat(field.world().runUntil(job::isDone, 2 * msAtShare + 1_000)).isTrue();
    double equalMs = share * (double) (field.world().nowMs() - fromMs);
    assertThat(researchers)
        .allSatisfy(who -> assertThat(field.tally().coreMs(who) / equalMs).isGreaterThan(0.8));
  }

  @Test
  void withoutTheCensusTheFlooderKeepsTheGrid() {
    Flood.Result result = new Flood(Field.lab(16, 1, Scheme.LIFELINES), 5).run(20_000, 0);
    assertThat(result.flooderShare()).isGreaterThan(4);
  }
}
