package quarry.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import quarry.core.kernel.Env;

class InvariantsTest {
  private final World world = new World(1);
  private final Machine machine = world.addMachine(0);
  private int ticks;

  @Test
  void aBrokenInvariantFailsTheRunAndNamesTheMachine() {
    machine.boot(this::brokenFromTheTwentiethTick);

    assertThatThrownBy(() -> world.runFor(1000))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining(machine.toString())
        .hasRootCauseMessage("too many ticks");
  }

  @Test
  void checkingAfterEveryEventStopsAtTheOneThatBrokeIt() {
    world.checkInvariantsEvery(1);
    machine.boot(this::brokenFromTheTwentiethTick);

    assertThatThrownBy(() -> world.runFor(1000)).isInstanceOf(SimulationFailure.class);
    assertThat(ticks).isEqualTo(20);
  }

  @Test
  void aCheckEndsWithItsProcess() {
    machine.boot(this::brokenFromTheTwentiethTick);
    machine.crash();
    machine.boot(this::ticking);

    world.runFor(1000);

    assertThat(ticks).isEqualTo(100);
  }

  private Program brokenFromTheTwentiethTick(Env env) {
    env.monitor()
        .watchInvariants(() -> {
          if (ticks >= 20) {
            throw new IllegalStateException("too many ticks");
          }
        });
    return ticking(env);
  }

  private Program ticking(Env env) {
    env.clock()
        .after(
            10,
            () -> {
              ticks++;
              ticking(env);
            });
    return (_, _) -> {};
  }
}
