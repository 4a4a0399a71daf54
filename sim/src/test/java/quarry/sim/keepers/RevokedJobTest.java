package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.identity.Identity;
import quarry.core.identity.Signer;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Statements;
import quarry.wire.Charter;
import quarry.wire.JobListing;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;
import quarry.wire.Motion;
import quarry.wire.Proposal;

/** No peer runs a job whose signer is revoked, so its keepers end it. */
class RevokedJobTest {
  private final Bench bench = new Bench(1, 10).start();
  private final Chain job = bench.save();
  private final Client bystander = new Laptop(bench).client(bench.stations);

  @ParameterizedTest(name = "only the machine: {0}")
  @ValueSource(booleans = {false, true})
  void itFailsWithTheReason(boolean machine) {
    Identity who = bench.laptop.machine.identity();
    Charter charter =
        bench
            .world
            .cooperative()
            .amend(body -> body.addRevoked(machine ? who.peer().bytes() : who.owner().bytes()));
    bench.stations.forEach(station -> station.machine.env().trust().update(charter));
    bench.world.runFor(10_000);
    assertThat(status().state()).isEqualTo(JobListing.State.FAILED);
    assertThat(status().outcome().getFailure().getKind()).isEqualTo("revoked");
    assertThat(bench.isRunning(job.id())).isFalse();
  }

  @Test
  void aKeeperCannotEndAJobBySayingThatItIsRevoked() {
    List<Station> keepers = bench.keepersOf(job);
    Proposal.Builder lie =
        Proposal.newBuilder()
            .setJobId(job.id().bytes())
            .setMotion(Motion.newBuilder().setRevocation(true));
    Message message =
        Message.newBuilder().setKeepers(KeepersMessage.newBuilder().setProposal(lie)).build();
    for (Station keeper : keepers.subList(1, 8)) {
      keepers.getFirst().machine.env().network().send(keeper.machine.id(), message);
    }
    bench.world.runFor(30_000);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest(name = "revoked: {0}")
  @ValueSource(booleans = {false, true})
  void aRevokedMachineOfItsResearcherCannotCancelAJobThroughAnAccomplice(boolean isRevoked) {
    Signer stolen = bench.world.cooperative().newSigner(bench.laptop.machine.owner());
    if (isRevoked) {
      Charter charter =
          bench
              .world
              .cooperative()
              .amend(body -> body.addRevoked(stolen.identity().peer().bytes()));
      bench.stations.forEach(station -> station.machine.env().trust().update(charter));
    }
    KeepersMessage.Builder ask = KeepersMessage.newBuilder();
    ask.getAskBuilder()
        .setJobId(job.id().bytes())
        .setCancellation(stolen.sign(Statements.cancellation(job.id())));
    Identity accomplice = bench.stations.getFirst().machine.identity();
    bench.keepersOf(job).forEach(keeper -> keeper.keepers.receive(accomplice, ask.build()));
    bench.world.runFor(30_000);
    assertThat(status().hasEnded()).isEqualTo(!isRevoked);
    assertThat(bench.isRunning(job.id())).isEqualTo(isRevoked);

    JobStatus own = Bench.got(bench.await(done -> bench.client().cancel(job.id(), done), 10_000));
    assertThat(own.chain().state()).isEqualTo(JobListing.State.CANCELLED);
  }

  private Chain status() {
    return Bench.<JobStatus>got(bench.await(done -> bystander.status(job.id(), done), 10_000))
        .chain();
  }
}
