package quarry.core.keepers.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Trust;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.seats.ReplicaRepair;
import quarry.core.keepers.seats.SeatManager;
import quarry.core.keepers.storage.KeeperContext;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.KeepersMessage;

/**
 * Tells an operator what a peer has yet to make up for after a revocation, and what its own would
 * lose. That is this peer, or another that the operator cannot dial.
 */
public final class RevocationReport {
  private static final long PATIENCE_MS = 5_000;

  private record Asked(PeerId peer, GatewayRequest call) {}

  private final KeeperContext keeperContext;
  private final SeatManager seatManager;
  private final ReplicaRepair replicaRepair;
  private final Map<Long, Asked> asked = new HashMap<>();

  public RevocationReport(
      KeeperContext keeperContext, SeatManager seatManager, ReplicaRepair replicaRepair) {
    this.keeperContext = keeperContext;
    this.seatManager = seatManager;
    this.replicaRepair = replicaRepair;
  }

  void serve(ClientRequest.GetArrears request, GatewayRequest call) {
    if (request.getPeerKey().isEmpty()) {
      call.answer(ClientReply.newBuilder().setArrears(own()));
      return;
    }
    PeerId peer = PeerId.from(request.getPeerKey());
    Malformed.unless(keeperContext.members().isAlive(peer), "that peer is not online");
    long number = keeperContext.env().random().nextLong();
    asked.put(number, new Asked(peer, call));
    call.whenAnswered(() -> asked.remove(number));
    call.after(PATIENCE_MS, () -> call.busy(Busy.Cause.OVERLOAD, "that peer does not answer"));
    var ask =
        KeepersMessage.ArrearsAsk.newBuilder()
            .setCall(number)
            .setCharterSerial(keeperContext.charter().getSerial());
    keeperContext.send(peer, KeepersMessage.newBuilder().setArrearsAsk(ask));
  }

  /** One that has not heard of the revocation yet would say that all is well. */
  public void receive(PeerId from, KeepersMessage.ArrearsAsk ask) {
    if (keeperContext.charter().getSerial() >= ask.getCharterSerial()) {
      var tell = KeepersMessage.ArrearsTell.newBuilder().setCall(ask.getCall()).setArrears(own());
      keeperContext.send(from, KeepersMessage.newBuilder().setArrearsTell(tell));
    }
  }

  public void receive(PeerId from, KeepersMessage.ArrearsTell tell) {
    Asked question = asked.get(tell.getCall());
    if (question != null && question.peer().equals(from)) {
      question.call().answer(ClientReply.newBuilder().setArrears(tell.getArrears()));
    }
  }

  private ClientReply.Arrears own() {
    Trust trust = keeperContext.env().trust();
    long seats =
        seatManager.tenures().stream()
            .filter(CommitteeSeat::hasHeirs)
            .map(tenure -> tenure.chain().committee())
            .filter(committee ->
                committee.keepers().stream()
                    .anyMatch(it -> trust.isRevoked(it) && committee.seatOf(it.peer()) >= 0))
            .count();
    return ClientReply.Arrears.newBuilder()
        .setSeats(seats)
        .setCopies(replicaRepair.backlog())
        .setSole(countJobs(this::needsThisPeer) + replicaRepair.count(it -> it.lastCopy))
        .setScarce(
            countJobs(it -> isShortWithout(keeperContext.self(), it))
                + replicaRepair.count(it -> it.fewCopies))
        .addAllMissed(
            committees()
                .flatMap(this::missedKeepers)
                .flatMap(it -> Stream.of(it.peer().bytes(), it.owner().bytes()))
                .distinct()
                .toList())
        .build();
  }

  /** Of the jobs that may have been saved, even if no quorum has met since a restart. */
  private Stream<Committee> committees() {
    return seatManager.tenures().stream()
        .filter(tenure -> tenure.hasStarted() || tenure.hasSeenQuorum())
        .map(tenure -> tenure.chain().committee());
  }

  private long countJobs(Predicate<Committee> test) {
    return committees().filter(test).count();
  }

  private Stream<Identity> missedKeepers(Committee committee) {
    return seated(committee)
        .filter(it -> !isPresent(it.peer()) && isShortWithout(it.peer(), committee));
  }

  private boolean needsThisPeer(Committee committee) {
    return others(keeperContext.self(), committee) < committee.shape().quorum();
  }

  /** A full committee has not looked for an heir yet, so it may well find one. */
  private boolean isShortWithout(PeerId keeper, Committee committee) {
    int safe = committee.shape().quorum() + keeperContext.charter().getCrashedKeepers();
    return others(keeper, committee) < Math.min(safe, committee.shape().size() - 1);
  }

  private long others(PeerId keeper, Committee committee) {
    return seated(committee)
        .map(Identity::peer)
        .filter(it -> !it.equals(keeper) && isPresent(it))
        .count();
  }

  private boolean isPresent(PeerId peer) {
    return peer.equals(keeperContext.self()) || keeperContext.members().isAlive(peer);
  }

  private Stream<Identity> seated(Committee committee) {
    return committee.keepers().stream()
        .filter(
            it -> !keeperContext.env().trust().isRevoked(it) && committee.seatOf(it.peer()) >= 0);
  }
}
