package quarry.sim.members;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.grid.SetUp;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.MembersMessage;
import quarry.wire.Message;

/** Open bugs by which a few members hide a healthy peer. */
class KnownPlotsTest {
  @Test
  @ExpectedToFail(
      value = "a verdict of three witnesses counts at once, before its subject can answer",
      withExceptions = AssertionError.class)
  void threeMembersCannotHaveAHealthyPeerTakenForDead() {
    MemberGrid grid = new MemberGrid(SetUp.SEED);
    Map<Machine, MembersMessage.Entry> entries = new HashMap<>();
    grid.world
        .network()
        .filter((from, _, message) -> {
          if (message.getMembers().getBeat().hasSelf()) {
            entries.put(from, message.getMembers().getBeat().getSelf());
          }
          return true;
        });
    SetUp.require(grid.join(16).converges(10_000), "the peers find each other");
    grid.world.runFor(10_000);
    Machine victim = grid.machine(4);
    MembersMessage.Entry entry = entries.get(victim);
    Hash silence =
        Hasher.of("silence 1")
            .add(victim.id().key())
            .add(entry.getAnnouncement().getIncarnation())
            .hash();
    var verdict = MembersMessage.Verdict.newBuilder();
    for (int plotter = 1; plotter <= 3; plotter++) {
      verdict.addWitnesses(grid.machine(plotter).env().signer().sign(silence));
    }
    var news = MembersMessage.newBuilder();
    news.getEntriesBuilder()
        .addEntries(entry.toBuilder().setVerdict(verdict.build().toByteString()));

    grid.where(it -> !it.equals(victim)).forEach(to -> grid.send(grid.machine(1), to, news));

    assertThat(grid.keepEachOther(grid.awake(), 5_000))
        .as("all count as alive throughout")
        .isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "only its two registrars know where an unlisted peer is",
      withExceptions = AssertionError.class)
  void twoLyingRegistrarsCannotHideALaptop() {
    MemberGrid grid = MemberGrid.converged(new World(SetUp.SEED), 240, 200);
    Machine laptop = grid.machine(239);
    List<PeerId> registrars = grid.view(laptop).neighbours().stream().limit(2).toList();
    List<Machine> strangers =
        grid.where(it -> !it.equals(laptop) && grid.view(it).find(laptop.id()) == null);
    SetUp.require(reaches(grid, strangers.getFirst(), laptop), "honest registrars find it");

    grid.world
        .network()
        .filter((from, _, message) ->
            !registrars.contains(from.id())
                || !(message.getMembers().hasFound() || message.getMembers().hasSegmentAnswer()));

    assertThat(strangers.subList(1, 6)).allMatch(it -> reaches(grid, it, laptop));
  }

  /** Sends a message that the addressee only counts. */
  private static boolean reaches(MemberGrid grid, Machine from, Machine to) {
    long before = to.monitor().value("members_messages_unknown");
    Message empty = Message.newBuilder().setMembers(MembersMessage.getDefaultInstance()).build();
    grid.membership(from).network().send(to.id(), empty);
    return grid.world.runUntil(
        () -> to.monitor().value("members_messages_unknown") > before, 10_000);
  }
}
