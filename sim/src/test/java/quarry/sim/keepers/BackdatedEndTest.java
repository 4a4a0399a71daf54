package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.SimNetwork;
import quarry.wire.ClientRequest;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;

/** Nobody signs the date of an end, and the retention counts from it. */
class BackdatedEndTest {
  private static final long HOUR_MS = 3_600_000;

  private final Bench bench = new Bench(1, 20);

  @Test
  void theFirstKeeperToSeeAnEndCannotMakeItExpire() {
    Chain job = outliveTheFirstKeepers(bench.start().save());
    endBackdated(job);
    bench.world.runFor(2 * HOUR_MS);
    bench.assertAnswer(job.id());
  }

  @Test
  void norIfTheJobRanForLongerThanTheRetention() {
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(3 * HOUR_MS));
    Chain job = outliveTheFirstKeepers(bench.start().save());
    bench.world.runFor(3 * HOUR_MS);
    endBackdated(job);
    bench.world.runFor(2 * HOUR_MS);
    bench.assertAnswer(job.id());
  }

  private void endBackdated(Chain job) {
    Station liar = bench.keepersOf(job).getFirst();
    SimNetwork.Undo delay =
        bench
            .world
            .network()
            .filter(
                (_, to, message) -> to.equals(liar.machine) || !tellsOfEnd(message.getKeepers()));
    bench.finish(job.id());
    bench.world.runFor(400);
    JobStatus status =
        Bench.got(
            bench.await(done -> bench.laptop.client(List.of(liar)).status(job.id(), done), 10_000));
    assertThat(status.chain().hasEnded()).isTrue();

    JobRecord.Builder backdated = status.chain().record().toBuilder();
    backdated.getEndBuilder().getMotionBuilder().getAccountBuilder().setEndedMs(1);
    ClientRequest request = ClientRequest.newBuilder().setHandBack(backdated).build();
    liar.machine.powerOff();
    bench.up().forEach(it -> it.keepers.serve(liar.signer().identity(), request, _ -> {}));
    delay.undo();
  }

  /** Those keep a record for as long as their tokens hold, whatever its date. */
  private Chain outliveTheFirstKeepers(Chain job) {
    for (Station first : bench.keepersOf(job)) {
      first.machine.powerOff();
      bench.world.runFor(30_000);
    }
    return bench.seated(job.id());
  }

  private static boolean tellsOfEnd(KeepersMessage message) {
    return message.getStand().hasCommit() || message.hasCopy() || message.hasInventory();
  }
}
