package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Statements;
import quarry.model.Hash;
import quarry.wire.Ballot;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Fact;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;
import quarry.wire.Motion;
import quarry.wire.Outcome;
import quarry.wire.Proposal;
import quarry.wire.Refusal;
import quarry.wire.Seat;
import quarry.wire.Seating;
import quarry.wire.Stand;

/** Lying gateways and keepers. AgreementTest has those that vote two ways. */
class LiarsTest {
  private static final Outcome FALSE =
      Outcome.newBuilder().setValue(ByteString.copyFromUtf8("41")).build();

  private static final ByteString TOKEN = ByteString.copyFrom(new byte[16]);

  @Test
  void aGatewayCannotSeatItsFriendsIfTheClientKnowsAnotherPeer() {
    Bench bench = new Bench(1, 60).start();
    Station liar = bench.stations.getFirst();
    List<Station> friends = bench.stations.subList(0, 8);
    liar.gatewayLie =
        (request, reply) -> {
          if (!request.hasReserve()) {
            return reply;
          }
          ClientReply.Reserved.Builder reserved = reply.getReserved().toBuilder().clearSignatures();
          reserved.setSeating(seating(friends));
          Hash digest = Statements.willing(request.getReserve().getPlace(), TOKEN);
          friends.forEach(friend -> reserved.addSignatures(sign(friend, digest)));
          return ClientReply.newBuilder().setReserved(reserved).build();
        };
    assertThat(bench.keepersOf(bench.save(liar))).isNotEqualTo(friends);

    // The control, and the stated limit: with no second opinion, the friends are seated.
    Bench.Attempt alone = bench.submit(bench.laptop.client(List.of(liar)), bench.draft());
    assertThat(bench.keepersOf(Chain.verify(alone.ticket, bench.signatures()))).isEqualTo(friends);
  }

  @Test
  void aLyingWitnessCannotBlockASubmission() {
    Bench bench = new Bench(1, 16).start();
    bench.stations.get(1).gatewayLie =
        (_, _) -> ClientReply.newBuilder().setNominees(ClientReply.Nominees.newBuilder()).build();
    Client client = bench.laptop.client(bench.stations.subList(0, 3));
    assertThat(bench.submit(client, bench.draft()).reply).isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void oneGatewaysRefusalIsNotFinalButTwoAre() {
    Bench bench = new Bench(1, 16).start();
    List<Station> gateways = bench.stations.subList(0, 3);
    ClientReply busy = ClientReply.newBuilder().setBusy(Busy.newBuilder().setReason("no")).build();
    ClientReply refused = ClientReply.newBuilder().setRefused("no").build();
    for (Station liar : gateways) {
      gateways.forEach(it -> it.gatewayLie = (_, _) -> it.equals(liar) ? refused : busy);
      assertThat(bench.submit(bench.laptop.client(gateways), bench.draft()).reply)
          .isInstanceOf(Submitted.Busy.class);

      gateways.forEach(it -> it.gatewayLie = (_, _) -> it.equals(liar) ? busy : refused);
      assertThat(bench.submit(bench.laptop.client(gateways), bench.draft()).reply)
          .isInstanceOf(Submitted.Refused.class);
    }
  }

  @Test
  void aGatewaysFalseWordOnASignedJobIsNeverBelieved() {
    Bench bench = new Bench(1, 8).start();
    Station liar = bench.stations.getFirst();
    List<UnaryOperator<ClientReply.Receipts.Builder>> lies =
        List.of(
            r -> r.removeReceipts(0),
            r -> r.setReceipts(0, r.getReceipts(1)),
            r -> r.setReceipts(0, r.getReceipts(0).toBuilder().setSignature(TOKEN)),
            r -> r.clearReceipts().setRefusal(Refusal.newBuilder().setReason("no room")));
    List<UnaryOperator<ClientReply>> replies = new ArrayList<>();
    for (UnaryOperator<ClientReply.Receipts.Builder> lie : lies) {
      replies.add(reply ->
          reply.toBuilder().setReceipts(lie.apply(reply.getReceipts().toBuilder())).build());
    }
    replies.add(_ -> ClientReply.newBuilder().setBusy(Busy.newBuilder().setReason("no")).build());
    replies.add(_ -> ClientReply.newBuilder().setRefused("no").build());
    for (UnaryOperator<ClientReply> lie : replies) {
      liar.gatewayLie = (request, reply) -> request.hasSave() ? lie.apply(reply) : reply;
      assertThat(bench.submit(bench.laptop.client(List.of(liar)), bench.draft()).reply)
          .isInstanceOf(Submitted.Unknown.class);
      bench.save(liar);
    }
  }

  @Test
  void aGatewayCannotForgeSwapHideOrDenyAResult() {
    Bench bench = new Bench(1, 12).start();
    Station liar = bench.stations.getFirst();
    Chain job = bench.save();
    Chain other = bench.save();
    bench.finish(job.id());
    bench.finish(other.id(), FALSE);
    Chain ended = bench.end(job.id());
    ClientReply.Found.Builder forged = ClientReply.Found.newBuilder().setRecord(ended.record());
    // Even a certificate from a bloc larger than f does not change a decided result.
    Fact certified =
        Station.certify(job.job(), FALSE, bench.stations.stream().map(Station::signer).toList());
    forged.getRecordBuilder().getEndBuilder().getMotionBuilder().setOutcome(certified);
    List<ClientReply.Builder> lies =
        List.of(
            ClientReply.newBuilder().setFound(forged),
            found(bench.end(other.id())),
            found(job),
            ClientReply.newBuilder().setRefused("no such job"),
            ClientReply.newBuilder());
    for (ClientReply.Builder lie : lies) {
      liar.gatewayLie = (_, _) -> lie.build();
      bench.assertAnswer(job.id(), liar);
    }
  }

  @Test
  void aGatewayCannotLeaveAJobOutOfTheList() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save(bench.draft().setName("tides"));
    bench.world.runFor(1_000);
    Station liar = bench.stations.getFirst();
    liar.gatewayLie =
        (_, reply) -> reply.toBuilder().setJobs(ClientReply.Jobs.getDefaultInstance()).build();
    assertThat(bench.<Answer<Hash>>await(done -> bench.client(liar).resolve("tides", done), 10_000))
        .isEqualTo(new Answer.Got<>(job.id()));
  }

  @Test
  void aKeeperCannotEndAJobWithAFalseValueOrCancellation() {
    Bench bench = new Bench(1, 12).start();
    Chain job = bench.save();
    bench.world.runFor(1_000);
    Station liar = bench.keepersOf(job).getFirst();
    Fact hisWord = Station.certify(job.job(), FALSE, List.of(liar.signer(), liar.signer()));
    propose(bench, job, liar, Motion.newBuilder().setOutcome(hisWord), List.of());
    Hash cancellation = Statements.cancellation(job.id());
    propose(
        bench,
        job,
        liar,
        Motion.newBuilder().setCancellation(liar.signer().sign(cancellation)),
        List.of());
    Client stranger = new Laptop(bench).client(bench.stations);
    assertThat(bench.<Answer<JobStatus>>await(done -> stranger.cancel(job.id(), done), 1_000))
        .isEqualTo(new Answer.Refused<>("only its owner can cancel a job"));
    bench.world.runFor(10_000);
    assertThat(bench.count("peer_messages_malformed")).isEqualTo(14);
    assertThat(bench.status(job.id()).chain().hasEnded()).isFalse();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aKeeperCannotUnseatTheLivingOrGiveADeadOnesSeatToAFarFriend() {
    Bench bench = new Bench(1, 60).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    Station liar = keepers.getLast();
    List<Station> order =
        liar
            .membership
            .members()
            .closestAcrossCampuses(Job.keepersKey(job.id().a()), 60, _ -> true)
            .stream()
            .map(m -> bench.stations.stream().filter(s -> s.machine.id().equals(m.peer())).toList())
            .map(List::getFirst)
            .toList();
    proposeSuccessor(bench, job, liar, 0, order.get(8));
    bench.world.runFor(20_000);
    assertThat(bench.seated(job.id()).epoch()).isZero();

    keepers.getFirst().machine.crash();
    proposeSuccessor(bench, job, liar, 0, order.getLast());
    bench.awaitWholeCommittee(job.id(), 10_000);
    assertThat(bench.keepersOf(bench.seated(job.id())).getFirst()).isEqualTo(order.get(8));
  }

  @Test
  void aLyingKeeperAndTwoLossesTogetherDoNotStopAJob() {
    List<UnaryOperator<KeepersMessage>> lies =
        List.of(
            // Gives its receipt, and then does nothing.
            m -> m.hasWilling() || m.hasTell() ? m : null,
            // Answers the roll call, but never votes, accepts or copies.
            m -> m.hasWilling() || m.hasTell() ? m : stand(m, s -> bare(s)),
            // Is for ever catching up, which ends views.
            m ->
                m.hasStand()
                    ? stand(m, s -> bare(s).setStatus(Stand.Status.BEHIND).setClosed(true))
                    : m,
            // Claims a later record that it never sends.
            m ->
                m.hasTell() && !m.getTell().getReceipt().isEmpty() && m.getTell().hasRecord()
                    ? m.toBuilder()
                        .setTell(m.getTell().toBuilder().clearRecord().setRank(99))
                        .build()
                    : m);
    for (int run = 0; run < 4 * lies.size(); run++) {
      Bench bench = new Bench(run, 8);
      Station liar = bench.stations.getFirst();
      UnaryOperator<KeepersMessage> lie = lies.get(run % lies.size());
      liar.machine.wrap(env ->
          env.withNetwork((to, message) -> {
            KeepersMessage told = message.hasKeepers() ? lie.apply(message.getKeepers()) : null;
            if (told != null) {
              env.network().send(to, Message.newBuilder().setKeepers(told).build());
            } else if (!message.hasKeepers()) {
              env.network().send(to, message);
            }
          }));
      bench.start();
      Chain job = bench.save();
      bench.stations.subList(1, 3).forEach(station -> station.machine.powerOff());
      for (int i = 0; i < 3; i++) {
        bench.join();
      }
      bench.world.runFor(run * 2_000L);
      bench.finish(job.id());
      bench.assertAnswer(job.id());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplayOfAForgottenJobBetweenPeersRunsNothing(boolean tombstonesAreLost) {
    Bench bench = new Bench(1, 10);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(30_000));
    bench.start();
    Chain job = bench.save();
    bench.<Answer<JobStatus>>await(done -> bench.client().cancel(job.id(), done), 10_000);
    bench.world.runFor(60_000);
    if (tombstonesAreLost) {
      bench.stations.forEach(station -> station.erase("keeper_tombstones_1"));
      bench.world.runFor(100);
    }
    bench.ran.clear();
    KeepersMessage.Builder copy =
        KeepersMessage.newBuilder()
            .setCopy(KeepersMessage.Copy.newBuilder().setRecord(job.record()));
    bench.keepersOf(job).forEach(keeper -> send(bench.strangersTo(job).getFirst(), keeper, copy));
    bench.finish(job.id());
    bench.world.runFor(20_000);
    assertThat(bench.ran).isEmpty();
    // With its tombstone, a keeper does not even take the seat.
    assertThat(bench.count("keepers_abandoned") > 0).isEqualTo(tombstonesAreLost);
    assertThat(bench.stations).allMatch(station -> station.keepers.seats().isEmpty());
  }

  @Test
  void emptyAndMisshapenRequestsAreRefused() {
    Bench bench = new Bench(1, 8).start();
    List<ClientRequest.Builder> requests =
        List.of(
            ClientRequest.newBuilder(),
            ClientRequest.newBuilder().setSave(ClientRequest.Save.newBuilder()),
            ClientRequest.newBuilder().setFind(ClientRequest.Find.newBuilder()),
            ClientRequest.newBuilder().setGetChunk(ClientRequest.GetChunk.newBuilder()),
            ClientRequest.newBuilder()
                .setReserve(ClientRequest.Reserve.newBuilder().setCollusion(-1)));
    for (ClientRequest.Builder request : requests) {
      Station gateway = bench.stations.getFirst();
      ClientReply reply = bench.await(d -> bench.laptop.call(gateway, request.build(), d), 1_000);
      assertThat(reply.getRefused()).isNotEmpty();
    }
  }

  private static Stand.Builder bare(Stand.Builder stand) {
    return stand.clearPrepare().clearCommit().clearTimeout().clearLock().clearClosed();
  }

  private static KeepersMessage stand(KeepersMessage message, UnaryOperator<Stand.Builder> lie) {
    return message.hasStand()
        ? message.toBuilder().setStand(lie.apply(message.getStand().toBuilder())).build()
        : null;
  }

  /** With every receipt in order, so that only the keepers' own judgement stands in the way. */
  private static void proposeSuccessor(
      Bench bench, Chain job, Station liar, int seat, Station friend) {
    List<Station> next = new ArrayList<>(bench.keepersOf(job));
    next.set(seat, friend);
    List<Ballot> receipts = new ArrayList<>();
    for (int i = 0; i < next.size(); i++) {
      ByteString signature = sign(next.get(i), Statements.receipt(job.id(), 1, TOKEN));
      receipts.add(Ballot.newBuilder().setSeat(i).setSignature(signature).build());
    }
    propose(bench, job, liar, Motion.newBuilder().setSuccessor(seating(next)), receipts);
  }

  private static void propose(
      Bench bench, Chain job, Station liar, Motion.Builder motion, List<Ballot> receipts) {
    Proposal.Builder proposal =
        Proposal.newBuilder().setJobId(job.id().bytes()).setMotion(motion).addAllReceipts(receipts);
    for (Station keeper : bench.keepersOf(job)) {
      if (!keeper.equals(liar)) {
        send(liar, keeper, KeepersMessage.newBuilder().setProposal(proposal));
      }
    }
  }

  private static void send(Station from, Station to, KeepersMessage.Builder message) {
    from.machine
        .env()
        .network()
        .send(to.machine.id(), Message.newBuilder().setKeepers(message).build());
  }

  private static Seating seating(List<Station> keepers) {
    Seating.Builder seating = Seating.newBuilder().setLying(1).setCrashed(2);
    for (Station keeper : keepers) {
      seating.addSeats(
          Seat.newBuilder().setKeeper(keeper.machine.identity().credential()).setToken(TOKEN));
    }
    return seating.build();
  }

  private static ByteString sign(Station signer, Hash digest) {
    return signer.signer().sign(digest).getBytes();
  }

  private static ClientReply.Builder found(Chain chain) {
    return ClientReply.newBuilder()
        .setFound(ClientReply.Found.newBuilder().setRecord(chain.record()));
  }
}
