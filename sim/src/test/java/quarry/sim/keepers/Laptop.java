package quarry.sim.keepers;

import java.util.List;
import java.util.function.Consumer;
import quarry.core.client.Client;
import quarry.core.client.Gateways;
import quarry.core.client.ProfileMemory;
import quarry.core.kernel.Env;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.World;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** A researcher of the {@link Bench}. A gateway that is down is simply silent to it. */
final class Laptop {
  final Machine machine;

  /** A gateway that it reaches without crossing that gateway's slow link. */
  Station ownPeer;

  /** None by default, so that a test sees what the grid itself says. */
  ProfileMemory memory = ProfileMemory.NONE;

  private final SimNetwork network;
  private final SlowLink slowLink;
  private final World world;
  private long stalledUntilMs = Long.MIN_VALUE;

  Laptop(Bench bench) {
    world = bench.world;
    network = bench.world.network();
    slowLink = bench.slowLink;
    machine = bench.world.addMachine(0);
    machine.boot(_ -> (_, _) -> {});
  }

  /** A client that knows these gateways and no others. */
  Client client(List<Station> known) {
    Gateways gateways =
        new Gateways() {
          @Override
          public int count() {
            return known.size();
          }

          @Override
          public void send(int gateway, ClientRequest request, Consumer<ClientReply> reply) {
            call(known.get(gateway), request, reply);
          }

          @Override
          public boolean sendsSlowly(int gateway) {
            return slowLink.slowSendersTo(machine.id()).contains(known.get(gateway).machine.id());
          }
        };
    Env env = machine.env();
    return new Client(env.signer(), env.trust(), gateways, memory, env.clock(), env.random());
  }

  void call(Station gateway, ClientRequest request, Consumer<ClientReply> reply) {
    Consumer<ClientReply> back =
        honest -> {
          ClientReply told = gateway.gatewayLie.apply(request, honest);
          if (told != null) {
            int bytes = told.getSerializedSize();
            carry(gateway.machine, machine, bytes, () -> reply.accept(told));
          }
        };
    Runnable serve = () -> gateway.keepers.serve(machine.identity(), request, back);
    carry(machine, gateway.machine, request.getSerializedSize(), serve);
  }

  /** Its link holds all bytes back for so long, and loses none. */
  void stall(long ms) {
    stalledUntilMs = world.nowMs() + ms;
  }

  private void carry(Machine from, Machine to, int bytes, Runnable action) {
    if (world.nowMs() < stalledUntilMs) {
      world.after(stalledUntilMs - world.nowMs(), () -> carry(from, to, bytes, action));
      return;
    }
    Runnable pass = () -> network.carry(from, to, bytes, action);
    if (ownPeer != null && (ownPeer.machine.equals(from) || ownPeer.machine.equals(to))) {
      pass.run();
    } else {
      slowLink.carry(from.id(), to.id(), bytes, pass);
    }
  }
}
