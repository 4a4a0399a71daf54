package quarry.sim.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.grid.Grid;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork.Weather;
import quarry.sim.world.World;
import quarry.wire.MembersMessage;
import quarry.wire.Message;

/** Fault tests on lines would pass unnoticed if bad weather did nothing there. */
class WeatherOnLinesTest {
  @ParameterizedTest(name = "loss {0}, duplication {1}, up to {2} ms late")
  @CsvSource({
    "0, 0, 0, 200, 200",
    "0.5, 0, 0, 70, 130",
    "0, 0.5, 0, 270, 330",
    "0, 0, 2000, 60, 130"
  })
  void messagesAreLostRepeatedAndDelayed(
      double loss, double duplication, long delayMs, int fewest, int most) {
    Grid grid = Wired.grid(new World(1), 8, _ -> Wired.OPEN).start();
    Machine sender = grid.hosts().getFirst().machine();
    Machine addressee = grid.hosts().getLast().machine();
    Message query =
        Message.newBuilder().setMembers(MembersMessage.newBuilder().setLengthQuery(1)).build();
    sender.env().network().send(addressee.id(), query);
    grid.world().runFor(2000);
    int[] answered = {0};
    grid.world()
        .network()
        .filter((from, to, it) -> {
          boolean isAnswer = from.equals(addressee) && to.equals(sender);
          answered[0] += isAnswer && it.getMembers().hasLength() ? 1 : 0;
          return true;
        });

    grid.world().network().setWeather(new Weather(loss, duplication, delayMs));
    for (int i = 0; i < 200; i++) {
      sender.env().network().send(addressee.id(), query);
    }
    grid.world().runFor(1000);

    assertThat(answered[0]).isBetween(fewest, most);
  }
}
