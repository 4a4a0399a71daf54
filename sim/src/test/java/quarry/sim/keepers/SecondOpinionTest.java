package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Client;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.world.Machine;
import quarry.wire.ClientReply;
import quarry.wire.JobListing;

/** One gateway's list may lack a job, so a client hears another if any is in reach. */
class SecondOpinionTest {
  private final Bench bench = new Bench(1, 12).start();
  private final Chain older = bench.save(bench.draft().setName("run"));
  private final Chain newer = bench.save(bench.draft().setName("run"));
  private final Station liar = bench.stations.get(0);
  private final Station silent = bench.stations.get(1);
  private final Station honest = bench.stations.get(2);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 48})
  void silentGatewaysDoNotLeaveTheListToALiar(int between) {
    hideTheNewerJob();
    assertThat(list(client(between, honest), 10_000)).hasSize(2);
    Hash meant =
        Bench.got(bench.await(done -> client(between, honest).resolve("run", done), 10_000));
    assertThat(meant).isEqualTo(newer.id()).isNotEqualTo(older.id());
  }

  @Test
  void norDoesOneThatIsALittleLate() {
    hideTheNewerJob();
    honest.machine.pause(Machine.SleepClock.LEAPS);
    bench.world.after(1_600, honest.machine::resume);
    assertThat(list(client(0, honest), 10_000)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 48})
  void theOnlyGatewayInReachIsBelievedAndTheOthersAreNotAwaitedAgain(int others) {
    Client client = client(others - 1, silent);
    assertThat(list(client, 6_000)).hasSize(2);
    assertThat(list(client, 2_000)).hasSize(2);
  }

  @Test
  void oneThatRefusesIsNotAwaited() {
    honest.gatewayLie = (_, _) -> ClientReply.newBuilder().setRefused("no").build();
    assertThat(list(client(0, honest), 2_000)).hasSize(2);
  }

  private void hideTheNewerJob() {
    liar.gatewayLie =
        (_, reply) -> {
          if (!reply.hasJobs()) {
            return reply;
          }
          var lines = ClientReply.Jobs.newBuilder();
          reply.getJobs().getListingsList().stream()
              .filter(line -> !line.getCard().getBody().getJobId().equals(newer.id().bytes()))
              .forEach(lines::addListings);
          return ClientReply.newBuilder().setJobs(lines).build();
        };
  }

  private Client client(int between, Station last) {
    silent.gatewayLie = (_, _) -> null;
    List<Station> known = new ArrayList<>(Collections.nCopies(between, silent));
    known.addFirst(liar);
    known.addLast(last);
    return bench.laptop.client(known);
  }

  private List<JobListing> list(Client client, long limitMs) {
    return Bench.got(bench.await(client::list, limitMs));
  }
}
