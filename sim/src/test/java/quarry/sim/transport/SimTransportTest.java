package quarry.sim.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.identity.SigningKey;
import quarry.core.members.Member;
import quarry.core.transport.LinkRules;
import quarry.model.Hash;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Daemon.Terms;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Costs;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.MembersMessage;
import quarry.wire.Message;
import quarry.wire.Submission;
import quarry.wire.WorkMessage;

class SimTransportTest {
  private static final int PEERS = 16;
  private static final JobSpec JOB = JobSpec.of(Shape.BINARY, 200, 1000);

  @Test
  void relaysPayForWhatTheyPassOn() {
    assertThat(passedOn(finished(SimTransportTest::halfNat, 3_000_000))).isGreaterThan(100_000);
    assertThat(passedOn(finished(_ -> Wired.OPEN, 3_000_000))).isZero();
  }

  @Test
  void aPeerWhoseRelaysDieFindsOthersAndAnnouncesThem() {
    Grid grid = Wired.grid(new World(1), PEERS, i -> i < 10 ? Wired.OPEN : Wired.NAT).start();
    List<Host> first = grid.hosts().subList(0, 2);
    first.forEach(relay -> relay.destroy(true));
    grid.world().runFor(40_000);

    assertThat(seen(grid, grid.hosts().getLast()).presence().relays())
        .hasSize(LinkRules.DRAWN_RELAYS)
        .doesNotContainAnyElementsOf(first.stream().map(host -> host.machine().id()).toList());
    grid.newResearcher(0).submit(JOB, 1);
    assertThat(grid.finish(120_000)).isTrue();
    assertThat(grid.hosts().getLast().machine().startedSteps()).isPositive();
  }

  @Test
  void aSenderLeavesARelayThatDropsOneEnvelopeInSeven() {
    assertAllAreAnsweredInTheEnd(number -> number % 7 == 0);
  }

  @ParameterizedTest(name = "it passes on one in {0}")
  @ValueSource(ints = {2, Integer.MAX_VALUE})
  void aSenderLeavesARelayThatAnswersPingsAndDropsEnvelopes(int oneIn) {
    assertAllAreAnsweredInTheEnd(number -> number % oneIn != 0);
  }

  private void assertAllAreAnsweredInTheEnd(IntPredicate isDropped) {
    Grid grid = Wired.grid(new World(1), PEERS, SimTransportTest::halfNat);
    int[] seen = {0};
    grid.hosts().getFirst().daemon().dropEnvelopesWhile(() -> isDropped.test(++seen[0]));
    // Or the two would find each other on their campus's network.
    grid.world().network().filter((_, _, it) -> !it.getMembers().getRouting().hasWays());
    Machine sender = grid.hosts().get(PEERS - 2).machine();
    Machine addressee = grid.hosts().getLast().machine();
    int[] answered = {0};
    grid.world()
        .network()
        .filter((from, to, it) -> {
          boolean isAnswer = from.equals(addressee) && to.equals(sender);
          answered[0] += isAnswer && it.getMembers().hasLength() ? 1 : 0;
          return true;
        });
    grid.start();
    Message query =
        Message.newBuilder().setMembers(MembersMessage.newBuilder().setLengthQuery(1)).build();
    for (int i = -400; i < 100; i++) {
      answered[0] = i == 0 ? 0 : answered[0];
      sender.env().network().send(addressee.id(), query);
      grid.world().runFor(250);
    }
    assertThat(answered[0]).isEqualTo(100);
  }

  @Test
  void aLaptopThatWakesAtANewAddressWorksAgain() {
    Grid grid = Wired.grid(new World(1), PEERS, SimTransportTest::halfNat).start();
    Host laptop = grid.hosts().getLast();
    new Faults(grid).pause(laptop, 90_000);
    grid.world().runFor(89_000);
    assertThat(grid.hosts().get(4).peer().membership().members().isAlive(laptop.machine().id()))
        .isFalse();
    laptop.roam();
    grid.world().runFor(30_000);

    grid.newResearcher(0).submit(JOB, 1);
    assertThat(grid.finish(120_000)).isTrue();
    assertThat(laptop.machine().startedSteps()).isPositive();
  }

  @Test
  void codeComesNoFasterThanTheReceiversLineCarriesIt() {
    assertThat(firstStepMs(100)).isLessThan(8000);
    assertThat(firstStepMs(5)).isGreaterThan(16_000);
  }

  @Test
  void aLinkCarriesASubmissionOnce() {
    Grid grid = Wired.grid(new World(1), PEERS, SimTransportTest::halfNat).start();
    Order order = grid.newResearcher(0).submit(JOB, 1);
    grid.world().runUntil(order::isSaved, 10_000);
    Submission job = order.ticket().getSubmission();
    LoanMessage.Builder loan = LoanMessage.newBuilder();
    loan.getLendBuilder().setSubmission(job);
    Message lend = Message.newBuilder().setWork(WorkMessage.newBuilder().setLoan(loan)).build();

    Glossary glossary = new Glossary();
    assertThat(glossary.savedByNames(lend, new ByteArrayOutputStream())).isNegative();
    assertThat(glossary.savedByNames(lend, new ByteArrayOutputStream()))
        .isEqualTo(job.getSerializedSize() - 4);
    assertThat(TrafficKinds.of(lend)).isEqualTo("work.loan.lend");
  }

  @Test
  void signaturesAreNoEasierToShortenThanRealOnes() {
    SigningKey key = new World(1).cooperative().rootKey();
    Message.Builder message = Message.newBuilder();
    Fact.Builder fact =
        message.getWorkBuilder().getHomeBuilder().getEndingBuilder().getFactBuilder();
    for (int i = 0; i < 20; i++) {
      fact.addVotesBuilder().getSignatureBuilder().setBytes(key.sign(new Hash(i, 0, 0, 0)));
    }
    assertThat(new Glossary().savedBytes(message.build())).isZero();
  }

  @Test
  void aPeerNearItsCapStopsWorkingAndBeingSteadyAndThenLeavesTheNetwork() {
    long capBytes = 1_000_000;
    Terms tight = Wired.OPEN.withCaps(capBytes, Wired.OPEN.diskBytes());
    Grid grid = Wired.grid(new World(1), PEERS, i -> i == PEERS - 1 ? tight : Wired.OPEN).start();
    Host capped = grid.hosts().getLast();
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 100_000, 1000), 1);

    assertThat(grid.world().runUntil(capped.daemon()::isShortOfTraffic, 600_000)).isTrue();
    assertThat(capped.machine().line().usedBytes()).isBetween(capBytes / 10 * 9, capBytes);
    long steps = capped.machine().startedSteps();
    grid.world().runFor(5000);
    assertThat(seen(grid, capped).presence().steady()).isFalse();

    assertThat(grid.world().runUntil(capped.machine().line()::isShut, 600_000)).isTrue();
    grid.world().runFor(60_000);
    assertThat(capped.machine().startedSteps()).isEqualTo(steps);
    assertThat(grid.hosts().get(4).peer().membership().members().isAlive(capped.machine().id()))
        .isFalse();

    capped.daemon().beginDay();
    assertThat(grid.world().runUntil(() -> capped.machine().startedSteps() > steps, 120_000))
        .isTrue();
  }

  @Test
  void aPeerWhoseDiskCannotHoldTheCodeRunsNoneOfIt() {
    Terms cramped = Wired.NAT.withCaps(Wired.NAT.trafficBytesPerDay(), 2_000_000);
    Grid grid = finished(i -> i == PEERS - 1 ? cramped : halfNat(i), 3_000_000);
    assertThat(grid.hosts().getLast().machine().startedSteps()).isZero();
    assertThat(grid.hosts().get(PEERS - 2).machine().startedSteps()).isPositive();
  }

  @Test
  void aRelayWithTooManyPeersGivesUpLinks() {
    int peers = LinkRules.makesRoomAbove(LinkRules.MAX_LINKS) + 10;
    Grid grid = Wired.grid(new World(1), peers, i -> i < 2 ? Wired.OPEN : Wired.NAT).start();
    assertThat(grid.hosts().getFirst().machine().monitor().value(SimTransport.LINKS_EVICTED))
        .isPositive();
  }

  @Test
  void oneSeedGivesOneTraceAndOneWaitOnAnyNumberOfThreads() {
    assertThat(parallelRun(1)).isEqualTo(parallelRun(3));
  }

  private static List<Object> parallelRun(int threads) {
    try (ForkJoinPool pool = new ForkJoinPool(threads)) {
      return pool.submit(
              () -> {
                World world = World.parallel(1, 0);
                world.setCosts(Costs.MEASURED);
                Grid grid = Wired.grid(world, PEERS, SimTransportTest::halfNat).start();
                var waits = grid.measureWaits();
                grid.newResearcher(0).shipping(new JobFiles(3_000_000, 0)).submit(JOB, 1);
                assertThat(grid.finish(120_000)).isTrue();
                assertThat(waits.spread(world.nowUs()).max()).isPositive();
                return List.<Object>of(world.traceHash(), waits.spread(world.nowUs()));
              })
          .join();
    }
  }

  /** From the saving of a job with 10 MB of code, on the one peer that has such a line. */
  private static long firstStepMs(double mbitPerS) {
    Terms last = Terms.volunteer(mbitPerS, true);
    Grid grid = Wired.grid(new World(1), 10, i -> i == 9 ? last : Wired.OPEN).start();
    Order order =
        grid.newResearcher(0)
            .shipping(new JobFiles(10_000_000, 0))
            .submit(JobSpec.of(Shape.BINARY, 1000, 1000), 1);
    assertThat(grid.world().runUntil(order::isSaved, 60_000)).isTrue();
    long savedMs = grid.world().nowMs();
    assertThat(
            grid.world()
                .runUntil(() -> grid.hosts().getLast().machine().startedSteps() > 0, 120_000))
        .isTrue();
    return grid.world().nowMs() - savedMs;
  }

  private static Grid finished(IntFunction<Terms> terms, long codeBytes) {
    Grid grid = Wired.grid(new World(1), PEERS, terms).start();
    grid.newResearcher(0).shipping(new JobFiles(codeBytes, 0)).submit(JOB, 1);
    assertThat(grid.finish(300_000)).isTrue();
    assertThat(grid.report("wired").violations()).isEmpty();
    return grid;
  }

  private static Terms halfNat(int host) {
    return host < PEERS / 2 ? Wired.OPEN : Wired.NAT;
  }

  private static long passedOn(Grid grid) {
    return grid.hosts().stream()
        .mapToLong(host -> Wired.bytes(host, kind -> kind.startsWith(TrafficKinds.PASSED_ON)))
        .sum();
  }

  private static Member seen(Grid grid, Host host) {
    return requireNonNull(
        grid.hosts().get(4).peer().membership().members().find(host.machine().id()));
  }
}
