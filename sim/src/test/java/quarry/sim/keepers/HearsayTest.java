package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.wire.ClientReply;
import quarry.wire.JobListing;
import quarry.wire.JobListing.State;
import quarry.wire.KeepersMessage;

/** What a client makes of words that no signature backs: states in lists, "running", and dates. */
class HearsayTest {
  private final Bench bench = new Bench(1, 12).start();

  @Test
  void aMemberPostsAFalseEndToEveryHolderOfAList() {
    Chain job = bench.save();
    var lie = JobListing.newBuilder().setCard(job.record().getCard()).setState(State.FAILED);
    for (Station holder : bench.stations) {
      holder.keepers.receive(
          bench.stations.getFirst().machine.identity(),
          KeepersMessage.newBuilder().setListing(lie).build());
    }
    bench.world.runFor(1_000);
    assertListed(State.RUNNING, false);
    end(job);
    assertListed(State.DONE, false);
  }

  @Test
  void anEndWhoseRecordDoesNotComeIsMarkedUntilTheProfileHasSeenIt() {
    end(bench.save());
    bench.laptop.memory = new MapMemory();
    withholdRecords(true);
    assertListed(State.DONE, true);
    withholdRecords(false);
    assertListed(State.DONE, false);
    withholdRecords(true);
    assertListed(State.DONE, false);
  }

  @Test
  void theFirstGatewayCannotHideAnEndFromStatus() {
    Chain job = bench.save();
    end(job);
    Station liar = bench.stations.getFirst();
    var running = ClientReply.Found.newBuilder().setRecord(job.record());
    liar.gatewayLie = (_, _) -> ClientReply.newBuilder().setFound(running).build();
    assertThat(bench.status(job.id(), liar).chain().state()).isEqualTo(State.DONE);
  }

  @ParameterizedTest(name = "clocks that are off by {0} and {1} s")
  @CsvSource({"14, 0", "0, -14", "14, -14", "1, 0", "10, 3600", "0, -3600", "20, -20"})
  void aNameMeansTheLaterJobOfTwoProfiles(long firstS, long secondS) {
    bench.laptop.machine.shiftWallClock(firstS * 1_000);
    bench.save(bench.draft().setName("run"));
    bench.laptop.machine.shiftWallClock((secondS - firstS) * 1_000);
    Hash newer = bench.save(bench.draft().setName("run")).id();
    Hash meant = Bench.got(bench.await(done -> bench.client().resolve("run", done), 10_000));
    assertThat(meant).isEqualTo(newer);
  }

  @Test
  void onlyANamedJobIsPutOffWhileItsListCannotBeRead() {
    bench.world.network().filter((_, _, message) -> !message.getKeepers().hasListAsk());
    Bench.Attempt named = bench.submit(bench.client(), bench.draft());
    assertThat(named.reply).isInstanceOf(Submitted.Busy.class);
    assertThat(named.ticket).isNull();
    bench.save(bench.draft().clearName());
  }

  private void end(Chain job) {
    bench.finish(job.id());
    bench.world.runFor(20_000);
  }

  private void withholdRecords(boolean withholds) {
    bench.stations.forEach(
        it -> it.gatewayLie = (request, reply) -> withholds && request.hasFind() ? null : reply);
  }

  private void assertListed(State state, boolean isUnverified) {
    List<JobListing> jobs = Bench.got(bench.await(bench.client()::list, 10_000));
    assertThat(jobs)
        .extracting(JobListing::getState, JobListing::getUnverified)
        .containsExactly(tuple(state, isUnverified));
  }
}
