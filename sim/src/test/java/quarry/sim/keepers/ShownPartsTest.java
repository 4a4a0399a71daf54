package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.Client;
import quarry.core.client.FinishedParts;
import quarry.core.client.JobStatus;
import quarry.model.Rope;
import quarry.model.TopJoins;
import quarry.model.Values;
import quarry.wire.ClientReply;
import quarry.wire.Fact;
import quarry.wire.Glance;
import quarry.wire.Outcome;

/** Honest gateways hold back a certified part while it is disputed. */
class ShownPartsTest {
  /** In the client's order, each gateway Shows the part, Holds it back, or is Dead. */
  @ParameterizedTest
  @CsvSource({"SHHH, 0", "SDHH, 0", "DSHH, 0", "SH, 0", "SSSS, 1", "SHSS, 1", "SDDD, 1", "S, 1"})
  void aPartNeedsTwoGatewaysIfTwoAnswer(String gateways, int shown) {
    assertShown(8, 1, gateways, shown);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "8, 0"})
  void withNoWitnessItCountsOnlyIfItsSignerHasEverySeat(int peers, int shown) {
    assertShown(peers, 0, "S", shown);
  }

  private static void assertShown(int peers, int collusion, String gateways, int shown) {
    Bench bench = new Bench(1, peers).start();
    JobStatus status = bench.status(bench.save(bench.draft().setCollusion(collusion)).id());
    Rope list = TopJoins.marked(Rope.of(Values.list(List.of(Bench.ANSWER))));
    Fact fact =
        Station.certify(
            status.chain().job(),
            Outcome.newBuilder().setValue(list.wire()).build(),
            bench.stations.stream().limit(collusion + 1).map(Station::signer).toList());
    for (int i = 0; i < gateways.length(); i++) {
      char kind = gateways.charAt(i);
      var seen = Glance.Seen.newBuilder().addAllFacts(kind == 'S' ? List.of(fact) : List.of());
      bench.stations.get(i).gatewayLie =
          (_, _) -> kind == 'D' ? null : ClientReply.newBuilder().setSeen(seen).build();
    }
    Client client = bench.laptop.client(bench.stations.subList(0, gateways.length()));
    FinishedParts parts =
        Bench.got(bench.await(done -> client.finishedParts(status, 0, 1, done), 10_000));
    assertThat(parts.between(0, 1)).hasSize(shown);
  }
}
