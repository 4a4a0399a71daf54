package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.facts.Facts;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.Vertex;

/**
 * A cheat can hint at any graph, and at f = 0 certify it. Each vertex of this one lists the one
 * before it twice.
 */
class DoublingGraphTest {
  private static final int DOUBLINGS = 30;

  private final Grid grid = new Grid(1, Fleet.uniform(8));
  private final Host liar = grid.hosts().getLast();
  private int lies;

  @Test
  void aCheckerGivesNoVoteOnIt() {
    liar.markDishonest();
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 16, 20), 0);
    assertThat(grid.finish(60_000)).isTrue();
    List<CheckMessage.Verdict.Entry> answers = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          answers.addAll(message.getWork().getCheck().getVerdict().getEntriesList());
          return true;
        });
    Env env = liar.machine().env();
    var check = CheckMessage.newBuilder().setRequest(request(order.chain().job(), env));
    WorkMessages.send(env, grid.hosts().getFirst().machine().id(), check);
    grid.world().runFor(5_000);

    assertThat(answers).singleElement().matches(entry -> !entry.hasVote());
  }

  @Test
  void aLenderRunsTheStepItself() {
    liar.markDishonest();
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1024, 200), 0);
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (to.equals(liar.machine()) && order.isSaved() && !from.equals(to)) {
            answer(order.chain().job(), grid.hostOf(from), message);
          }
          return true;
        });

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(lies).isPositive();
    assertThat(grid.report("doublings").violations()).isEmpty();
  }

  @Test
  void aSuccessorDoesNotOpenItAsAHint() {
    liar.markDishonest();
    liar.machine()
        .wrap(env -> env.withNetwork((to, truth) -> env.network().send(to, keep(env, to, truth))));
    grid.start();
    for (int job = 0; job < 12 && lies == 0; job++) {
      grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4096, 20).withSalt(job), 1);
      assertThat(grid.finish(600_000)).isTrue();
    }

    assertThat(lies).isPositive();
    assertThat(grid.report("doublings").violations()).isEmpty();
  }

  /** Asked to hand a task over, the liar says that it keeps the parts, and then hints at them. */
  private Message keep(Env env, PeerId to, Message truth) {
    if (to.equals(env.self().peer())) {
      return truth;
    } else if (truth.getWork().getHome().getFound().getFromHolder()
        && truth.getWork().getHome().getFound().getLedgersCount() > 0) {
      Message.Builder lie = truth.toBuilder();
      var ledger = lie.getWorkBuilder().getHomeBuilder().getFoundBuilder().getLedgersBuilder(0);
      ledger.getEntriesBuilderList().stream()
          .filter(entry -> entry.hasHolder())
          .forEach(entry -> entry.setHolder(env.self().peer().bytes()));
      return lie.build();
    }
    for (LoanMessage.Report.Entry entry : truth.getWork().getLoan().getReport().getEntriesList()) {
      if (entry.getStage() == LoanMessage.Stage.NOT_HELD) {
        lies++;
        var result = LoanMessage.Result.newBuilder().setTicket(entry.getTicket());
        result.getHintBuilder().setGraph(doublings());
        WorkMessages.send(env, to, LoanMessage.newBuilder().setResult(result));
      }
    }
    return truth;
  }

  /** The lender's own vote stands for that of a witness, who signs whatever hash it is shown. */
  private void answer(Job job, Host lender, Message message) {
    LoanMessage loan = message.getWork().getLoan();
    if (loan.hasLend()) {
      lies++;
      Env env = liar.machine().env();
      Fact.Builder fact = doublings(job.taskId(loan.getLend().getTask()));
      sign(fact, job.id(), env);
      sign(fact, Facts.SEEN, lender.machine().env());
      var result = LoanMessage.Result.newBuilder().setTicket(loan.getLend().getTicket());
      var lie = LoanMessage.newBuilder().setResult(result.setCertified(fact));
      grid.world().after(10, () -> WorkMessages.send(env, lender.machine().id(), lie));
    }
  }

  private static CheckMessage.Request.Builder request(Job job, Env liar) {
    Fact.Builder fact = doublings(job.rootId());
    sign(fact, job.id(), liar);
    CheckItem item =
        CheckItem.newBuilder()
            .setTask(job.body().getRoot())
            .addFacts(fact)
            .setDatedMs(job.body().getCreatedMs())
            .build();
    var claim = new Facts.Claim(job.rootId(), Facts.hash(Facts.basis(job, item)), job.id());
    var request = CheckMessage.Request.newBuilder().setSubmission(job.submission());
    request
        .addEntriesBuilder()
        .setItem(item)
        .setMask(claim.mask().bytes())
        .setVote(Facts.sign(List.of(claim), liar.signer()).getFirst());
    return request;
  }

  private static void sign(Fact.Builder fact, Hash basis, Env voter) {
    Facts.Claim claim = Facts.Claim.of(fact.build(), basis, voter.self().peer());
    fact.addAllVotes(Facts.sign(List.of(claim), voter.signer()));
  }

  private static Fact.Builder doublings(Hash taskId) {
    return Fact.newBuilder().setTaskId(taskId.bytes()).setGraph(doublings());
  }

  private static Graph.Builder doublings() {
    // It names a payload of one byte, which nobody reads.
    byte[] value = ByteBuffer.allocate(38).put((byte) 0xFF).put((byte) 1).putInt(1).array();
    Graph.Builder graph = Graph.newBuilder();
    graph.addVerticesBuilder().getOutcomeBuilder().setValue(ByteString.copyFrom(value));
    for (int v = 0; v < DOUBLINGS; v++) {
      graph.addVerticesBuilder().setKind(Vertex.Kind.ALL).addInputs(v).addInputs(v);
    }
    return graph;
  }
}
