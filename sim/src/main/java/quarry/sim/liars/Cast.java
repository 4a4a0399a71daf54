package quarry.sim.liars;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Person;
import quarry.core.identity.Signer;
import quarry.model.Hash;
import quarry.sim.grid.Host;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/** Makes liars of simulated hosts, before they start. */
public final class Cast {
  private Cast() {}

  /** The hosts plot together, and tell these lies from that time of the world on. */
  public static void bloc(List<Host> hosts, Set<Lie> lies, long fromMs) {
    bloc(hosts, List.of(), lies, fromMs);
  }

  /** As the other, but the plot also holds keys that no running machine has. */
  public static void bloc(List<Host> hosts, List<Signer> spareKeys, Set<Lie> lies, long fromMs) {
    List<Signer> keys = new ArrayList<>(spareKeys);
    keys.addAll(0, hosts.stream().map(host -> host.machine().env().signer()).toList());
    Plot plot = new Plot(hosts.getFirst().machine().world().newRandom().nextLong(), keys);
    World world = hosts.getFirst().machine().world();
    if (lies.contains(Lie.HIJACKED_LOANS) && !world.isParallel()) {
      overhearTaskIds(world, plot);
    }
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

  /** A host with a line lies as a registrar and drops envelopes as a relay, from that time on. */
  public static void falseGoBetween(Host host, long fromMs) {
    Machine machine = host.machine();
    BooleanSupplier lies = () -> machine.world().nowMs() >= fromMs;
    RandomGenerator random = machine.world().newRandom();
    double dropped = random.nextBoolean() ? 1 : random.nextDouble();
    host.markDishonest();
    host.daemon().dropEnvelopesWhile(() -> lies.getAsBoolean() && random.nextDouble() < dropped);
    machine.wrap(env -> FalseRegistrar.wrap(env, lies));
  }

  /** A real liar would find them by running the steps that a ledger lists. */
  private static void overhearTaskIds(World world, Plot plot) {
    world
        .network()
        .filter((_, _, message) -> {
          for (var entry : message.getWork().getLoan().getRenew().getEntriesList()) {
            if (entry.getTaskId().size() == Hash.BYTES) {
              plot.taskIds().putIfAbsent(Hash.from(entry.getTaskId()).a(), entry.getTaskId());
            }
          }
          return true;
        });
  }

  /** Has one machine shun the owner in all jobs, as two researchers' proofs would. */
  public static void shun(Machine judge, OwnerId owner) {
    for (String researcher : List.of("one", "another")) {
      judge.env().trust().setCaught(owner, new Person(researcher), true);
    }
  }

  public static void alone(Host host, Lie lie, long fromMs) {
    bloc(List.of(host), Set.of(lie), fromMs);
  }
}
