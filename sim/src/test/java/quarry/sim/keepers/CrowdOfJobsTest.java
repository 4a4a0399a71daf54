package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Costs;
import quarry.sim.world.Machine.SleepClock;
import quarry.sim.world.World;
import quarry.wire.ClientRequest;
import quarry.wire.Message;

/** Each message costs a simulated peer time, so repeats for many jobs can crowd out all else. */
class CrowdOfJobsTest {
  private static final KeeperLimits.Load FULL = KeeperLimits.DEFAULT.perKeeper();

  @Test
  void manyJobsOutliveARestartAndAPairOfLosses() {
    Bench bench = new Bench(1, 10, new KeeperLimits(FULL, FULL)).start();
    List<Chain> jobs = new ArrayList<>();
    while (jobs.size() < 800) {
      jobs.add(bench.save());
    }
    Station restarted = bench.stations.getLast();
    restarted.machine.crash();
    restarted.boot();
    int asks = sent(bench.world, 20_000, it -> it.getKeepers().getStand().getPleaseReply());
    assertThat(asks / 20 / bench.stations.size()).as("from each peer in a second").isLessThan(600);
    assertThat(bench.count("keepers_handovers")).as("while no keeper is lost").isZero();

    List<Station> lost = bench.stations.subList(0, 2);
    lost.forEach(station -> station.machine.powerOff());
    bench.world.runFor(40_000);
    for (Station station : bench.up()) {
      assertThat(station.keepers.seats())
          .hasSameSizeAs(jobs)
          .allMatch(seat -> bench.keepersOf(seat).stream().noneMatch(lost::contains));
    }

    jobs.forEach(job -> bench.finish(job.id()));
    bench.world.runFor(20_000);
    assertThat(bench.up()).allMatch(station -> station.keepers.seats().isEmpty());
  }

  @Test
  void questionsToTheDeadDoNotPutOffTheVacatingOfASeat() {
    Bench bench = new Bench(1, 5, new KeeperLimits(FULL, FULL)).start();
    List<Chain> jobs = Stream.generate(bench::save).limit(480).toList();
    bench.world.runFor(8_000);
    bench.stations.subList(3, 5).forEach(station -> station.machine.powerOff());
    bench.world.runFor(27_000);
    Station restarted = bench.stations.getFirst();
    restarted.machine.crash();
    restarted.boot();
    jobs.forEach(job -> bench.finish(job.id()));
    bench.world.runFor(60_000);
    assertThat(bench.up()).allMatch(station -> station.keepers.seats().isEmpty());
  }

  @Test
  void keepersAskWhoHoldsTheRootsAtABoundedRate() {
    Grid grid = pausedGrid(6);
    int asked = sent(grid.world(), 2_000, it -> it.getWork().getLoan().hasRoot());
    assertThat(asked / 2 / grid.hosts().size()).as("from each peer in a second").isLessThan(300);

    grid.hosts().forEach(host -> host.peer().work().setSlots(1));
    assertThat(grid.finish(60_000)).isTrue();
  }

  @Test
  void aKeeperThatWasHeldUpAsksAfterItsJobsAFewAtATime() {
    Grid grid = pausedGrid(6);
    Host keeper = grid.hosts().getFirst();
    keeper.machine().pause(SleepClock.STANDS_STILL);
    grid.world().runFor(5_000);
    keeper.machine().resume();
    Set<ByteString> asked = new HashSet<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (from.equals(keeper.machine()) && message.getKeepers().hasAsk()) {
            asked.add(message.getKeepers().getAsk().getJobId());
          }
          return true;
        });
    grid.world().runFor(500);
    assertThat(asked).hasSizeLessThan(grid.orders().size() / 2);
    grid.world().runFor(10_000);
    assertThat(asked).hasSameSizeAs(grid.orders());
  }

  @Test
  void jobsEndAfterTwoPairsOfLossesThoughEachKeeperHasHalfACore() {
    Grid grid = pausedGrid(12);
    Costs whole = Costs.MEASURED;
    grid.world()
        .setCosts(
            new Costs(2 * whole.messageUs(), 2 * whole.signUs(), 2 * whole.verifyUs(), 0, 0, 0));
    for (int first = 8; first < 12; first += 2) {
      grid.hosts().subList(first, first + 2).forEach(host -> host.machine().powerOff());
      grid.world().runFor(30_000);
    }
    grid.hosts().subList(0, 8).forEach(host -> host.peer().work().setSlots(1));
    assertThat(grid.finish(180_000)).isTrue();
    assertThat(grid.orders()).noneMatch(Order::hasNotFinalOutcome);
  }

  @Test
  void aGatewayWithManyFollowersRepeatsItsQuestionsSeldom() {
    Bench bench = new Bench(1, 8).start();
    List<Chain> jobs = Stream.generate(bench::save).limit(200).toList();
    Station gateway = bench.stations.getFirst();
    bench.stations.stream()
        .skip(1)
        .forEach(station -> station.machine.pause(SleepClock.STANDS_STILL));
    for (Chain job : jobs) {
      var find = ClientRequest.Find.newBuilder().setJobId(job.id().bytes()).setWaitMs(10_000);
      gateway.keepers.serve(
          gateway.machine.identity(), ClientRequest.newBuilder().setFind(find).build(), _ -> {});
    }
    int asks = sent(bench.world, 10_000, it -> it.getKeepers().hasAsk());
    assertThat(asks / jobs.size() / 7).as("to each keeper about each job").isBetween(3, 8);
  }

  private static Grid pausedGrid(int peers) {
    Grid grid = new Grid(1, Fleet.uniform(peers)).start();
    grid.hosts().forEach(host -> host.peer().work().setSlots(0));
    Researcher researcher = grid.newResearcher(0);
    for (int i = 0; i < 250; i++) {
      researcher.submit(JobSpec.of(Shape.BINARY, 2, 1).withSalt(i), 1);
      grid.world().runFor(15);
    }
    assertThat(grid.world().runUntil(() -> grid.orders().stream().allMatch(Order::isSaved), 10_000))
        .isTrue();
    return grid;
  }

  private static int sent(World world, long forMs, Predicate<Message> kind) {
    AtomicInteger count = new AtomicInteger();
    world
        .network()
        .filter((_, _, message) -> {
          count.addAndGet(kind.test(message) ? 1 : 0);
          return true;
        });
    world.runFor(forMs);
    return count.get();
  }
}
