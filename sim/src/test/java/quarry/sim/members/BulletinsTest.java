package quarry.sim.members;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.members.Bulletins;
import quarry.core.members.Membership;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.sim.world.Cooperative;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.Charter;
import quarry.wire.MembersMessage;

/**
 * News here is a letter for its subject and a digit for its rank, and expires after ten minutes.
 */
class BulletinsTest {
  private final MemberGrid grid = new MemberGrid(1);
  private final Map<Machine, Set<String>> read = new HashMap<>();

  @BeforeEach
  void form() {
    grid.beforeStart =
        (machine, membership) -> {
          read.put(machine, new TreeSet<>());
          membership.bulletins().subscribe("test", news -> read(machine, news.toStringUtf8()));
        };
    assertThat(grid.join(20).converges(2000)).isTrue();
  }

  private Bulletins.Verdict read(Machine machine, String news) {
    Malformed.unless(!news.equals("forged"), "forged");
    read.get(machine).add(news);
    boolean lifted = machine.env().trust().charter().getBody().getLiftedCount() > 0;
    return new Bulletins.Verdict(
        Hasher.of(news.substring(0, news.length() - 1)).hash(),
        news.charAt(news.length() - 1),
        lifted ? 0 : World.START_WALL_MS + 600_000);
  }

  private void publish(String news) {
    grid.membership(grid.machine(3)).bulletins().publish("test", ByteString.copyFromUtf8(news));
  }

  private void publish(Charter charter) {
    grid.membership(grid.machine(3))
        .bulletins()
        .publish(Membership.CHARTER_TOPIC, charter.toByteString());
  }

  private boolean allRead(String news, long limitMs) {
    return grid.world.runUntil(
        () -> grid.awake().stream().allMatch(peer -> read.get(peer).contains(news)), limitMs);
  }

  private Set<String> readByANewcomer() {
    grid.join(1).world.runFor(3000);
    return read.get(grid.world.machines().getLast());
  }

  @Test
  void newsReachesAllAtOnceAndNewcomersGetOnlyTheHighestRank() {
    publish("a1");
    assertThat(allRead("a1", 1000)).isTrue();
    publish("a2");
    publish("b1");
    publish("a0");
    assertThat(allRead("b1", 1000)).isTrue();
    assertThat(readByANewcomer()).containsExactly("a2", "b1");
  }

  @Test
  void aStreamOfNewsIsOfferedInBatches() {
    int[] offers = {0};
    grid.world
        .network()
        .filter((_, _, message) -> {
          offers[0] += message.getMembers().hasBulletinOffer() ? 1 : 0;
          return true;
        });
    for (int i = 0; i < 200; i++) {
      publish(i + "1");
      grid.world.runFor(100);
    }
    assertThat(allRead("1991", 5000)).isTrue();
    assertThat(read.values()).allMatch(news -> news.size() == 200);
    assertThat(offers[0]).isLessThan(200 * grid.awake().size());
  }

  @Test
  void aSleeperGetsABacklogOfManyBatches() {
    grid.machine(5).pause(Machine.SleepClock.STANDS_STILL);
    grid.world.runFor(60_000);
    for (int i = 0; i < 200; i++) {
      publish(i + "1");
    }
    grid.world.runFor(60_000);
    grid.machine(5).resume();
    grid.world.runFor(3000);
    assertThat(read.get(grid.machine(5))).hasSize(200);
  }

  @Test
  void newsOutlivesAPowerCutButNotItsExpiry() {
    publish("a1");
    grid.world.runFor(1000);
    grid.awake().forEach(Machine::powerOff);
    grid.world.machines().forEach(Machine::restart);
    assertThat(allRead("a1", 100)).isTrue();
    grid.world.runFor(600_000);
    assertThat(readByANewcomer()).isEmpty();
    assertThat(grid.machine(3).disk().keys("bulletins_1")).isEmpty();
  }

  @Test
  void aForgeryGoesNoFurtherThanItsFirstReader() {
    var forged =
        MembersMessage.Bulletin.newBuilder()
            .setTopic("test")
            .setNews(ByteString.copyFromUtf8("forged"));
    var batch = MembersMessage.BulletinBatch.newBuilder().addBulletins(forged).setFresh(true);
    grid.send(grid.machine(1), grid.machine(2), MembersMessage.newBuilder().setBulletins(batch));
    grid.world.runFor(5000);
    assertThat(grid.count("malformed")).isEqualTo(1);
  }

  @Test
  void aNewCharterHasKeptNewsJudgedAgain() {
    publish("a1");
    assertThat(allRead("a1", 1000)).isTrue();
    publish(grid.world.cooperative().amend(body -> body.addLifted(ByteString.copyFromUtf8("a"))));
    grid.world.runFor(1000);
    assertThat(readByANewcomer()).isEmpty();
  }

  @Test
  void aRevokedMemberIsDroppedEverywhereAndByThoseWhoSlept() {
    Machine revoked = grid.machine(7);
    Machine sleeper = grid.machine(8);
    sleeper.pause(Machine.SleepClock.LEAPS);
    grid.world.runFor(30_000);
    publish(
        grid.world
            .cooperative()
            .amend(body -> body.addRevoked(revoked.identity().owner().bytes())));
    grid.world.runFor(1000);
    assertThat(grid.agreeOn(grid.where(m -> m.isAwake() && !m.equals(revoked)))).isTrue();
    sleeper.resume();
    grid.world.runFor(5000);
    assertThat(sleeper.env().trust().isRevoked(revoked.identity())).isTrue();
    assertThat(grid.keepEachOther(grid.where(m -> !m.equals(revoked)), 30_000)).isTrue();
    assertThat(grid.agreeOn(grid.where(m -> !m.equals(revoked)))).isTrue();
    assertThat(sleeper.disk().keys("bulletins_1")).hasSize(1);
  }

  @Test
  void retirementsAndLiftsOutlastALostCharterWithAHigherSerial() {
    Cooperative operator = grid.world.cooperative();
    Charter lost = operator.amendCopy(operator.charter(), body -> body.setSerial(9));
    ByteString proof = ByteString.copyFromUtf8("a");
    publish(operator.amend(body -> body.addRetiredRuntimes("java-1.1").addLifted(proof)));
    grid.world.runFor(10_000);
    publish(lost);
    grid.world.runFor(60_000);
    grid.machine(3).crash();
    grid.machine(3).restart();
    grid.world.runFor(60_000);
    for (Machine machine : grid.where(_ -> true)) {
      assertThat(machine.env().trust().charter()).isEqualTo(lost);
      assertThat(machine.env().trust().inForce().getRetiredRuntimesList()).contains("java-1.1");
      assertThat(machine.env().trust().inForce().getLiftedList()).contains(proof);
    }
  }

  /** Each of two peers hears of one charter, as on two sides of a split. */
  @ParameterizedTest(name = "the copy is {0} ahead")
  @ValueSource(ints = {0, 1})
  void theRevocationsOfRivalChartersAllHoldUntilOneHasThemAll(int ahead) {
    Cooperative operator = grid.world.cooperative();
    List<Machine> revoked = List.of(grid.machine(7), grid.machine(8));
    Charter copys =
        operator.amendCopy(
            operator.charter(),
            body ->
                body.addRevoked(revoked.get(0).id().bytes()).setSerial(body.getSerial() + ahead));
    grid.machine(1).env().trust().update(copys);
    grid.machine(2)
        .env()
        .trust()
        .update(operator.amend(body -> body.addRevoked(revoked.get(1).id().bytes())));
    grid.world.runFor(60_000);
    grid.machine(3).crash();
    grid.machine(3).restart();
    grid.world.runFor(60_000);

    List<Machine> rest = grid.where(it -> !revoked.contains(it));
    assertThat(rest)
        .allMatch(
            it -> revoked.stream().map(Machine::identity).allMatch(it.env().trust()::isRevoked));
    assertThat(grid.agreeOn(rest)).isTrue();

    publish(operator.amend(body -> body.addRevoked(revoked.get(0).id().bytes()).setSerial(9)));
    grid.world.runFor(60_000);
    assertThat(rest).allMatch(it -> it.disk().keys("bulletins_1").size() == 1);
  }
}
