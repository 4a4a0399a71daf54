package quarry.sim.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.SetUp;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.MembersMessage;
import quarry.wire.Message;

/** Messages to strangers that need no new link, or are not worth one. */
class FewDialsTest {
  private static final int LISTED = 170;
  private static final int UNLISTED = 40;
  private static final JobSpec JOB = JobSpec.of(Shape.BINARY, 1_000, 20_000);
  private static final Message QUERY =
      Message.newBuilder().setMembers(MembersMessage.newBuilder().setLengthQuery(1)).build();

  private record Pair(PeerId from, PeerId to) {}

  private final Grid grid =
      Wired.grid(new World(1), LISTED + UNLISTED, i -> i < LISTED ? Wired.OPEN : Wired.NAT);
  private final List<Host> listed = grid.hosts().subList(0, LISTED);
  private final List<Host> unlisted = grid.hosts().subList(LISTED, LISTED + UNLISTED);

  /** Only the unlisted peers have cores, and their addresses are no longer new. */
  private void start() {
    grid.world().checkInvariantsEvery(1_000);
    grid.start();
    listed.forEach(host -> host.peer().work().setSlots(0));
    grid.world().runFor(25_000);
    SetUp.require(
        listed.getFirst().peer().membership().members().all().size() == LISTED,
        "the peers behind NAT are unlisted");
  }

  private boolean allUnlistedWorkWithin(long ms) {
    grid.newResearcher(0).submit(JOB, 1);
    return grid.world()
        .runUntil(() -> unlisted.stream().allMatch(it -> it.machine().startedSteps() > 0), ms);
  }

  @Test
  void anOfferReachesAThiefOfTheSameBoardWithNoLookUp() {
    start();
    Set<Pair> acquainted = new HashSet<>();
    Set<Pair> offered = new HashSet<>();
    Set<Pair> answered = new HashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          Pair pair = new Pair(from.id(), to.id());
          if (message.getMembers().hasSeek()) {
            acquainted.add(
                new Pair(from.id(), PeerId.from(message.getMembers().getSeek().getPeer())));
          } else if (acquainted.add(pair) && message.getStealing().hasOffer()) {
            offered.add(pair);
          } else if (offered.contains(new Pair(to.id(), from.id())) && from.index() >= LISTED) {
            answered.add(pair);
          }
          acquainted.add(new Pair(to.id(), from.id()));
          return true;
        });
    assertThat(allUnlistedWorkWithin(10_000)).isTrue();
    assertThat(answered).hasSizeGreaterThan(10);
  }

  @Test
  void boardsThatDropTheOffersKeepNobodyFromWork() {
    for (Host host : listed.subList(2, LISTED)) {
      host.daemon().dropEnvelopesWhile(() -> isOnlyABoard(host));
    }
    start();
    assertThat(allUnlistedWorkWithin(10_000)).isTrue();
  }

  /** It may hold posts in the first tree, and is no unlisted peer's relay. */
  private boolean isOnlyABoard(Host host) {
    return Math.floorMod(host.machine().identity().owner().key().b(), 3) == 0
        && unlisted.stream()
            .noneMatch(it -> it.daemon().transport().relays().contains(host.machine().id()));
  }

  @Test
  void aPeerWhoseDetoursKeepFailingDialsFewRelays() {
    start();
    Machine sender = listed.get(2).machine();
    List<Host> gone = listed.subList(100, 130);
    gone.forEach(host -> host.destroy(false));
    for (Host host : gone) {
      sender.env().network().send(host.machine().id(), QUERY);
      grid.world().runFor(200);
    }
    assertThat(sender.thread().dials().byKind().get("members.length_query")).isBetween(1L, 10L);

    Machine walledOff = listed.get(99).machine();
    grid.world().network().cut((from, to) -> from.equals(sender) && to.equals(walledOff));
    boolean[] isAnswered = {false};
    grid.world()
        .network()
        .filter((from, to, it) -> {
          isAnswered[0] |= from.equals(walledOff) && to.equals(sender);
          return true;
        });
    for (int s = 0; s < 10; s++) {
      sender.env().network().send(walledOff.id(), QUERY);
      grid.world().runFor(1_000);
    }
    assertThat(isAnswered[0]).as("a detour that works is still found").isTrue();
  }
}
