package quarry.sim.grid;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.client.Client;
import quarry.core.client.Gateways;
import quarry.core.kernel.Env;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** A member who submits jobs through the real client, and writes down all that it is told. */
public final class Researcher {
  private static final int GATEWAYS = 8;

  private final Grid grid;
  private final Machine machine;
  private int memoryMib;
  private List<Host> usualGateways = List.of();
  private String runtime = "";
  private @Nullable JobFiles files;

  Researcher(Grid grid, Machine machine) {
    this.grid = grid;
    this.machine = machine;
    machine.boot(_ -> (_, _) -> {});
  }

  public Machine machine() {
    return machine;
  }

  /** Its jobs declare so much memory from now on. */
  public Researcher needing(int mib) {
    memoryMib = mib;
    return this;
  }

  /** Its jobs have files of these sizes from now on, in place of 4 KB of code. */
  public Researcher shipping(JobFiles files) {
    this.files = files;
    return this;
  }

  /**
   * Its jobs name this runtime from now on. Otherwise they have a number, which every host runs.
   */
  public Researcher using(String runtime) {
    this.runtime = runtime;
    return this;
  }

  /** Its clients try these hosts first from now on, as one that stays open does. */
  public Researcher through(List<Host> gateways) {
    usualGateways = List.copyOf(gateways);
    return this;
  }

  String runtime() {
    return runtime;
  }

  @Nullable JobFiles files() {
    return files;
  }

  int memoryMib() {
    return memoryMib;
  }

  /** Submits the job, tries again until it is saved, and follows it to its end. */
  public Order submit(JobSpec spec, int collusion) {
    return submit(spec, collusion, List.of());
  }

  /** The first attempt goes through the given hosts before any others. */
  public Order submit(JobSpec spec, int collusion, List<Host> via) {
    return place(new Order(grid, this, spec, collusion, null), via);
  }

  /** Submits the job again as a resumption, even with changes that a real client would refuse. */
  public Order resume(Order ancestor, int collusion, boolean sameCode) {
    var from = new Order.Ancestor(ancestor, sameCode);
    return place(new Order(grid, this, ancestor.spec(), collusion, from), List.of());
  }

  private Order place(Order order, List<Host> via) {
    grid.add(order);
    order.submit(client(via));
    return order;
  }

  /**
   * A client that knows the given hosts, and a few more that were steady members lately. It has no
   * way to know which of them are asleep, down or cut off.
   */
  public Client client(List<Host> via) {
    if (via.isEmpty() && !usualGateways.isEmpty()) {
      return client(usualGateways);
    }
    List<Host> known = new ArrayList<>(via);
    known.addAll(
        grid.pick(
            GATEWAYS - via.size(),
            host ->
                !host.isGone()
                    && host.machine().member().presence().steady()
                    && !via.contains(host)));
    Gateways gateways =
        new Gateways() {
          @Override
          public int count() {
            return known.size();
          }

          @Override
          public void send(
              int gateway, ClientRequest request, Consumer<@Nullable ClientReply> reply) {
            call(known.get(gateway), request, reply);
          }
        };
    Env env = machine.env();
    return new Client(env.signer(), env.trust(), gateways, env.clock(), env.random());
  }

  private void call(Host host, ClientRequest request, Consumer<@Nullable ClientReply> reply) {
    SimNetwork network = grid.world().network();
    Machine gateway = host.machine();
    if (!gateway.isUp() && gateway.isPowered() && !network.isCut(machine, gateway)) {
      network.carry(gateway, machine, 0, () -> reply.accept(null));
      return;
    }
    Consumer<ClientReply> back =
        answer ->
            network.carry(gateway, machine, answer.getSerializedSize(), () -> reply.accept(answer));
    network.carry(
        machine,
        gateway,
        request.getSerializedSize(),
        () -> host.serve(machine.identity(), request, back));
  }
}
