package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.facts.Conviction;
import quarry.core.facts.Defences;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Trust;
import quarry.core.job.Job;
import quarry.core.members.Membership;
import quarry.model.Malformed;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.Agreeing;
import quarry.sim.scenarios.Audits;
import quarry.sim.scenarios.Liars;
import quarry.sim.scenarios.Settings;
import quarry.wire.Charter;
import quarry.wire.Fact;
import quarry.wire.LieProof;

/** A quick part of the sweeps over liars. All times are simulated. */
class LiesTest {
  private static final int PEERS = 24;

  @ParameterizedTest
  @EnumSource
  void noLieOfABlocOfTwoChangesOrStopsAJob(Lie lie) {
    int collusion = 2;
    Settings settings = new Settings(PEERS, collusion, collusion);
    Report report = new Liars(settings).cast(collusion, 1, Set.of(lie)).play("test");
    assertThat(report.violations()).isEmpty();
    assertThat(report.number("lies_told")).isPositive();
  }

  @Test
  void manyMachinesOfOneOwnerAreOneVote() {
    Set<Lie> lies = Set.of(Lie.INVENTED_RESULTS, Lie.ALWAYS_WRONG, Lie.FALSE_ACCUSATIONS);
    Report report = new Liars(new Settings(PEERS, 1)).cast(1, 8, lies).play("test");
    assertThat(report.violations()).isEmpty();
    assertThat(report.number("owners_shunned")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aBlocOfOneMoreWins(int collusion) {
    for (long seed = 1; seed <= 6; seed++) {
      Report report = withTheRootInABlocOf(collusion + 1, collusion, seed);
      assertThat(report.number("wrong")).as("seed %d", seed).isOne();
      assertThat(report.number("honest_peers_shunned")).as("seed %d", seed).isZero();
    }
  }

  /** Nobody else lends a core, and the bloc's only lie is the last word, so it is never caught. */
  private static Report withTheRootInABlocOf(int owners, int collusion, long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS));
    List<Host> bloc = grid.pick(owners, Host::isHonest);
    Plot plot = new Plot(seed, bloc.stream().map(it -> it.machine().env().signer()).toList());
    for (Host host : bloc) {
      host.markDishonest();
      Outbreaks.changeMessages(
          host,
          (_, message) -> {
            Fact truth = message.getWork().getLoan().getResult().getCertified();
            if (truth.hasOutcome() && isOfTheRoot(truth, grid.orders().getFirst().chain().job())) {
              var result = message.getWorkBuilder().getLoanBuilder().getResultBuilder();
              result.setCertified(plot.invent(truth));
            }
          });
    }
    grid.start();
    grid.hosts().stream().filter(Host::isHonest).forEach(it -> it.peer().work().setSlots(0));
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 16, 300), collusion);
    assertThat(grid.finish(120_000)).isTrue();
    return grid.report("test");
  }

  private static boolean isOfTheRoot(Fact fact, Job job) {
    return fact.getTaskId().equals(job.taskId(job.body().getRoot()).bytes());
  }

  /** It wins nothing if it is caught before it has had a loan, or caught whole before the end. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itAlsoWinsAmongHonestWorkers(int collusion) {
    assertThat(
            LongStream.rangeClosed(1, 12)
                .mapToObj(seed -> largerBloc(seed, collusion))
                .filter(report -> report.number("wrong") > 0)
                .limit(4))
        .hasSize(4);
  }

  private static Report largerBloc(long seed, int collusion) {
    Report report = Liars.largerBloc(new Settings(PEERS, seed, collusion));
    assertThat(report.number("honest_peers_shunned")).as("seed %d", seed).isZero();
    return report;
  }

  @Test
  void liarsWhoAgreeWinOnlyWithoutTheDefences() {
    assertThat(wrongJobsAmongAgreeing(new Defences(false, false, false, 0, 0, 0, 0))).isPositive();
    assertThat(wrongJobsAmongAgreeing(Defences.DEFAULT)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 13, 14, 15})
  void witnessesConvictACheatAndItsWorkIsDoneAgain(long seed) {
    assertThat(convicted(seed).violations()).as("seed %d", seed).isEmpty();
  }

  @Test
  void witnessesConvictItOnEverySeed() {
    LongStream.rangeClosed(35, 200).forEach(this::witnessesConvictACheatAndItsWorkIsDoneAgain);
  }

  private static Report convicted(long seed) {
    Report report = new Audits(Audits.Manner.CHEATING, 1, 400).run(new Settings(16, seed));
    assertThat(report.number("liar_shunned")).as("seed %d", seed).isOne();
    assertThat(report.number("honest_peers_shunned")).isZero();
    return report;
  }

  @Test
  void resultsThatNoWitnessHasSeenAreNotUsed() {
    Report report = new Audits(Audits.Manner.HIDING, 1, 100).run(new Settings(16, 1));
    assertThat(report.number("lies_told")).isPositive();
    assertThat(report.violations()).isEmpty();
  }

  @Test
  void aProofWithANewDateShunsNoLonger() throws InvalidProtocolBufferException {
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    Cast.alone(grid.hosts().getLast(), Lie.ALWAYS_WRONG, 0);
    grid.start();
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 500, 50), 1);
    assertThat(grid.finish(600_000)).isTrue();
    Host honest = grid.hosts().getFirst();
    Trust trust = honest.machine().env().trust();
    Conviction first = honest.peer().work().lies().convictions().getFirst();
    LieProof proof = LieProof.parseFrom(first.proof());
    long laterMs = first.untilMs() + 1;

    ByteString foundLater = proof.toBuilder().setFoundMs(laterMs).build().toByteString();
    assertThat(Conviction.verify(foundLater, trust).untilMs()).isEqualTo(first.untilMs());
    ByteString toldLater =
        proof.toBuilder()
            .setFoundMs(laterMs)
            .setBasis(proof.getBasis().toBuilder().setDatedMs(laterMs))
            .build()
            .toByteString();
    assertThatThrownBy(() -> Conviction.verify(toldLater, trust)).isInstanceOf(Malformed.class);
  }

  @Test
  void auditsOfAnHonestGridCostLittleAndAllPass() {
    // Audits are drawn, so one run's cost differs from the next's by about 0.004.
    int seeds = 8;
    double meanWork = 0;
    for (int seed = 1; seed <= seeds; seed++) {
      Report report = new Audits(Audits.Manner.BROKEN, 0, 1000).run(new Settings(16, seed));
      assertThat(report.violations()).isEmpty();
      assertThat(report.number("audits")).isPositive();
      meanWork += report.number("work_over_sequential") / seeds;
    }
    assertThat(meanWork).isBetween(1.04, 1.058);
  }

  @Test
  void oneLiftEndsAShunningEverywhereAndTheNextLieStartsAnother() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    Host liar = grid.hosts().getLast();
    OwnerId owner = liar.machine().identity().owner();
    Cast.alone(liar, Lie.ALWAYS_WRONG, 0);
    grid.start();
    for (int round = 0; round < 2; round++) {
      grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 2000, 50), 1);
      assertThat(grid.finish(600_000)).isTrue();
      assertThat(grid.hosts()).allMatch(host -> host.machine().env().trust().isCaught(owner));

      // Until it has dropped its orphaned loans, the liar still offers false answers for checking.
      grid.world().runFor(60_000);
      Host operator = grid.hosts().getFirst();
      List<Conviction> proofs = operator.peer().work().lies().convictions();
      Charter lifted =
          grid.world().cooperative().amend(body -> body.addLifted(proofs.getFirst().id().bytes()));
      operator
          .peer()
          .membership()
          .bulletins()
          .publish(Membership.CHARTER_TOPIC, lifted.toByteString());
      grid.world().runFor(10_000);
      assertThat(grid.hosts()).noneMatch(host -> host.machine().env().trust().isCaught(owner));
    }
  }

  private static long wrongJobsAmongAgreeing(Defences defences) {
    Agreeing agreeing = new Agreeing(0.05, Shape.BINARY, 4, 0, defences);
    return LongStream.rangeClosed(1, 16)
        .filter(seed -> agreeing.run(new Settings(120, seed)).number("wrong") > 0)
        .count();
  }
}
