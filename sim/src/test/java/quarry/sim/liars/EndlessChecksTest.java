package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.Peer;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.model.Cuts;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Charter;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.LieProof;
import quarry.wire.Specimen;
import quarry.wire.WorkMessage;

/** One member asks every peer for checks of a step of half an hour. All times are simulated. */
class EndlessChecksTest {
  private static final int PEERS = 16;
  private static final int STEP_MS = 2_000_000;

  /** The job takes 122 s alone, and the liar's ration is a quarter of the grid. */
  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "1, true, false",
    "1, false, true",
    "4, false, false",
    "4, true, true"
  })
  void anotherJobGetsAllButTheirRation(int slots, boolean claimsLittle, boolean isSameResearcher) {
    Grid grid = grid(slots);
    Researcher author = grid.newResearcher(0);
    flood(grid, author, claimsLittle);

    Researcher researcher = isSameResearcher ? author : grid.newResearcher(1);
    researcher.submit(JobSpec.of(Shape.BINARY, 1800 * slots, 500), 1);

    assertThat(grid.finish(300_000)).isTrue();
    assertThat(grid.report("endless").violations()).isEmpty();
  }

  /** Their ration alone would leave them a quarter of the grid, and all of its first minute. */
  @Test
  void thoseThatTakeEveryCoreGetFarLess() {
    Grid grid = grid(4);
    flood(grid, grid.newResearcher(0), false);
    grid.newResearcher(1).submit(JobSpec.of(Shape.BINARY, 1800, 2000), 1);
    assertThat(grid.finish(160_000)).as("a job of two minutes").isTrue();
  }

  @Test
  void aLongLieThatClaimsToBeQuickTakesOnePanel() {
    Grid grid = grid(1);
    lieOnce(grid);

    grid.world().runFor(STEP_MS + 50_000);
    assertThat(grid.hosts()).filteredOn(it -> it.machine().runningSteps() > 0).hasSize(3);
    grid.world().runFor(STEP_MS);
    assertThat(grid.world().log().count("lies_proven")).isPositive();
  }

  /** Every peer runs the item on which a liar was caught, and the liar can spread it too. */
  @Test
  void aLongSpecimenThatClaimsToBeQuickIsGivenUp() throws InvalidProtocolBufferException {
    Grid grid = grid(1);
    Peer liar = grid.hosts().getLast().peer();
    CheckMessage.Request lie = lieOnce(grid);
    grid.world().runFor(2 * STEP_MS + 50_000);
    // Specimens are passed on for an hour from the date of the lie.
    grid.hosts().forEach(it -> it.machine().shiftWallClock(-2 * STEP_MS));
    var specimen =
        Specimen.newBuilder()
            .setSubmission(lie.getSubmission())
            .setItem(lie.getEntries(0).getItem())
            .setProof(LieProof.parseFrom(liar.work().lies().convictions().getFirst().proof()));
    liar.membership().bulletins().publish(Outbreaks.TOPIC, specimen.build().toByteString());

    grid.world().runFor(30_000);
    assertThat(grid.hosts()).filteredOn(it -> it.machine().runningSteps() > 0).hasSize(PEERS - 1);
    grid.world().runFor(150_000);
    assertThat(grid.hosts()).allMatch(it -> it.machine().runningSteps() == 0);
  }

  @Test
  void aJobThatNeedsMuchMemoryRunsBesideChecksThatDo() {
    Grid grid = grid(1);
    flood(grid, grid.newResearcher(0).needing(1500), false);

    grid.newResearcher(1).needing(1500).submit(JobSpec.of(Shape.BINARY, 64, 500), 1);

    assertThat(grid.finish(900_000)).as("a job of 32 s of CPU ends").isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "for five minutes an endless check looks like an honest long one",
      withExceptions = AssertionError.class)
  void andDoesSoWithinTwoMinutes() {
    Grid grid = grid(1);
    flood(grid, grid.newResearcher(0).needing(1500), false);
    grid.newResearcher(1).needing(1500).submit(JobSpec.of(Shape.BINARY, 64, 500), 1);
    assertThat(grid.finish(120_000)).isTrue();
  }

  /** Each is withdrawn before it could be evicted, and one of many slots is within the ration. */
  @ParameterizedTest
  @CsvSource({"16, 8, 1500", "5, 4, 900"})
  void soItDoesBesideAStreamOfThem(int peers, int slots, int mib) {
    Grid grid = grid(peers, slots);
    stream(grid, check(grid, grid.newResearcher(0).needing(mib), 1, STEP_MS, false, 50));

    grid.newResearcher(1).needing(1800).submit(JobSpec.of(Shape.BINARY, 32 * peers, 500), 1);

    assertThat(grid.finish(900_000)).as("32 s for each peer").isTrue();
  }

  /** A checker that has run the step as a backup knows its length, and is not evicted. */
  @Test
  void anHonestCheckThatHasToGiveUpItsMemoryEndsAllTheSame() {
    Grid grid = grid(8, 4);
    for (Host host : grid.hosts().subList(1, 8)) {
      host.peer().work().setSlots(0);
      grid.world().after(900_000, () -> host.peer().work().setSlots(4));
    }

    assertThat(longStepEndsBesideAHungryJob(grid)).isTrue();
    assertThat(grid.world().log().count("checks_evicted")).isPositive();
  }

  @Test
  void anHonestCheckThatWaitsForTheMemoryOfBackupsEndsToo() {
    assertThat(longStepEndsBesideAHungryJob(grid(8, 4))).isTrue();
  }

  private static boolean longStepEndsBesideAHungryJob(Grid grid) {
    Order order =
        grid.newResearcher(0).needing(1500).submit(JobSpec.of(Shape.BINARY, 1, 900_000), 1);
    grid.world().runFor(1_000_000);
    grid.newResearcher(1).needing(1500).submit(JobSpec.of(Shape.BINARY, 1 << 20, 20_000), 1);
    return grid.world().runUntil(order::isClosed, 7_200_000);
  }

  /** The job takes 125 s alone. In a grid this small the ration is four fifths. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "4, true"})
  void whatTheyGetOfIdleCoresInASmallGridStopsNoOtherJob(int slots, boolean claimsLittle) {
    Grid grid = grid(5, slots);
    stream(grid, check(grid, grid.newResearcher(0), 1, STEP_MS, claimsLittle, 50));

    grid.newResearcher(1).submit(JobSpec.of(Shape.BINARY, 500 * slots, 500), 1);

    assertThat(grid.finish(5 * 125_000)).isTrue();
  }

  @Test
  void aRevocationEndsThem() {
    Grid grid = grid(1);
    Host liar = flood(grid, grid.newResearcher(0), false);

    Charter charter =
        grid.world()
            .cooperative()
            .amend(it -> it.addRevoked(liar.machine().identity().owner().bytes()));
    grid.hosts().forEach(host -> host.machine().env().trust().update(charter));
    grid.world().runFor(10_000);

    assertThat(grid.hosts()).allMatch(host -> host.machine().runningSteps() == 0);
  }

  @Test
  void anHonestCheckOfThreeMinutesEndsInABusyGrid() {
    Grid grid = grid(1);
    grid.newResearcher(1).submit(JobSpec.of(Shape.BINARY, 1 << 20, 5_000), 1);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 2, 180_000), 1);

    assertThat(grid.world().runUntil(order::isClosed, 3_600_000)).isTrue();
  }

  /** They waited 700 s when it was paid for twice. */
  @Test
  void aLongCheckIsPaidForOnce() {
    assertThat(waitOfTinyJobsBesideLongSteps()).isLessThan(550_000);
  }

  @Test
  void tinyJobsOnTwoMembersWaitForNoLongerThanTheLongChecksRun() {
    assertThat(waitOfTinyJobsBesideLongSteps()).isLessThan(2 * 130_000);
  }

  @Test
  void aJobOnTwoMembersEndsWithItsLastCheck() {
    Grid grid = new Grid(1, new Fleet(2, 2, 1, 1, 1)).start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 2, 30_000), 1);

    assertThat(grid.finish(65_000)).as("a step and a check for each").isTrue();
  }

  /** In all, of one after another with a pause between. */
  private static long waitOfTinyJobsBesideLongSteps() {
    Grid grid = new Grid(1, new Fleet(2, 2, 1, 1, 1)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 2, 130_000), 1);
    Researcher other = grid.newResearcher(1);
    long waitedMs = 0;
    for (int salt = 0; salt < 40; salt++) {
      long fromMs = grid.world().nowMs();
      Order tiny = other.submit(JobSpec.of(Shape.BINARY, 2, 100).withSalt(salt), 1);
      grid.world().runUntil(tiny::isClosed, 900_000);
      waitedMs += grid.world().nowMs() - fromMs;
      grid.world().runFor(20_000);
    }
    assertThat(order.isClosed()).isTrue();
    return waitedMs;
  }

  private static Grid grid(int slots) {
    return grid(PEERS, slots);
  }

  /** Its workers treat a check's fuel as real ones do in a job with shared tasks. */
  private static Grid grid(int peers, int slots) {
    Grid grid = new Grid(1, new Fleet(peers, 4, slots, slots, 1));
    for (Host host : grid.hosts()) {
      host.machine()
          .wrap(env -> {
            Misconduct.Runner runner =
                (job, order, done) ->
                    env.workers()
                        .run(
                            job,
                            order.hasMaxFuel()
                                ? order.toBuilder().setMaxFuel(Cuts.maxStake(order)).build()
                                : order,
                            report ->
                                done.accept(
                                    order.hasMaxFuel()
                                        ? report.toBuilder().clearFuel().build()
                                        : report));
            return env.withWorkers(Misconduct.workers(env.workers(), runner));
          });
    }
    return grid.start();
  }

  private static CheckMessage.Request lieOnce(Grid grid) {
    CheckMessage.Builder check = check(grid, grid.newResearcher(0), 0, STEP_MS, true, 1);
    List<Host> hosts = grid.hosts();
    WorkMessages.send(hosts.getLast().machine().env(), hosts.getFirst().machine().id(), check);
    return check.getRequest();
  }

  private static Host flood(Grid grid, Researcher author, boolean claimsLittle) {
    Host liar = grid.hosts().getLast();
    CheckMessage.Builder check = check(grid, author, 1, STEP_MS, claimsLittle, 50);
    grid.hosts().forEach(it -> WorkMessages.send(liar.machine().env(), it.machine().id(), check));
    grid.world().runFor(10_000);
    assertThat(grid.hosts())
        .allMatch(it -> it.equals(liar) || it.machine().busySteps() >= it.slots());
    return liar;
  }

  /** The liar asks again every 20 s, and withdraws each request after 280 s. */
  private static void stream(Grid grid, CheckMessage.Builder check) {
    Identity liar = grid.hosts().getLast().machine().identity();
    for (int round = 0; round < 50; round++) {
      var withdrawal = CheckMessage.newBuilder().setInquiry(round - 14).setWithdraw(true);
      for (var word : List.of(check.clone().setInquiry(round), withdrawal)) {
        WorkMessage message = WorkMessage.newBuilder().setCheck(word).build();
        for (Host host : grid.hosts().subList(0, grid.hosts().size() - 1)) {
          grid.world().after(round * 20_000L, () -> host.peer().work().receive(liar, message));
        }
      }
    }
    grid.world().runFor(10_000);
  }

  /** The liar gives no cores, and names a job that no keeper knows, so it never ends. */
  private static CheckMessage.Builder check(
      Grid grid, Researcher author, int collusion, int stepMs, boolean claimsLittle, int items) {
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    liar.peer().work().setSlots(0);
    grid.world()
        .network()
        .filter((from, _, message) ->
            !(from.equals(liar.machine()) && message.getWork().getCheck().hasWithdraw()));
    Order own = author.submit(JobSpec.of(Shape.BINARY, 1, stepMs), collusion);
    grid.world().runFor(3_000);
    own.cancel();
    grid.world().runFor(10_000);
    Env env = liar.machine().env();
    var body = own.chain().job().body().toBuilder().setName("never submitted");
    Job job = Job.verify(Job.sign(body, author.machine().env().signer()), env.trust().signatures());
    return CheckMessage.newBuilder().setRequest(request(job, env, claimsLittle, items));
  }

  static CheckMessage.Request request(Job job, Env liar, boolean claimsLittle, int items) {
    CheckItem item =
        CheckItem.newBuilder()
            .setTask(job.body().getRoot())
            .addSteps(CheckItem.Step.newBuilder().setTask(job.rootId().a()))
            .setFuel(Long.MAX_VALUE)
            .setCpuMicros(claimsLittle ? 1 : Long.MAX_VALUE)
            .setDatedMs(job.body().getCreatedMs())
            .build();
    var claim = new Facts.Claim(job.rootId(), Facts.hash(Facts.basis(job, item)), job.id());
    var entry =
        CheckMessage.Request.Entry.newBuilder()
            .setItem(item)
            .setMask(claim.mask().bytes())
            .setVote(Facts.sign(List.of(claim), liar.signer()).getFirst());
    return CheckMessage.Request.newBuilder()
        .setSubmission(job.submission())
        .addAllEntries(Collections.nCopies(items, entry.build()))
        .build();
  }
}
