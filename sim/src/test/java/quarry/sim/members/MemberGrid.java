package quarry.sim.members;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.members.Membership;
import quarry.core.members.Rosters;
import quarry.model.Malformed;
import quarry.sim.world.Machine;
import quarry.sim.world.Program;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.World;
import quarry.wire.MembersMessage;
import quarry.wire.Message;

/** Machines that run the membership protocol and nothing else. */
final class MemberGrid {
  static final int CAMPUSES = 12;

  final World world;

  /** Runs at each boot, before the start. */
  BiConsumer<Machine, Membership> beforeStart = (_, _) -> {};

  /** Where a machine keeps its list at each boot. */
  Function<Machine, Rosters> storage = Machine::rosters;

  private final Map<Machine, Membership> memberships = new HashMap<>();

  MemberGrid(long seed) {
    this(new World(seed));
  }

  private MemberGrid(World world) {
    this.world = world;
  }

  /** Peers that all start at once, knowing only the first. */
  static MemberGrid fresh(long seed, int peers) {
    return new MemberGrid(seed).join(peers);
  }

  /** Peers that have one list from the start, and have had time to open their links. */
  static MemberGrid converged(long seed, int peers) {
    return converged(new World(seed), peers);
  }

  static MemberGrid converged(World world, int peers) {
    return converged(world, peers, peers);
  }

  /** The first so many are steady, and the rest are casual. */
  static MemberGrid converged(World world, int peers, int steady) {
    MemberGrid grid = new MemberGrid(world);
    for (int i = 0; i < peers; i++) {
      Machine machine = grid.world.addMachine(i % CAMPUSES);
      grid.world
          .rosters()
          .enrol(
              machine.env().signer(),
              new Member.Presence(machine.address(), List.of(), i < steady));
    }
    grid.world
        .machines()
        .forEach(machine ->
            grid.boot(machine, machine.index() < steady, List.of(grid.machine(0).member())));
    grid.world.runFor(10_000);
    return grid;
  }

  MemberGrid join(int peers) {
    for (int i = 0; i < peers; i++) {
      boot(world.addMachine(world.machines().size() % CAMPUSES), machine(0));
    }
    return this;
  }

  void boot(Machine machine, Machine contact) {
    boot(machine, true, List.of(contact.member()));
  }

  void boot(Machine machine, boolean steady, List<Member> contacts) {
    boot(machine, () -> new Member.Presence(machine.address(), List.of(), steady), contacts);
  }

  void boot(Machine machine, Supplier<Member.Presence> presence, List<Member> contacts) {
    machine.boot(env -> {
      Membership membership = new Membership(env, storage.apply(machine));
      memberships.put(machine, membership);
      beforeStart.accept(machine, membership);
      membership.start(presence.get(), contacts);
      return new Host(env, membership);
    });
  }

  Machine machine(int index) {
    return world.machines().get(index);
  }

  Membership membership(Machine machine) {
    return memberships.get(machine);
  }

  Members view(Machine machine) {
    return membership(machine).members();
  }

  List<Machine> awake() {
    return where(Machine::isAwake);
  }

  List<Machine> where(Predicate<Machine> test) {
    return world.machines().stream().filter(test).collect(Collectors.toCollection(ArrayList::new));
  }

  long count(String name) {
    return world.log().count(name);
  }

  /** Whether each of these machines is settled and lists exactly these, at their addresses. */
  boolean agreeOn(Collection<Machine> machines) {
    if (!agreeInNumber(machines)) {
      return false;
    }
    Set<String> expected = machines.stream().map(Machine::address).collect(Collectors.toSet());
    return machines.stream()
        .flatMap(machine -> view(machine).all().stream())
        .allMatch(member -> expected.contains(member.presence().address()));
  }

  boolean agreeInNumber(Collection<Machine> machines) {
    return machines.stream().allMatch(m -> view(m).settled() && view(m).size() == machines.size());
  }

  boolean converges(long limitMs) {
    return world.runUntil(() -> agreeOn(awake()), limitMs);
  }

  /** Runs for a while, and says whether these machines listed each other as alive all along. */
  boolean keepEachOther(List<Machine> machines, long forMs) {
    return !world.runUntil(
        () ->
            machines.stream()
                .anyMatch(a -> machines.stream().anyMatch(b -> !view(a).isAlive(b.id()))),
        forMs);
  }

  SimNetwork.Undo split(Predicate<Machine> side) {
    return world.network().cut((from, to) -> side.test(from) != side.test(to));
  }

  /** Sends what the machine's own protocol would not. */
  void send(Machine from, Machine to, MembersMessage.Builder message) {
    from.env().network().send(to.id(), Message.newBuilder().setMembers(message).build());
  }

  private record Host(Env env, Membership membership) implements Program {
    @Override
    public void receive(Identity from, Message message) {
      try {
        if (env.trust().admits(from)) {
          membership.receive(from, message.getMembers());
        }
      } catch (Malformed e) {
        env.monitor().event("malformed", e.getMessage());
      }
    }

    @Override
    public void unreachable(PeerId peer) {
      membership.unreachable(peer);
    }

    @Override
    public boolean canDial(Machine other) {
      return other.isFoundIn(membership.members());
    }
  }
}
