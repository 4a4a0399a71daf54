package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.blobs.Chunks;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Cooperative;
import quarry.wire.Charter;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;
import quarry.wire.Motion;
import quarry.wire.Proposal;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Submission;
import quarry.wire.WorkMessage;

/** A grid in the middle of an upgrade: all have the old runtime, and some the new one too. */
class RuntimesTest {
  private static final String OLD = "java-25.5";
  private static final String NEW = "java-25.6";
  private static final int PEERS = 20;

  private final Grid grid = new Grid(1, Fleet.uniform(PEERS));
  private final Set<Host> upgraded = new HashSet<>();
  private final List<JobRecord> tickets = new ArrayList<>();

  private void start(int upgradedPeers) {
    upgraded.addAll(grid.hosts().subList(0, upgradedPeers));
    grid.forEveryHost(this::equip);
    grid.start();
  }

  private void equip(Host host) {
    host.machine()
        .wrap(env ->
            env.withWorkers(
                having(env.workers(), upgraded.contains(host) ? List.of(NEW, OLD) : List.of(OLD))));
  }

  private static Workers having(Workers workers, List<String> names) {
    return new ForwardingWorkers(workers) {
      @Override
      public List<String> runtimes() {
        return names;
      }

      @Override
      public boolean canRun(Job job) {
        return names.contains(job.runtime());
      }

      @Override
      public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
        assertThat(names).contains(job.runtime());
        return workers.run(job, order, done);
      }
    };
  }

  @ParameterizedTest(name = "f = {0}")
  @ValueSource(ints = {0, 1, 2})
  void noLoanOrCheckGoesToAPeerWithoutTheRuntime(int collusion) {
    start(12);
    Set<Host> asked = new HashSet<>();
    grid.world()
        .network()
        .filter((_, to, message) -> {
          WorkMessage work = message.getWork();
          if (work.hasCheck() || work.getLoan().hasLend()) {
            asked.add(grid.hostOf(to));
          }
          return true;
        });
    Order order =
        grid.newResearcher(0).using(NEW).submit(JobSpec.of(Shape.BINARY, 512, 200), collusion);
    assertThat(grid.finish(300_000)).isTrue();
    assertThat(order.chain().outcome()).isEqualTo(order.answer().outcome());
    assertThat(asked).isEqualTo(upgraded);
  }

  @Test
  void jobsOfBothRuntimesShareTheGrid() {
    start(12);
    JobSpec spec = JobSpec.of(Shape.BINARY, 512, 200);
    List<Order> orders =
        List.of(
            grid.newResearcher(0).using(NEW).submit(spec, 1),
            grid.newResearcher(0).using(OLD).submit(spec, 1));
    assertThat(grid.finish(300_000)).isTrue();
    assertThat(orders).allMatch(it -> it.answer().outcome().equals(it.chain().outcome()));
    assertThat(grid.hosts()).allMatch(host -> host.machine().startedSteps() > 0);
  }

  @Test
  void aSubmissionIsBusyUntilHalfTheMembersHaveItsRuntime() {
    start(9);
    assertThat(submit(NEW))
        .isInstanceOfSatisfying(
            Submitted.Busy.class,
            busy -> assertThat(busy.reason()).contains("only 9 of 20 members", NEW, "takes 10"));
    Host next = grid.hosts().getLast();
    upgraded.add(next);
    restart(next);
    assertThat(submit(NEW)).isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void manyMachinesNeitherAdmitARuntimeNorWinItsDraws() {
    Cooperative.Owner liar = grid.world().cooperative().newOwner(0);
    for (int machine = 0; machine < 30; machine++) {
      Host host = grid.addHost(0, liar);
      if (machine % 3 == 0) {
        upgraded.add(host);
      }
    }
    start(3);
    assertThat(submit(NEW)).isInstanceOf(Submitted.Busy.class);
    OwnerId liars = grid.hosts().getLast().machine().identity().owner();
    Members members = grid.hosts().get(PEERS - 1).peer().membership().members();
    int won = 0;
    for (int draw = 0; draw < 1000; draw++) {
      won += members.sampleWith(NEW, 1, _ -> true).getFirst().owner().equals(liars) ? 1 : 0;
    }
    assertThat(won).as("draws of 1,000 won by one of four members").isLessThan(250);
  }

  @Test
  void aJobWhoseRuntimeHasGoneSaysSoAndGoesOnWhenItIsBack() {
    start(10);
    Order order = grid.newResearcher(0).using(NEW).submit(JobSpec.of(Shape.BINARY, 4096, 1000), 1);
    grid.world().runFor(5_000);
    List<Host> dropped = grid.hosts().subList(1, 10);
    dropped.forEach(upgraded::remove);
    dropped.forEach(this::restart);
    grid.world().runFor(120_000);
    assertThat(status(order.id()).progress().getWaitReason())
        .contains("it needs 2 members with its runtime, java-25.6, and its keeper finds 1");
    upgraded.addAll(dropped);
    dropped.forEach(this::restart);
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(order.chain().outcome()).isEqualTo(order.answer().outcome());
  }

  @Test
  void theCharterEndsARetiredRuntimesJobsAndNoOthers() {
    start(PEERS);
    submit(OLD);
    submit(NEW);
    Charter charter = grid.world().cooperative().amend(body -> body.addRetiredRuntimes(OLD));
    grid.hosts().getFirst().machine().env().trust().update(charter);
    grid.world().runFor(15_000);
    assertThat(status(idOf(0)).chain().outcome().getFailure().getMessage())
        .contains("no longer has its runtime, java-25.5");
    assertThat(status(idOf(1)).chain().state()).isEqualTo(JobListing.State.RUNNING);
    assertThat(submit(OLD))
        .isInstanceOfSatisfying(
            Submitted.Refused.class, it -> assertThat(it.reason()).contains("retired", OLD));
  }

  @Test
  void aJobOfTheRuntimeBeforeSignedNotesIsRefused() {
    start(PEERS);
    assertThat(submit("java-25.4"))
        .isInstanceOfSatisfying(
            Submitted.Refused.class, it -> assertThat(it.reason()).contains("retired"));
  }

  @Test
  void aKeeperCannotEndAJobBySayingThatItsRuntimeIsRetired() {
    start(PEERS);
    submit(OLD);
    Proposal.Builder lie =
        Proposal.newBuilder()
            .setJobId(idOf(0).bytes())
            .setMotion(Motion.newBuilder().setRetirement(true));
    Message message =
        Message.newBuilder().setKeepers(KeepersMessage.newBuilder().setProposal(lie)).build();
    List<Host> keepers = grid.hosts().stream().filter(it -> !it.peer().seats().isEmpty()).toList();
    keepers.stream()
        .skip(1)
        .forEach(
            it -> keepers.getFirst().machine().env().network().send(it.machine().id(), message));
    grid.world().runFor(30_000);
    assertThat(status(idOf(0)).chain().state()).isEqualTo(JobListing.State.RUNNING);
  }

  private void restart(Host host) {
    host.machine().crash();
    host.start();
    grid.world().runFor(5_000);
  }

  private Hash idOf(int ticket) {
    return Job.idOf(tickets.get(ticket).getSubmission().getBody());
  }

  /** A job of over an hour. */
  private Submitted submit(String runtime) {
    ByteString code = ByteString.copyFromUtf8(runtime.repeat(100));
    Submission.Body draft =
        Submission.Body.newBuilder()
            .setRuntime(runtime)
            .setCode(Chunks.split("job.jar", code).blob())
            .setRoot(JobSpec.of(Shape.BINARY, 65_536, 10_000).root())
            .setCollusion(1)
            .build();
    return await(done -> client().submit(draft, _ -> code, tickets::add, done));
  }

  private JobStatus status(Hash id) {
    Answer<JobStatus> answer = await(done -> client().status(id, done));
    return ((Answer.Got<JobStatus>) answer).value();
  }

  private Client client() {
    return grid.newResearcher(0).client(List.of());
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    List<T> replies = new ArrayList<>();
    call.accept(replies::add);
    assertThat(grid.world().runUntil(() -> !replies.isEmpty(), 15_000)).isTrue();
    return replies.getFirst();
  }
}
