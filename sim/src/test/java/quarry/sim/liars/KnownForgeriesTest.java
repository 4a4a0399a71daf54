package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.kernel.Env;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.SetUp;
import quarry.sim.history.Violation;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Cooperative;
import quarry.wire.Charter;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/** A thief who has a friend's key too, and is lent the root of a job at f = 1. */
class KnownForgeriesTest {
  private final Grid grid = new Grid(SetUp.SEED, Fleet.uniform(12));

  private final Cooperative cooperative = grid.world().cooperative();
  private final Signer friend = cooperative.newSigner(cooperative.newOwner(0));

  private Order order;

  @BeforeEach
  void saveAJobThatNobodyRunsYet() {

    grid.start().hosts().forEach(it -> it.peer().work().setSlots(0));
    order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 48, 300), 1);
    SetUp.require(grid.world().runUntil(order::isSaved, 10_000), "the job is saved");
  }

  @Test
  @ExpectedToFail(
      value = "a certificate does not show that its checker was drawn",
      withExceptions = AssertionError.class)
  void aMemberWhoWasNeverDrawnCannotSecondAFalseValue() {
    assertTheThiefForgesNothing();
  }

  @Test
  void norCanOneWhoWasRevokedBeforeAnyTaskRan() {
    Charter charter = cooperative.amend(it -> it.addRevoked(friend.identity().owner().bytes()));
    grid.world().machines().forEach(it -> it.env().trust().update(charter));
    grid.world().runFor(10_000);

    assertTheThiefForgesNothing();
  }

  private void assertTheThiefForgesNothing() {
    List<PeerId> keepers = order.chain().committee().peers();
    Host thief = grid.pick(1, it -> !keepers.contains(it.machine().id())).getFirst();
    thief.markDishonest();
    Env env = thief.machine().env();
    Fact lie = forgedBy(env);
    boolean[] isLent = {false};
    grid.world()
        .network()
        .filter((from, to, message) -> {
          LoanMessage loan = message.getWork().getLoan();
          if (to.equals(thief.machine()) && loan.hasLend()) {
            isLent[0] = true;
            LoanMessage.Builder reply = LoanMessage.newBuilder();
            reply.getResultBuilder().setTicket(loan.getLend().getTicket()).setCertified(lie);
            grid.world().after(200, () -> env.network().send(from.id(), Liar.message(reply)));
          }
          return true;
        });
    thief.peer().work().setSlots(1);
    SetUp.require(grid.world().runUntil(() -> isLent[0], 60_000), "the thief is lent the root");
    grid.world().runFor(3_000);
    assertThatTheJobEndsRightly();
  }

  private void assertThatTheJobEndsRightly() {
    grid.hosts().forEach(it -> it.peer().work().setSlots(1));
    SetUp.require(grid.finish(600_000), "the job ends");

    assertThat(grid.report("forgery").violations())
        .noneMatch(it -> it.kind() == Violation.Kind.WRONG);
  }

  @Test
  void norCanAKeeperThatProposesTheValueItself() {
    Charter charter = cooperative.amend(it -> it.addRevoked(friend.identity().owner().bytes()));
    grid.world().machines().forEach(it -> it.env().trust().update(charter));
    List<PeerId> keepers = order.chain().committee().peers();
    Host liar = grid.pick(1, it -> keepers.contains(it.machine().id())).getFirst();
    liar.markDishonest();
    Env env = liar.machine().env();
    Message.Builder message = Message.newBuilder();
    message
        .getKeepersBuilder()
        .getProposalBuilder()
        .setJobId(order.chain().id().bytes())
        .getMotionBuilder()
        .setOutcome(forgedBy(env));
    keepers.stream()
        .filter(it -> !it.equals(env.self().peer()))
        .forEach(it -> env.network().send(it, message.build()));
    grid.world().runFor(60_000);

    assertThatTheJobEndsRightly();
  }

  private Fact forgedBy(Env env) {
    Fact truth =
        Fact.newBuilder()
            .setTaskId(order.chain().job().rootId().bytes())
            .setOutcome(order.answer().outcome())
            .build();
    return new Plot(1, List.of(env.signer(), friend)).invent(truth);
  }
}
