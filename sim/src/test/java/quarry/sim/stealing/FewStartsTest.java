package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.identity.OwnerId;
import quarry.core.stealing.Workload;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Chaos;
import quarry.sim.scenarios.Settings;
import quarry.sim.world.Costs;
import quarry.sim.world.Engine;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/** Each researcher needs a worker of their own on each peer, and its start takes a second. */
class FewStartsTest {
  private static final Costs COSTS = Costs.LIGHT.withStartUs(1_000_000);
  private static final JobSpec TINY = JobSpec.of(Shape.WIDE, 4, 50);

  @ParameterizedTest
  @CsvSource({"12, 1", "16, 2", "100, 1"})
  void aTinyJobStartsOnlyTheWorkersThatItsVotesNeed(int peers, int collusion) {
    Grid grid = grid(peers);
    Researcher researcher = grid.newResearcher(0);
    researcher.submit(TINY, collusion);
    finish(grid);
    assertThat(hostsOf(researcher, grid)).hasSize(collusion + 1);
  }

  @Test
  void strangersAreOfferedNoTasksThatTheyWouldBeRefused() {
    Grid grid = grid(100);
    // Until then addresses are new, and offers go by way of introductions.
    grid.world().runFor(25_000);
    Set<List<Machine>> offers = new HashSet<>();
    int[] refused = {0};
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (message.getStealing().hasOffer()) {
            offers.add(List.of(from, to));
          } else if (message.getStealing().hasShortfall() && offers.remove(List.of(from, to))) {
            Workload lender = grid.hosts().get(from.index()).peer().work().workload();
            refused[0] += lender.surplus().stream().anyMatch(it -> it.unheld() > 0) ? 1 : 0;
          }
          return true;
        });
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 400, 20_000), 1);
    grid.world().runFor(6_000);
    assertThat(grid.hosts()).allMatch(host -> host.machine().startedSteps() > 0);
    assertThat(refused[0]).isLessThan(100);
  }

  @Test
  void aResearchersNextJobsGoWhereTheirWorkersAre() {
    Grid grid = grid(16);
    Researcher researcher = grid.newResearcher(0);
    for (int job = 0; job < 10; job++) {
      researcher.submit(TINY.withSalt(job), 1);
      assertThat(grid.finish(10_000)).isTrue();
    }
    assertThat(hostsOf(researcher, grid)).hasSize(2);
    assertThat(grid.orders().getLast().tookMs()).as("less than a start").isLessThan(1000);
  }

  @ParameterizedTest
  @CsvSource({"16, 100", "16, 20000", "100, 1000"})
  void aLargeJobReachesEveryIdlePeerAndNoneWaitsTwoSeconds(int peers, int leafMs) {
    Grid grid = grid(peers);
    grid.measureWaits();
    Researcher researcher = grid.newResearcher(0);
    researcher.submit(JobSpec.of(Shape.BINARY, peers * Math.max(2, 6000 / leafMs), leafMs), 1);
    assertThat(finish(grid).spread("wait_for_work_s").max()).isLessThan(2);
    assertThat(hostsOf(researcher, grid)).hasSize(peers);
  }

  @Test
  void aCrowdTakesTurnsAtFourWorkersOnEachPeer() {
    int researchers = 100;
    Grid grid = grid(8);
    for (int i = 0; i < researchers; i++) {
      JobSpec spec = JobSpec.of(Shape.WIDE, 8, 50).withSalt(i);
      grid.world().after(50L * i, () -> grid.newResearcher(0).submit(spec, 1));
    }
    for (int tick = 0; tick < 600; tick++) {
      grid.world().runFor(100);
      assertThat(grid.hosts()).allMatch(host -> tenantsOf(host).size() <= 4);
    }
    assertThat(grid.orders()).hasSize(researchers).allMatch(Order::isClosed);
    assertThat(starts(grid)).isLessThan(3L * researchers);
    assertThat(grid.world().log().count("loans_made"))
        .as("no root is taken and given back")
        .isLessThan(2L * researchers);
    finish(grid);
  }

  @Test
  void amongMoreLargeJobsThanWorkersEachGetsItsTurnAndFewStartsAreMade() {
    Grid grid = grid(8);
    JobSpec endless = JobSpec.of(Shape.BINARY, 1_000_000, 100);
    List<Order> large =
        IntStream.range(0, 16)
            .mapToObj(i -> grid.newResearcher(0).submit(endless.withSalt(i), 1))
            .toList();
    grid.world().runFor(60_000);
    long startsBefore = starts(grid);
    List<Long> before = large.stream().map(it -> it.books().totals().allUs()).toList();
    Order small = grid.newResearcher(0).submit(TINY, 1);
    grid.world().runFor(240_000);

    assertThat(small.tookMs()).isLessThan(15_000);
    assertThat(starts(grid) - startsBefore).as("an eighth of the time").isLessThan(8 * 240 / 8);
    for (int i = 0; i < large.size(); i++) {
      assertThat(large.get(i).books().totals().allUs() - before.get(i))
          .as("a third of its share")
          .isGreaterThan(240_000_000L * 8 / large.size() / 3);
    }
  }

  /** Each further peer would have to load and compile the job. */
  @Test
  void aSmallJobKeepsItsCheckerThoughEveryPeerIsWarm() {
    Grid grid = grid(16);
    Researcher researcher = grid.newResearcher(0);
    researcher.submit(JobSpec.of(Shape.BINARY, 640, 100), 1);
    finish(grid);
    assertThat(hostsOf(researcher, grid)).hasSize(16);
    Set<List<Object>> checkers = watchCheckers(grid);
    for (int job = 0; job < 10; job++) {
      researcher.submit(JobSpec.of(Shape.CHAIN, 12, 150).withSalt(job), 1);
      assertThat(grid.finish(10_000)).isTrue();
    }
    assertThat(checkers).hasSizeBetween(10, 20);
  }

  /** Of the peers that have loaded a new job, a thief knows only its lender. */
  @Test
  void theChecksOfALaterJobThatSpreadsAreNotLeftToItsLender() {
    Grid grid = grid(16);
    Researcher researcher = grid.newResearcher(0);
    researcher.submit(JobSpec.of(Shape.BINARY, 640, 100), 1);
    finish(grid);
    Map<Object, Long> checkedUs = new HashMap<>();
    grid.world()
        .network()
        .filter((_, to, message) -> {
          for (var entry : message.getWork().getCheck().getRequest().getEntriesList()) {
            checkedUs.merge(to, entry.getItem().getCpuMicros(), Long::sum);
          }
          return true;
        });
    long busiestUs = 0;
    for (int job = 0; job < 5; job++) {
      checkedUs.clear();
      researcher.submit(JobSpec.of(Shape.WIDE, 128, 50).withSalt(job), 1);
      assertThat(grid.finish(20_000)).isTrue();
      busiestUs += Collections.max(checkedUs.values());
    }
    assertThat(busiestUs / 5).as("a fifth of a job").isLessThan(128 * 50_000 / 5);
  }

  @Test
  void jobsThatSpreadInAFullGridStillKeepTheirCheckers() {
    Grid grid = grid(8);
    Researcher researcher = grid.newResearcher(0);
    researcher.submit(JobSpec.of(Shape.BINARY, 320, 100), 1);
    finish(grid);
    Set<List<Object>> checkers = watchCheckers(grid);
    for (int job = 0; job < 60; job++) {
      researcher.submit(JobSpec.of(Shape.WIDE, 32, 100).withSalt(job), 1);
    }
    finish(grid);
    assertThat(checkers.size()).as("half of the peers for each job").isLessThan(4 * 60);
  }

  /** If cold peers answered claims as readily as warm ones, each would start about six workers. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void sharesAreEvenedOutAmongThePeersThatAreWarm(long seed) {
    assertThat(startsForEightJobs(seed, Costs.START_US))
        .as("five on each peer")
        .isLessThanOrEqualTo(5 * 16);
  }

  @Test
  @ExpectedToFail(value = "it takes 55 to 75 starts", withExceptions = AssertionError.class)
  void andFourStartsOnEachPeerAreEnoughForThat() {
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(startsForEightJobs(seed, Costs.START_US)).isLessThanOrEqualTo(4 * 16);
      assertThat(startsForEightJobs(seed, 1_000_000)).isLessThanOrEqualTo(4 * 16);
    }
  }

  private static long startsForEightJobs(long seed, long startUs) {
    World world = new World(seed);
    world.setCosts(Costs.LIGHT.withStartUs(startUs));
    Grid grid = new Grid(world, Fleet.uniform(16)).start();
    for (int i = 0; i < 8; i++) {
      grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1_000_000, 100).withSalt(i), 1);
      grid.world().runFor(2000);
    }
    grid.world().runFor(30_000);

    for (Order order : grid.orders()) {
      assertThat(order.books().totals().allUs()).as("half of its share").isGreaterThan(30_000_000L);
    }
    return starts(grid);
  }

  /** Were they always the same two, a bug that they share would never be contradicted. */
  @Test
  void aLongJobOnOneHostIsCheckedBySeveralMembers() {
    Grid grid = grid(8);
    Set<Machine> voters = new HashSet<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (message.getWork().getCheck().hasVerdict()) {
            voters.add(from);
          }
          return true;
        });
    grid.newResearcher(0).submit(JobSpec.of(Shape.CHAIN, 1000, 50), 1);
    finish(grid);
    assertThat(voters).hasSizeGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyPromiseHoldsInChaos(long seed) {
    Report report = Chaos.run(new Settings(12, seed), true, grid -> grid.world().setCosts(COSTS));
    assertThat(report.violations()).isEmpty();
  }

  /** Each peer that is asked for a check from now on, with the job. */
  private static Set<List<Object>> watchCheckers(Grid grid) {
    Set<List<Object>> checkers = new HashSet<>();
    grid.world()
        .network()
        .filter((_, to, message) -> {
          if (message.getWork().getCheck().hasRequest()) {
            checkers.add(List.of(to, message.getWork().getCheck().getRequest().getSubmission()));
          }
          return true;
        });
    return checkers;
  }

  private static Grid grid(int peers) {
    World world = new World(1);
    world.setCosts(COSTS);
    return new Grid(world, Fleet.uniform(peers)).start();
  }

  private static Report finish(Grid grid) {
    assertThat(grid.finish(600_000)).isTrue();
    Report report = grid.report("few starts");
    assertThat(report.violations()).isEmpty();
    return report;
  }

  private static long starts(Grid grid) {
    return grid.world().log().count(Engine.WORKERS_STARTED);
  }

  private static List<Host> hostsOf(Researcher researcher, Grid grid) {
    OwnerId owner = researcher.machine().identity().owner();
    return grid.hosts().stream().filter(host -> tenantsOf(host).contains(owner)).toList();
  }

  private static List<OwnerId> tenantsOf(Host host) {
    return host.machine().env().workers().tenants().all();
  }
}
