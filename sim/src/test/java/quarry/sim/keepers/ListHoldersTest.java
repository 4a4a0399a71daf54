package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.ClientReply;
import quarry.wire.JobListing;

/** The holders of a list that answer need not be those that took its newest line. */
class ListHoldersTest {
  private final Bench bench = new Bench(1, 14).start();

  @Test
  void aNameMeansItsNewestJobThoughTwoHoldersWakeAsTheOthersFallAsleep() {
    takeTurns(20_000);
  }

  @Test
  void alsoIfTheySleptOnlyWhileItWasSaved() {
    takeTurns(0);
  }

  @Test
  void holdersWhoseDisksHangListTheLineThatTheyCouldNotWrite() {
    save(bench.stations.getFirst());
    bench.world.runFor(10_000);
    List<Machine> holders = holders();
    holders.forEach(it -> it.disk().setHung(true));
    Station gateway = besides(holders);
    Chain newest = save(gateway);
    bench.world.runFor(2_000);

    assertThat(bench.status(newest.id(), gateway).chain().id()).isEqualTo(newest.id());
    assertThat(meant(gateway)).isEqualTo(newest.id());
  }

  @Test
  void aLyingGatewayCannotListARunningJobAsFailed() {
    Station liar = bench.stations.getFirst();
    save(liar);
    liar.gatewayLie =
        (_, reply) -> {
          ClientReply.Builder told = reply.toBuilder();
          if (reply.hasJobs()) {
            told.getJobsBuilder()
                .getListingsBuilderList()
                .forEach(it -> it.setState(JobListing.State.FAILED));
          }
          return told.build();
        };
    List<JobListing> jobs =
        Bench.got(bench.await(bench.laptop.client(bench.stations)::list, 10_000));
    assertThat(jobs).extracting(JobListing::getState).containsExactly(JobListing.State.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherOfTwoMembersListsEveryJob(int lost) {
    Bench pair = new Bench(1, 2).start();
    List<Hash> saved = List.of(pair.save().id(), pair.save().id(), pair.save().id());
    pair.world.runFor(1_000);
    pair.stations.get(lost).machine.crash();
    pair.world.runFor(15_000);

    assertThat(Bench.got(pair.await(pair.laptop.client(pair.up())::list, 10_000)))
        .extracting(it -> Hash.from(it.getCard().getBody().getJobId()))
        .containsExactlyInAnyOrderElementsOf(saved);
  }

  private void takeTurns(long asleepMs) {
    save(bench.stations.getFirst());
    List<Machine> holders = holders();
    assertThat(holders).hasSize(4);
    Station gateway = besides(holders);
    List<Machine> early = holders.subList(0, 2);
    // The repair of their lists is slower than the question.
    bench
        .world
        .network()
        .filter((_, to, it) -> !early.contains(to) || !it.getKeepers().hasListing());
    early.forEach(it -> it.pause(Machine.SleepClock.LEAPS));
    bench.world.runFor(asleepMs);
    Chain newest = save(gateway);
    bench.world.runFor(asleepMs / 4);

    early.forEach(Machine::resume);
    bench.world.runFor(5_000);
    holders.subList(2, 4).forEach(it -> it.pause(Machine.SleepClock.LEAPS));

    assertThat(meant(gateway)).isEqualTo(newest.id());
  }

  private Station besides(List<Machine> holders) {
    return bench.stations.stream()
        .filter(it -> !holders.contains(it.machine))
        .findFirst()
        .orElseThrow();
  }

  private List<Machine> holders() {
    List<Machine> asked = new ArrayList<>();
    SimNetwork.Undo watching =
        bench
            .world
            .network()
            .filter((_, to, it) -> {
              if (it.getKeepers().hasListAsk() && !asked.contains(to)) {
                asked.add(to);
              }
              return true;
            });
    // A gateway's question to itself crosses no network.
    bench.stations.subList(0, 2).forEach(this::meant);
    watching.undo();
    return asked;
  }

  private Chain save(Station gateway) {
    Bench.Attempt attempt =
        bench.submit(bench.laptop.client(List.of(gateway)), bench.draft().setName("run"));
    return bench.ticketOf(attempt);
  }

  private Hash meant(Station gateway) {
    return Bench.got(
        bench.await(done -> bench.laptop.client(List.of(gateway)).resolve("run", done), 10_000));
  }
}
