package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.client.Answer;
import quarry.core.keepers.Chain;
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

    Station revoked = bench.keepersOf(running).getFirst();
    Charter charter =
        bench.world.cooperative().amend(body -> body.addRevoked(revoked.machine.id().bytes()));
    revoked.machine.powerOff();
    bench.up().forEach(station -> station.machine.env().trust().update(charter));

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
