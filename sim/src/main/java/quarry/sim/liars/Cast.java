package quarry.sim.liars;

import java.util.List;
import java.util.Set;
import quarry.sim.grid.Host;
import quarry.sim.world.Machine;

/** Makes liars of simulated hosts, before they start. */
public final class Cast {
  private Cast() {}

  /** The hosts plot together, and tell these lies from that time of the world on. */
  public static void bloc(List<Host> hosts, Set<Lie> lies, long fromMs) {
    Plot plot =
        new Plot(
            hosts.getFirst().machine().world().newRandom().nextLong(),
            hosts.stream().map(host -> host.machine().env().signer()).toList());
    for (Host host : hosts) {
      Machine machine = host.machine();
      host.markDishonest();
      machine.wrap(env ->
          Liar.wrap(env, plot, lie -> lies.contains(lie) && machine.world().nowMs() >= fromMs));
      if (lies.contains(Lie.FALSE_GATEWAY)) {
        host.serveThrough(new FalseGateway(machine.env(), plot));
      }
    }
  }

  public static void alone(Host host, Lie lie, long fromMs) {
    bloc(List.of(host), Set.of(lie), fromMs);
  }
}
