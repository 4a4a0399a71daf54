package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.identity.Identity;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.SimNetwork;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** What an operator's next revocation waits for. */
class ArrearsTest {
  private final Bench bench = new Bench(1, 12).start();

  @Test
  void aRevokedKeeperCountsUntilItsSeatAndItsCopiesAreMadeUpFor() {
    Chain running = bench.save();
    for (int i = 0; i < 5; i++) {
      bench.finish(bench.save().id());
    }
    bench.world.runFor(30_000);
    assertThat(arrears()).containsOnly(ClientReply.Arrears.getDefaultInstance());

    revoke(bench.keepersOf(running).getFirst());

    assertThat(arrears())
        .filteredOn(it -> it.getSeats() == 1)
        .hasSize(7)
        .allMatch(it -> it.getCopies() > 0);
    SimNetwork.Undo stall =
        bench.world.network().filter((_, _, message) -> !message.getKeepers().hasCopy());
    bench.world.runFor(20_000);
    assertThat(arrears()).anyMatch(it -> it.getCopies() > 0);
    for (Station station : bench.up()) {
      station.machine.crash();
      station.machine.restart();
    }
    bench.world.runFor(20_000);
    assertThat(arrears()).anyMatch(it -> it.getCopies() > 0);
    stall.undo();
    bench.world.runFor(60_000);
    assertThat(arrears()).containsOnly(ClientReply.Arrears.getDefaultInstance());
    assertThat(bench.seated(running.id()).epoch()).isPositive();
  }

  @Test
  void soDoesOneThatOnlyARivalCharterRevokes() {
    Chain job = bench.save();
    bench.finish(job.id());
    Station revoked = bench.keepersOf(job).getFirst();
    Charter common = revoked.machine.env().trust().charter();
    Charter present = bench.world.cooperative().amend(_ -> {});
    bench.up().forEach(station -> station.machine.env().trust().update(present));
    bench.world.runFor(30_000);
    assertThat(arrears()).containsOnly(ClientReply.Arrears.getDefaultInstance());

    Charter rival =
        bench
            .world
            .cooperative()
            .amendCopy(common, body -> body.addRevoked(revoked.machine.id().bytes()));
    revoked.machine.powerOff();
    bench.up().forEach(station -> station.machine.env().trust().update(rival));
    SimNetwork.Undo stall =
        bench.world.network().filter((_, _, message) -> !message.getKeepers().hasCopy());
    assertThat(arrears()).anyMatch(it -> it.getCopies() > 0);
    bench.world.runFor(20_000);
    assertThat(arrears()).anyMatch(it -> it.getCopies() > 0);
    stall.undo();
    bench.world.runFor(60_000);
    assertThat(arrears()).containsOnly(ClientReply.Arrears.getDefaultInstance());
  }

  @Test
  void aGatewayAsksAPeerThatTheOperatorCannotDialOnceThatHasTheCharter() {
    Chain job = bench.save();
    Station holder = bench.keepersOf(job).getLast();
    Station gateway = bench.strangersTo(job).getFirst();
    bench.world.runFor(30_000);
    assertThat(Bench.got(arrearsAt(holder, gateway)).getSeats()).isZero();

    Station revoked = bench.keepersOf(job).getFirst();
    Charter charter =
        bench.world.cooperative().amend(body -> body.addRevoked(revoked.machine.id().bytes()));
    bench
        .world
        .network()
        .filter((_, _, message) ->
            !message.getKeepers().hasInvite() && !message.getMembers().hasBulletins());
    gateway.machine.env().trust().update(charter);
    assertThat(arrearsAt(holder, gateway)).isInstanceOf(Answer.Unknown.class);
    holder.machine.env().trust().update(charter);
    assertThat(Bench.got(arrearsAt(holder, gateway)).getSeats()).isOne();
    holder.machine.powerOff();
    assertThat(arrearsAt(holder, gateway)).isInstanceOf(Answer.Unknown.class);
  }

  @ParameterizedTest(name = "the spare members are {0}")
  @ValueSource(strings = {"full", "asleep"})
  void theLastHolderOfAResultSaysSoUntilAnotherHasACopy(String trouble) {
    Chain job = bench.save();
    List<Station> spares = bench.strangersTo(job);
    List<Station> keepers = bench.keepersOf(job);
    boolean full = trouble.equals("full");
    spares.forEach(it -> it.machine.disk().setFull(full));
    spares.stream().filter(_ -> !full).forEach(it -> it.machine.powerOff());
    bench.finish(job.id());
    for (int ms = 0; ms < 20_000; ms += 100) {
      bench.world.runFor(100);
      assertThat(arrears()).allMatch(it -> it.getSole() == 0);
    }
    assertThat(soleAfterRevoking(keepers.subList(0, 6))).isZero();
    assertThat(soleAfterRevoking(keepers.subList(6, 7))).isOne();

    spares.forEach(it -> it.machine.disk().setFull(false));
    spares.stream().filter(_ -> !full).forEach(it -> it.machine.restart());
    bench.world.runFor(120_000);
    assertThat(arrears()).containsOnly(ClientReply.Arrears.getDefaultInstance());
  }

  @Test
  void andWhileItsCopiesDoNotArrive() {
    Chain job = bench.save();
    bench.finish(job.id());
    bench.world.runFor(30_000);
    bench.world.network().filter((_, _, message) -> !message.getKeepers().hasCopy());
    bench.keepersOf(job).subList(0, 7).forEach(this::revoke);
    bench.world.runFor(30_000);
    assertThat(arrears()).filteredOn(it -> it.getSole() == 1).hasSize(1);
  }

  @ParameterizedTest(name = "the others were {0}")
  @ValueSource(strings = {"revoked", "lost"})
  void andWhileALaterCopyIsOnItsWay(String fate) {
    Chain job = bench.save();
    List<Station> spares = bench.strangersTo(job);
    spares.forEach(it -> it.machine.powerOff());
    bench.finish(job.id());
    bench.world.runFor(30_000);
    bench.world.network().filter((_, _, message) -> !message.getKeepers().hasCopy());
    List<Station> gone = bench.keepersOf(job).subList(0, 7);
    gone.forEach(fate.equals("revoked") ? this::revoke : it -> it.machine.powerOff());
    bench.world.runFor(120_000);
    spares.forEach(it -> it.machine.restart());
    for (int seconds = 0; seconds < 60; seconds++) {
      bench.world.runFor(1_000);
      assertThat(arrears()).filteredOn(it -> it.getSole() == 1).hasSize(1);
    }
  }

  /** {@code quarry revoke} waits for this. */
  @Test
  void norSoonAfterTheOthersAreBack() {
    Chain job = bench.save();
    bench.finish(job.id());
    bench.world.runFor(30_000);
    Station last = bench.keepersOf(job).getLast();
    List<Station> others = bench.up().stream().filter(it -> !it.equals(last)).toList();
    others.forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    assertThat(arrears()).singleElement().matches(it -> it.getSole() == 1);
    others.forEach(it -> it.machine.restart());
    bench.world.runFor(10_000);
    assertThat(arrears()).allMatch(it -> it.getSole() == 0);
  }

  @Test
  void butNotWhileItAsksAgainAfterADay() {
    Chain job = bench.save();
    bench.finish(job.id());
    bench.world.runFor(30_000);
    for (int seconds = 0; seconds < 37 * 3_600; seconds++) {
      bench.world.runFor(1_000);
      assertThat(arrears()).allMatch(it -> it.getSole() == 0);
    }
  }

  @Test
  void soDoesEachKeeperOfABareQuorum() {
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    bench.strangersTo(job).forEach(it -> it.machine.disk().setFull(true));
    assertThat(soleAfterRevoking(keepers.subList(0, 2))).isZero();
    assertThat(soleAfterRevoking(keepers.subList(2, 3))).isEqualTo(5);
  }

  @Test
  void andEachOfTooFewThatComeBackFromAPowerCut() {
    Chain job = bench.save();
    bench.world.runFor(10_000);
    bench.up().forEach(it -> it.machine.powerOff());
    bench.keepersOf(job).subList(0, 4).forEach(it -> it.machine.restart());
    bench.world.runFor(20_000);
    assertThat(arrears()).hasSize(4).allMatch(it -> it.getSole() == 1);
  }

  @Test
  void theOthersNameAnAbsentKeeperOnceItsJobIsShortWithoutIt() {
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    bench.strangersTo(job).forEach(it -> it.machine.powerOff());
    keepers.get(0).machine.powerOff();
    bench.world.runFor(20_000);
    assertThat(arrears()).allMatch(it -> it.getMissedCount() == 0);
    revoke(keepers.get(0));
    keepers.get(1).machine.powerOff();
    bench.world.runFor(20_000);
    Identity second = keepers.get(1).machine.identity();
    assertThat(arrears())
        .hasSize(6)
        .allMatch(it ->
            it.getMissedList().equals(List.of(second.peer().bytes(), second.owner().bytes())));
  }

  /** Summed over the peers, as soon as no revocation would wait any more. */
  private long soleAfterRevoking(List<Station> members) {
    for (Station revoked : members) {
      revoke(revoked);
      BooleanSupplier settled =
          () -> arrears().stream().allMatch(it -> it.getSeats() + it.getCopies() == 0);
      assertThat(bench.world.runUntil(settled, 120_000)).isTrue();
    }
    return arrears().stream().mapToLong(ClientReply.Arrears::getSole).sum();
  }

  private void revoke(Station revoked) {
    Charter charter =
        bench.world.cooperative().amend(body -> body.addRevoked(revoked.machine.id().bytes()));
    revoked.machine.powerOff();
    bench.up().forEach(station -> station.machine.env().trust().update(charter));
  }

  private Answer<ClientReply.Arrears> arrearsAt(Station peer, Station gateway) {
    return bench.await(
        done -> bench.laptop.client(List.of(gateway)).arrears(peer.machine.id(), done), 10_000);
  }

  private List<ClientReply.Arrears> arrears() {
    ClientRequest request =
        ClientRequest.newBuilder()
            .setGetArrears(ClientRequest.GetArrears.getDefaultInstance())
            .build();
    List<ClientReply.Arrears> told = new ArrayList<>();
    bench
        .up()
        .forEach(it ->
            it.keepers.serve(
                it.machine.identity(), request, reply -> told.add(reply.getArrears())));
    return told;
  }
}
