package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.facts.Draws;
import quarry.core.job.Job;
import quarry.core.members.Member;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Draw;
import quarry.wire.Fact;

/** Draws by notaries, on a small grid whose charter asks for them. Host 0 holds every root. */
class NotariesTest {
  private static final int PEERS = 40;
  private static final JobSpec TREE = JobSpec.of(Shape.BINARY, 200, 100);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPlotThatSignsWhatItLikesWinsOnlyWithoutDraws(int collusion) {
    for (int people : List.of(PEERS / 2, 2 * PEERS)) {
      Grid grid = grid(people);
      Cast.bloc(
          grid.hosts().subList(0, collusion + 1), Set.of(Lie.FORGED_DRAWS, Lie.FALSE_KEEPER), 0);
      Order order = finish(grid.start().newResearcher(0).submit(TREE, collusion), grid);

      assertThat(isRight(order)).isEqualTo(people < PEERS);
    }
  }

  @Test
  void aHostThatWalksAwayFromItsDrawsIsConvicted() {
    Grid grid = grid(PEERS / 2);
    Host liar = grid.hosts().getFirst();
    Cast.alone(liar, Lie.ABANDONED_DRAWS, 0);
    Order order = finish(grid.start().newResearcher(0).submit(TREE, 1), grid);
    grid.world().runFor(50_000);

    assertThat(isRight(order)).isTrue();
    assertThat(grid.hosts().getLast().peer().work().lies().convictions())
        .extracting(conviction -> conviction.liar().peer())
        .containsExactly(liar.machine().id());
  }

  @Test
  void notariesThatStaySilentOrRestartCostOnlyTime() {
    Grid grid = grid(PEERS / 2).start();
    Order first = finish(grid.newResearcher(0).submit(TREE, 1), grid);
    Host holder = grid.hosts().getFirst();
    List<Member> notaries =
        draws(holder).notaries(first.chain().job(), holder.machine().identity());
    grid.world()
        .network()
        .filter((from, _, message) ->
            !(message.getWork().hasCheck() && notaries.subList(0, 3).contains(from.member())));
    Host restarted =
        grid.hosts().stream()
            .filter(host -> host.machine().member().equals(notaries.getLast()))
            .findFirst()
            .orElseThrow();
    restarted.machine().crash();
    restarted.start();

    Order second = finish(grid.newResearcher(0).submit(TREE.withSalt(1), 1), grid);
    assertThat(isRight(second)).isTrue();
    assertThat(second.tookMs()).isLessThan(first.tookMs() + 20_000);
  }

  @Test
  void aDrawServesOnlyItsOwnClaimAndOutlastsTheGridsGrowth() {
    Grid grid = grid(PEERS / 2).start();
    List<Fact> facts = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          Fact fact = message.getWork().getLoan().getResult().getCertified();
          return !fact.hasDraw() || facts.add(fact);
        });
    Job job = finish(grid.newResearcher(0).submit(TREE, 1), grid).chain().job();
    for (int i = 0; i < 2 * PEERS; i++) {
      grid.addHost(0).start();
    }
    grid.world().runFor(10_000);
    Draws judge = draws(grid.hosts().getLast());

    assertThat(grid.hosts().getLast().peer().membership().members().size()).isEqualTo(3 * PEERS);
    assertThat(facts).hasSizeGreaterThan(20).allMatch(fact -> judge.isFair(job, fact));
    Fact fact = facts.getFirst();
    Draw.Builder twice = fact.getDraw().toBuilder().setShares(1, fact.getDraw().getShares(0));
    Draw.Builder steered = fact.getDraw().toBuilder();
    steered.getSharesBuilder(0).setSecret(job.id().bytes());
    assertThat(
            List.of(
                fact.toBuilder().clearDraw(),
                fact.toBuilder().setDraw(twice),
                fact.toBuilder().setDraw(steered),
                fact.toBuilder().setDraw(facts.getLast().getDraw()),
                fact.toBuilder().setOutcome(facts.getLast().getOutcome()),
                fact.toBuilder()
                    .setVotes(1, fact.getVotes(1).toBuilder().setBasis(job.id().bytes()))))
        .noneMatch(forged -> judge.isFair(job, forged.build()));
  }

  @Test
  void aResumedJobTakesItsAncestorsFacts() {
    Grid grid = grid(PEERS / 2).start();
    Researcher researcher = grid.newResearcher(0);
    Order first = researcher.submit(JobSpec.of(Shape.BINARY, 1200, 500), 1);
    grid.world().runFor(25_000);
    first.cancel();
    grid.finish(60_000);
    grid.world().runFor(15_000);

    Order resumed = finish(researcher.resume(first, 1, true), grid);
    assertThat(isRight(resumed)).isTrue();
    assertThat(resumed.books().totals().firstUs()).isLessThan(first.answer().cpuUs() * 6 / 10);
  }

  private static Grid grid(int peopleForDraws) {
    Grid grid = Grid.fast(1, Fleet.uniform(PEERS), index -> index == 0);
    grid.world().cooperative().amend(charter -> charter.setPeopleForDraws(peopleForDraws));
    return grid;
  }

  private static Draws draws(Host host) {
    return new Draws(host.machine().env(), host.peer().membership().members());
  }

  private static Order finish(Order order, Grid grid) {
    assertThat(grid.finish(600_000)).isTrue();
    return order;
  }

  private static boolean isRight(Order order) {
    return order.answer().outcome().equals(order.chain().outcome());
  }
}
