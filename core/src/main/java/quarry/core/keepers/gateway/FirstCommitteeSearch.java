package quarry.core.keepers.gateway;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.record.Stripes;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.SeatTokens;
import quarry.core.members.Member;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.KeepersMessage;
import quarry.wire.KeepersMessage.Willing;
import quarry.wire.Seat;

/** A gateway asks the peers closest to a place whether they would be a new job's first keepers. */
final class FirstCommitteeSearch {
  /** How many of the closest peers may be passed over. */
  static final int SPARES = 4;

  private static final long WAIT_FOR_CLOSER_MS = 300;
  private static final long RESEND_MS = 600;
  private static final long LIMIT_MS = 1_700;

  private final KeeperContext keeperContext;
  private final GatewayRequest gatewayRequest;
  private final FaultTolerance faultTolerance;
  private final KeepersMessage.Probe probe;
  private final List<Member> closest;
  private final List<PeerId> candidates;

  /** The candidates that are always on, if they can fill a widened committee. Else none. */
  private final List<PeerId> vouched;

  /** With a spare seat, if the shape and the grid have one. */
  private final int wanted;

  /** The peers that let a canvass of this gateway wait, and have answered none since. */
  private final Lru<PeerId, Boolean> laggards;

  private final Map<PeerId, Seat> seats = new HashMap<>();
  private final Map<PeerId, Willing> answers = new HashMap<>();
  private List<PeerId> seated = List.of();
  private int asked;
  private boolean patient = true;

  FirstCommitteeSearch(
      KeeperContext keeperContext,
      GatewayRequest gatewayRequest,
      long number,
      OwnerId researcher,
      ClientRequest.Reserve request,
      FaultTolerance faultTolerance,
      Lru<PeerId, Boolean> laggards) {
    this.laggards = laggards;
    this.keeperContext = keeperContext;
    this.gatewayRequest = gatewayRequest;
    this.faultTolerance = faultTolerance;
    probe =
        KeepersMessage.Probe.newBuilder()
            .setCall(number)
            .setPlace(request.getPlace())
            .setBlobBytes(request.getBlobBytes())
            .setInputShareBytes(Stripes.shareBytes(faultTolerance, request.getInputBytes()))
            .setOwnerKey(researcher.bytes())
            .build();
    closest = keeperContext.closest(request.getPlace(), faultTolerance.size() + SPARES);
    candidates = KeeperContext.peers(closest);
    List<Member> alwaysOn = closest.stream().filter(Member::isAlwaysOn).toList();
    FaultTolerance wide = faultTolerance.widened();
    // The larger quorum must not strand jobs in a small grid, so each seat needs an heir.
    boolean widens =
        request.getMayWiden()
            && !wide.equals(faultTolerance)
            && alwaysOn.size() >= wide.size()
            && keeperContext.closest(request.getPlace(), 2 * wide.size()).size() == 2 * wide.size();
    vouched = widens ? KeeperContext.peers(alwaysOn) : List.of();
    wanted =
        faultTolerance.size()
            + (faultTolerance.allowsSpare() && closest.size() > faultTolerance.size() ? 1 : 0);
  }

  void begin() {
    if (candidates.size() < faultTolerance.size()) {
      tooFew(candidates.size());
      return;
    }
    gatewayRequest.whenAnswered(this::withdrawFromUnseated);
    askUpTo(candidates.stream().anyMatch(laggards::containsKey) ? candidates.size() : mostSeats());
    gatewayRequest.after(WAIT_FOR_CLOSER_MS / 2, () -> askUpTo(candidates.size()));
    gatewayRequest.after(
        WAIT_FOR_CLOSER_MS,
        () -> {
          patient = false;
          candidates.stream()
              .limit(mostSeats())
              .filter(this::isSilent)
              .forEach(it -> laggards.put(it, true));
          conclude(false);
        });
    for (long atMs = RESEND_MS; atMs < LIMIT_MS; atMs += RESEND_MS) {
      gatewayRequest.after(
          atMs, () -> candidates.stream().filter(this::isSilent).forEach(this::ask));
    }
    gatewayRequest.after(LIMIT_MS, () -> conclude(true));
  }

  void receive(Identity from, Willing willing) {
    if (!candidates.contains(from.peer())) {
      return;
    }
    if (willing.hasBusy()) {
      askUpTo(candidates.size());
    } else {
      Malformed.unless(willing.getToken().size() == SeatTokens.BYTES, "a token has the wrong size");
      Committee.verify(
          keeperContext.signatures(),
          from,
          Statements.willing(probe.getPlace(), willing.getToken()),
          willing.getSignature());
      seats.put(
          from.peer(),
          Seat.newBuilder().setKeeper(from.credential()).setToken(willing.getToken()).build());
    }
    if (!willing.hasBusy() || !seats.containsKey(from.peer())) {
      answers.put(from.peer(), willing);
    }
    conclude(false);
  }

  private void askUpTo(int count) {
    while (asked < count) {
      ask(candidates.get(asked++));
    }
  }

  private void ask(PeerId candidate) {
    keeperContext.send(candidate, KeepersMessage.newBuilder().setProbe(probe));
  }

  private void withdrawFromUnseated() {
    var withdrawal = KeepersMessage.newBuilder().setProbe(probe.toBuilder().setWithdrawn(true));
    candidates.stream()
        .limit(asked)
        .filter(it -> !seated.contains(it) && (isSilent(it) || seats.containsKey(it)))
        .forEach(it -> keeperContext.send(it, withdrawal));
  }

  private boolean isSilent(PeerId candidate) {
    return !answers.containsKey(candidate);
  }

  /** Only for another peer, so that no spare seat is left vacant in haste. */
  private boolean mayPassOver(PeerId candidate) {
    return laggards.containsKey(candidate) && seats.size() >= wanted;
  }

  private int mostSeats() {
    return vouched.isEmpty() ? wanted : faultTolerance.widened().size();
  }

  private void conclude(boolean timeIsUp) {
    List<PeerId> willing = vouched.stream().filter(seats::containsKey).limit(mostSeats()).toList();
    long awaited = vouched.stream().filter(it -> patient && isSilent(it)).count();
    if (willing.size() == mostSeats()) {
      ClientReply.Reserved.Builder reserved = ClientReply.Reserved.newBuilder();
      willing.forEach(keeper -> seat(reserved, keeper));
      propose(reserved, faultTolerance.widened(), willing);
    } else if (willing.size() + awaited < mostSeats()) {
      concludeUnwidened(timeIsUp);
    }
  }

  private void seat(ClientReply.Reserved.Builder reserved, PeerId keeper) {
    reserved.getSeatingBuilder().addSeats(requireNonNull(seats.get(keeper)));
    reserved.addSignatures(requireNonNull(answers.get(keeper)).getSignature());
  }

  private void propose(
      ClientReply.Reserved.Builder reserved, FaultTolerance shape, List<PeerId> keepers) {
    seated = keepers;
    reserved.getSeatingBuilder().setLying(shape.lying()).setCrashed(shape.crashed());
    reserved.setCharter(keeperContext.env().trust().charter());
    gatewayRequest.answer(ClientReply.newBuilder().setReserved(reserved));
  }

  private void concludeUnwidened(boolean timeIsUp) {
    ClientReply.Reserved.Builder reserved = ClientReply.Reserved.newBuilder();
    for (PeerId candidate : candidates) {
      if (isSilent(candidate) && patient && !mayPassOver(candidate)) {
        return;
      }
      if (seats.containsKey(candidate)) {
        seat(reserved, candidate);
      }
      if (reserved.getSignaturesCount() == wanted) {
        break;
      }
    }
    if (reserved.getSignaturesCount() >= faultTolerance.size()) {
      // Nobody waits for the spare seat. A hand-over fills it when it can.
      closest.stream()
          .filter(member -> !seats.containsKey(member.peer()))
          .limit(wanted - reserved.getSignaturesCount())
          .map(
              member -> Seat.newBuilder().setKeeper(member.identity().credential()).setVacant(true))
          .forEach(reserved.getSeatingBuilder()::addSeats);
      propose(
          reserved,
          faultTolerance,
          candidates.stream().filter(seats::containsKey).limit(wanted).toList());
      return;
    }
    List<Busy> refusals =
        candidates.stream()
            .map(candidate -> answers.getOrDefault(candidate, Willing.getDefaultInstance()))
            .filter(Willing::hasBusy)
            .map(Willing::getBusy)
            .toList();
    if (timeIsUp && answers.size() < faultTolerance.size()) {
      tooFew(answers.size());
    } else if (timeIsUp || candidates.size() - refusals.size() < faultTolerance.size()) {
      gatewayRequest.answer(ClientReply.newBuilder().setBusy(explain(refusals)));
    }
  }

  /** A keeper words its refusal as if all refused. If hardly any other does, it is the cause. */
  private Busy explain(List<Busy> refusals) {
    Busy busy = commonest(refusals);
    if (busy.getCause() != Busy.Cause.DISK_FULL || candidates.size() < 4 * refusals.size()) {
      return busy;
    }
    List<String> names =
        closest.stream()
            .filter(it -> answers.containsKey(it.peer()) && !seats.containsKey(it.peer()))
            .map(it -> it.identity().ownerName())
            .toList();
    return busy.toBuilder()
        .setReason(
            "the job needs keepers of %d different members, and only %d have room for it. The disk is full on the machine of %s: ask for more disk there, or the operator for more members"
                .formatted(
                    faultTolerance.size(),
                    candidates.size() - refusals.size(),
                    String.join(" and ", names)))
        .build();
  }

  private static Busy commonest(List<Busy> refusals) {
    Map<Busy, Integer> counts = new HashMap<>();
    Busy best = refusals.getFirst();
    for (Busy refusal : refusals) {
      if (counts.merge(refusal, 1, Integer::sum) > counts.getOrDefault(best, 0)) {
        best = refusal;
      }
    }
    return best;
  }

  private void tooFew(int reached) {
    boolean raised = faultTolerance.lying() > keeperContext.charter().getLyingKeepers();
    gatewayRequest.busy(
        Busy.Cause.TOO_FEW_PEERS,
        "the job needs keepers of "
            + faultTolerance.size()
            + " different members"
            + (raised ? " at collusion " + faultTolerance.lying() : "")
            + ", and only "
            + reached
            + " can be reached: the grid is too small, or this part of it is cut off");
  }
}
