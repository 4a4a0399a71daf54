package quarry.sim.payloads;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Hash;
import quarry.sim.grid.Grid;
import quarry.wire.Message;
import quarry.wire.TransferMessage;

/** Many peers want the same files at once. All times are simulated. */
class SwarmTest {
  private final Swarm swarm = new Swarm();

  SwarmTest() {
    swarm.peers = 48;
    swarm.campuses = 3;
    swarm.holders = 2;
    swarm.mebibytes = 32;
  }

  @ParameterizedTest(name = "files of {0} KiB, {1} at a time")
  @CsvSource({"256, 0", "256, 32", "32768, 0"})
  void allHaveThemInAboutOneLinesTimeAndLittleCrossesBetweenCampuses(int fileKib, int readAhead) {
    swarm.fileKib = fileKib;
    swarm.readAhead = readAhead;
    Swarm.Result result = swarm.run(swarm.grid());
    assertThat(result.lastS()).isLessThan(1.5 * result.linkS() + 10);
    assertThat(result.wasted()).isLessThan(0.01);
    assertThat(result.crossingsPerCampus()).isLessThan(2);
  }

  @Test
  void peersBehindNatFetchFromThoseThatTheyCanDial() {
    swarm.natPercent = 75;
    Swarm.Result result = swarm.run(swarm.grid());
    assertThat(result.lastS()).isFinite();
    assertThat(result.relayed()).isLessThan(0.05 * swarm.peers);
  }

  @Test
  void theOthersGoOnWhenAThirdDieHalfWay() {
    Grid grid = swarm.grid();
    swarm.halfWay = () -> grid.hosts().subList(1, 17).forEach(host -> host.machine().powerOff());
    Swarm.Result result = swarm.run(grid);
    assertThat(swarm.finished()).isEqualTo(31);
    assertThat(result.medianS()).isLessThan(1.5 * result.linkS() + 10);
  }

  /** Every seventh peer lies so. The liars, too, get their files. */
  @ParameterizedTest
  @ValueSource(strings = {"busy", "lacks", "false", "strangers", "no receipts"})
  void liarsCostLittleTime(String lie) {
    Grid grid = swarm.grid();
    for (int i = swarm.holders; i < swarm.peers; i += 7) {
      grid.hosts()
          .get(i)
          .machine()
          .wrap(env ->
              env.withNetwork((to, message) -> {
                Message.Builder told = message.toBuilder();
                if (message.hasPayloads()) {
                  lie(lie).accept(told.getPayloadsBuilder());
                }
                env.network().send(to, told.build());
              }));
    }
    Swarm.Result result = swarm.run(grid);
    assertThat(result.lastS()).isLessThan(3 * result.linkS() + 10);
  }

  private static Consumer<TransferMessage.Builder> lie(String name) {
    return message -> {
      if (name.equals("no receipts")) {
        message.clearReceipt();
        if (message.hasWant()) {
          message.getWantBuilder().setInsists(true);
        }
      } else if (message.hasAnswer()) {
        TransferMessage.Answer.Builder answer = message.getAnswerBuilder();
        answer.getNewsBuilder().setImports(true);
        switch (name) {
          case "busy" -> answer.clearData().setBusy(true);
          case "lacks" -> answer.clearData();
          case "false" -> answer.setData(ByteString.copyFrom(new byte[answer.getData().size()]));
          default -> answer.clearOthers().addOthers(new Hash(answer.getSerial(), 0, 0, 0).bytes());
        }
      }
    };
  }
}
