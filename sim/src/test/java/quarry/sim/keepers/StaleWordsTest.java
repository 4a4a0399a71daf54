package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.keepers.record.Chain;
import quarry.wire.KeepersMessage;
import quarry.wire.KeepersMessage.Holding;

/** Members leave at once, while what they said just before is still on its way to the others. */
class StaleWordsTest {
  private final Bench bench = new Bench(1, 8);
  private final Set<Station> spoken = new HashSet<>();
  private Predicate<KeepersMessage> awaited = _ -> false;
  private long delayMs;
  private long lastArrivalMs;

  StaleWordsTest() {
    for (Station station : bench.stations) {
      station.machine.wrap(env ->
          env.withNetwork((to, message) -> {
            if (delayMs == 0 || !message.hasKeepers()) {
              env.network().send(to, message);
              return;
            }
            if (awaited.test(message.getKeepers())) {
              spoken.add(station);
            }
            lastArrivalMs = Math.max(lastArrivalMs, bench.world.nowMs() + delayMs);
            bench.world.after(
                lastArrivalMs - bench.world.nowMs(), () -> env.network().send(to, message));
          }));
    }
    bench.start();
  }

  @ParameterizedTest(name = "over links of {0} ms")
  @ValueSource(ints = {1_000, 2_500})
  void theLastTwoHoldersOfAResultDoNotBothGo(int linkMs) {
    Chain job = bench.save();
    bench.finish(job.id());
    bench.world.runFor(20_000);
    assertThat(leave(bench.stations.subList(2, 8))).containsOnly(0);
    delayMs = linkMs;
    awaited =
        message ->
            message.getInventory().getItemsList().stream()
                .anyMatch(it -> it.getOwnerKey().isEmpty() && it.getHolding() == Holding.WHOLE);
    List<Station> last = bench.up();
    last.forEach(it -> it.machine.crash());
    last.forEach(it -> it.machine.restart());
    while (spoken.size() < 2) {
      bench.world.runFor(10);
    }
    bench.world.runFor(linkMs / 4);

    assertThat(leave(last)).contains(1);
    assertThat(bench.up()).anyMatch(it -> it.holds(job.id()));
  }

  @ParameterizedTest(name = "{0} leave")
  @ValueSource(ints = {3, 4})
  void keepersWithNoHeirsDoNotCountEachOtherAsStaying(int leavers) {
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> going = bench.stations.subList(0, leavers);
    delayMs = 1_000;
    bench.stations.forEach(
        it -> bench.stations.forEach(other -> it.keepers.unreachable(other.machine.id())));
    bench.world.runFor(600);
    // Their links stall behind those last words.
    bench
        .world
        .network()
        .filter((from, to, message) ->
            !message.getKeepers().getStand().getLeaving()
                || going.stream().noneMatch(it -> it.machine.equals(to)));

    assertThat(leave(going)).filteredOn(left -> left == 0).hasSizeLessThan(3);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  private List<Integer> leave(List<Station> leavers) {
    List<Integer> answers = new ArrayList<>();
    leavers.forEach(leaver -> leaver.bequeath(answers::add));
    bench.world.runFor(90_000);
    assertThat(answers).hasSameSizeAs(leavers);
    return answers;
  }
}
