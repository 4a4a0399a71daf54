package quarry.sim.members;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.core.members.Bulletins;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hasher;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.MembersMessage;
import quarry.wire.Message;

/** Grids that are large enough for most casual peers to stay out of the list. */
class UnlistedTest {
  private static final int STEADY = 200;
  private static final int PEERS = 1200;

  private MemberGrid grid = new MemberGrid(1);

  private void form(int steady) {
    grid = MemberGrid.converged(new World(1), PEERS, steady);
    grid.world.runFor(10_000);
  }

  private List<Machine> unlisted() {
    return grid.where(machine -> machine.isAwake() && !isListed(machine));
  }

  private boolean isListed(Machine machine) {
    return grid.view(machine).all().stream().anyMatch(it -> it.peer().equals(machine.id()));
  }

  /** Sends a message that the addressee only counts. */
  private boolean reaches(Machine from, Machine to) {
    long before = to.monitor().value("members_messages_unknown");
    Message empty = Message.newBuilder().setMembers(MembersMessage.getDefaultInstance()).build();
    grid.membership(from).network().send(to.id(), empty);
    return grid.world.runUntil(() -> to.monitor().value("members_messages_unknown") > before, 1500);
  }

  private void wakeElsewhere(Machine machine) {
    machine.resume();
    Runnable redial = grid.world.network().redial(machine);
    machine.changeAddress();
    redial.run();
    grid.membership(machine).announce(new Member.Presence(machine.address(), List.of(), false));
  }

  private List<PeerId> everyoneBy(Machine machine) {
    List<Member> all = new ArrayList<>(grid.view(machine).all());
    for (OptionalLong next = OptionalLong.of(0); next.isPresent(); ) {
      List<Members.Page> pages = new ArrayList<>();
      grid.view(machine).unlisted(next.getAsLong(), pages::add);
      assertThat(grid.world.runUntil(() -> !pages.isEmpty(), 2000)).isTrue();
      all.addAll(pages.getFirst().members());
      next = pages.getFirst().next();
    }
    return all.stream().map(Member::peer).toList();
  }

  private void assertAllAreFound() {
    List<Machine> awake = grid.awake();
    List<PeerId> found = everyoneBy(awake.getLast());
    assertThat(awake.stream().filter(it -> !found.contains(it.id()))).isEmpty();
    assertThat(found.size()).isEqualTo(awake.size());
    for (int i = 0; i < awake.size() - 1; i += 50) {
      assertThat(reaches(awake.getLast(), awake.get(i))).isTrue();
    }
    assertThat(grid.count("malformed")).isZero();
  }

  /** As when a grid of 30,000 convicts its liars. Each pull names all that its sender holds. */
  @Test
  void aStreamOfBulletinsReachesThemSoonWithFewPulls() {
    int count = 240;
    Map<Machine, Set<ByteString>> read = new HashMap<>();
    form(STEADY);
    for (Machine machine : grid.awake()) {
      Set<ByteString> seen = read.computeIfAbsent(machine, _ -> new HashSet<>());
      Bulletins.Reader reader =
          news -> {
            seen.add(news);
            return new Bulletins.Verdict(Hasher.of("news").add(news).hash(), 0, Long.MAX_VALUE);
          };
      grid.membership(machine).bulletins().subscribe("test", reader);
    }
    long[] named = {0};
    grid.world
        .network()
        .filter((_, _, message) -> {
          named[0] += message.getMembers().getBulletinsHeld().getFingerprintsCount();
          return true;
        });
    for (int i = 0; i < count; i++) {
      Machine finder = grid.machine(7 * i % PEERS);
      grid.membership(finder).bulletins().publish("test", ByteString.copyFromUtf8("lie " + i));
      grid.world.runFor(500);
    }
    grid.world.runFor(5000);

    assertThat(read.values()).allMatch(seen -> seen.size() == count);
    assertThat(named[0] / PEERS / count).isLessThan(10);
  }

  @Test
  void laptopsThatSleepMoveAndJoinChangeNoListAndAreStillFound() {
    form(STEADY);
    long digest = grid.view(grid.machine(0)).digest();
    List<Machine> sleepers = unlisted().subList(700, 999);
    sleepers.forEach(machine -> machine.pause(Machine.SleepClock.LEAPS));
    grid.world.runFor(60_000);
    assertAllAreFound();
    sleepers.forEach(this::wakeElsewhere);
    for (int i = 0; i < 50; i++) {
      // Half of their first contacts are unlisted themselves.
      grid.boot(grid.world.addMachine(1), false, List.of(grid.machine(8 * i).member()));
    }
    grid.world.runFor(15_000);
    assertAllAreFound();
    assertThat(grid.where(machine -> grid.view(machine).digest() != digest)).isEmpty();
  }

  @Test
  void aSleeperIsSoonKnownToBeAwayByWhoeverAsksAndThenToBeBack() {
    form(STEADY);
    Machine sleeper = grid.machine(500);
    Members view = grid.view(grid.machine(600));
    assertThat(reaches(grid.machine(600), sleeper)).isTrue();
    sleeper.pause(Machine.SleepClock.LEAPS);
    assertThat(grid.world.runUntil(() -> !view.isAlive(sleeper.id()), 35_000)).isTrue();
    wakeElsewhere(sleeper);
    grid.world.runFor(5000);
    // The link to its old address may still be open here, and then loses one message.
    boolean atOnce = reaches(grid.machine(600), sleeper);
    assertThat(atOnce || reaches(grid.machine(600), sleeper)).isTrue();
    assertThat(view.isAlive(sleeper.id())).isTrue();
  }

  private void assertSizesBetween(int least, int most) {
    var sizes = grid.awake().stream().mapToInt(it -> grid.view(it).size()).summaryStatistics();
    assertThat(sizes).matches(it -> it.getMin() >= least && it.getMax() <= most);
  }

  @Test
  void everyPeerEstimatesTheSizeOfTheGridWithinAFifth() {
    form(STEADY);
    grid.world.runFor(20_000);
    assertSizesBetween(960, 1440);
    unlisted().subList(0, 600).forEach(Machine::powerOff);
    grid.world.runFor(40_000);
    assertSizesBetween(480, 720);
  }

  @Test
  void liarsGainLittleByCallingThemselvesSteadyAndHidingThoseWhoRegister() {
    form(STEADY);
    Set<PeerId> liars = new HashSet<>();
    grid.where(it -> it.index() < 24).forEach(it -> liars.add(it.id()));
    grid.world
        .network()
        .filter((from, _, message) ->
            !(liars.contains(from.id()) && message.getMembers().hasSegmentAnswer()));
    List<Machine> newcomers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      newcomers.add(grid.world.addMachine(i % MemberGrid.CAMPUSES));
      grid.boot(newcomers.getLast(), false, List.of(grid.machine(100 + i).member()));
    }
    List<Member> drawn = new ArrayList<>();
    // From the first moment at which each says that it has settled.
    for (int round = 0; round < 200; round++) {
      grid.world.runFor(50);
      newcomers.stream()
          .map(grid::view)
          .filter(Members::settled)
          .forEach(view -> drawn.addAll(view.sample(1, _ -> true)));
    }
    assertThat(drawn.size()).isGreaterThan(10_000);
    double byLiars = (double) drawn.stream().filter(it -> liars.contains(it.peer())).count();
    // They are 1.8% of the grid, and 12% of the list.
    assertThat(byLiars / drawn.size()).isBetween(0.013, 0.026);
    assertThat(drawn.stream().map(Member::peer).distinct().count()).isGreaterThan(1100);
  }

  @Test
  void withNoSteadyPeersCasualOnesTakeTurnsInTheList() {
    form(0);
    List<Machine> first = grid.where(this::isListed);
    assertThat(first).hasSize(192);
    for (int i = 0; i < first.size(); i += 32) {
      first.subList(i, i + 32).forEach(machine -> machine.pause(Machine.SleepClock.LEAPS));
      grid.world.runFor(40_000);
    }
    assertAllAreFound();
    first.forEach(this::wakeElsewhere);
    grid.world.runFor(40_000);
    assertAllAreFound();
    assertThat(grid.view(grid.machine(0)).all().size()).isBetween(192, 260);
  }

  @Test
  void theGridComesBackFromALossOfAllPower() {
    form(0);
    grid.awake().forEach(machine -> grid.membership(machine).saveList());
    grid.world.runFor(1000);
    grid.awake().forEach(Machine::powerOff);
    grid.world.runFor(60_000);
    grid.world.machines().forEach(it -> grid.boot(it, false, List.of(grid.machine(900).member())));
    grid.world.runFor(60_000);
    assertAllAreFound();
    assertThat(grid.where(it -> it.index() < 192 && !isListed(it))).hasSizeLessThan(10);
  }

  @Test
  void aGridThatShrinksListsEveryoneAgain() {
    form(STEADY);
    for (int part = 1; part < 20; part++) {
      int leaving = part;
      grid.where(it -> it.index() % 20 == leaving).forEach(Machine::powerOff);
      grid.world.runFor(10_000);
    }
    assertThat(grid.converges(60_000)).isTrue();
    assertThat(grid.view(grid.machine(0)).all().size()).isEqualTo(PEERS / 20);
  }

  @Test
  void aPeerThatCannotReachItsRegistrarsEnlists() {
    form(STEADY);
    Machine walledIn = grid.machine(800);
    List<PeerId> registrars = grid.view(walledIn).neighbours();
    grid.world.network().cut((from, to) -> from.equals(walledIn) && registrars.contains(to.id()));
    grid.world.runFor(150_000);
    assertThat(isListed(walledIn)).isTrue();
    assertThat(reaches(grid.machine(900), walledIn)).isTrue();
  }
}
