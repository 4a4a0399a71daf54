package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Trust;
import quarry.core.job.Electorate;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Statements;
import quarry.core.kernel.Clock;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/**
 * Gets a first committee. Nothing is signed yet, so "busy" is true whatever a gateway does. One
 * gateway proposes, and b others must nominate the same keepers: a liar cannot seat its friends.
 */
final class Reservation extends GatewayRetry<Reservation.Result> {
  static final long RESERVE_LIMIT_MS = 5_000;

  /** A hearing may run past that limit, if it leaves this long to save the job. */
  private static final long LEFT_TO_SAVE_MS = 2_000;

  /** Short, as asking twice costs nothing, and two dead gateways must leave time for a third. */
  static final long PROPOSER_PATIENCE_MS = 1_000;

  /** After this long further witnesses are asked as well. */
  private static final long WITNESS_PATIENCE_MS = 400;

  private static final int MAX_WITNESSES = 64;
  private static final int MAX_TESTIMONIES = 8;
  private static final long MAX_RETRY_AFTER_MS = 600_000;

  /** Exactly one of the two is present. */
  record Result(@Nullable Committee committee, @Nullable Submitted failure) {}

  private final Trust trust;
  private final ClientRequest.Reserve request;
  private final BitSet saidNo = new BitSet();
  private final BitSet refused = new BitSet();
  private @Nullable Submitted failure;
  private long hearingsUntilMs;

  Reservation(
      GatewayRotation rotation, Trust trust, ClientRequest.Reserve request, Consumer<Result> done) {
    super(rotation, done);
    this.trust = trust;
    this.request = request;
  }

  /** Begins, within the time that the whole submission has. */
  void reserve(long submitLimitMs) {
    long limitMs = Math.min(RESERVE_LIMIT_MS, submitLimitMs);
    hearingsUntilMs = clock.nowMs() + Math.max(limitMs, submitLimitMs - LEFT_TO_SAVE_MS);
    start(limitMs);
  }

  @Override
  void attempt(int gateway) {
    int turn = turn();
    ask(
        gateway,
        ClientRequest.newBuilder().setReserve(request).build(),
        PROPOSER_PATIENCE_MS,
        reply -> read(gateway, turn, reply));
  }

  @Override
  Result giveUp(String lastTrouble) {
    return new Result(null, failure != null ? failure : new Submitted.Unreachable(lastTrouble));
  }

  private void read(int gateway, int turn, ClientReply reply) {
    if (reply.hasReserved()) {
      new Hearing(gateway, turn, verify(reply.getReserved())).begin();
      return;
    }
    if (reply.hasBusy()) {
      Busy busy = reply.getBusy();
      long retryAfterMs = Math.clamp(busy.getRetryAfterMs(), 1_000, MAX_RETRY_AFTER_MS);
      failure = new Submitted.Busy(busy.getCause(), plain(busy.getReason()), retryAfterMs);
      saidNo.set(gateway);
    } else if (reply.hasRefused()) {
      refused.set(gateway);
      saidNo.set(gateway);
      // A refusal tells the researcher not to try again, so one liar's word is not enough.
      if (refused.cardinality() > Math.min(shape().lying(), rotation.count() - 1)) {
        finish(new Result(null, new Submitted.Refused(plain(reply.getRefused()))));
        return;
      }
    }
    // One more than may lie, and one for a gateway that is in trouble of its own.
    if (failure != null && (saidNo.cardinality() > shape().lying() + 1 || hasTriedAll())) {
      finish(new Result(null, failure));
      return;
    }
    throw unexpected(reply);
  }

  private FaultTolerance shape() {
    return FaultTolerance.of(trust.charter().getBody(), request.getCollusion());
  }

  private Committee verify(ClientReply.Reserved reserved) {
    trust.update(reserved.getCharter());
    Committee committee =
        new Committee(reserved.getSeating(), trust.signatures())
            .drawnFrom(Electorate.asOf(clock.wallMs()));
    boolean isWide =
        committee.shape().equals(shape().widened())
            && committee.keepers().stream()
                .allMatch(it -> it.credential().getMember().getBody().getAlwaysOn());
    FaultTolerance shape = isWide ? shape().widened() : shape();
    // Only a spare seat may be vacant, and it is the last.
    int signers = shape.size() + (committee.shape().spare() == FaultTolerance.Spare.SEATED ? 1 : 0);
    Malformed.unless(
        committee.shape().withoutSpare().equals(shape) && reserved.getSignaturesCount() == signers,
        "a peer proposed a committee of the wrong size");
    for (int seat = 0; seat < signers; seat++) {
      Malformed.unless(trust.admits(committee.keepers().get(seat)), "a keeper is not a member");
      committee.verify(
          seat,
          Statements.willing(request.getPlace(), committee.token(seat)),
          reserved.getSignatures(seat));
    }
    return committee;
  }

  /** Asks other gateways whom they would pick, until enough agree or none is left. */
  private final class Hearing {
    private final int proposer;
    private final int turn;
    private final Committee committee;
    private final Queue<Integer> witnesses = new ArrayDeque<>();
    private final BitSet open = new BitSet();
    private int agreed;
    private int objected;
    private boolean closed;

    Hearing(int proposer, int turn, Committee committee) {
      this.turn = turn;
      this.proposer = proposer;
      this.committee = committee;
    }

    void begin() {
      IntStream.range(1, rotation.count())
          .mapToObj(i -> (proposer + i) % rotation.count())
          .sorted(
              Comparator.comparing(rotation.roll()::isSilent)
                  .thenComparing(rotation.roll()::isDoubtful))
          .limit(MAX_WITNESSES)
          .forEach(witnesses::add);
      // The gateways that were silent as proposers take their time again as witnesses.
      allow(Math.max(0, hearingsUntilMs - clock.nowMs()));
      proceed(shape().lying());
    }

    private void proceed(int toAsk) {
      if (closed || isFinished()) {
        return;
      }
      boolean enough = agreed >= shape().lying();
      int hopeful = 0;
      while (!enough
          && hopeful < toAsk
          && !witnesses.isEmpty()
          && agreed + objected < MAX_TESTIMONIES) {
        int witness = witnesses.remove();
        hopeful += rotation.roll().isSilent(witness) ? 0 : 1;
        askWitness(witness);
      }
      if (!enough && !open.isEmpty()) {
        return;
      }
      closed = true;
      // A liar cannot silence an honest witness, so silence is no objection.
      if ((enough || objected == 0) && committee.keepers().stream().allMatch(trust::admits)) {
        rotation.prefer(proposer);
        finish(new Result(committee, null));
      } else {
        String why = "peers disagree about who should keep the job";
        failure = new Submitted.Busy(Busy.Cause.TOO_FEW_PEERS, why, 5_000);
        moveOn(turn, why);
      }
    }

    private void askWitness(int gateway) {
      open.set(gateway);
      Clock.Timer overdue = clock.after(WITNESS_PATIENCE_MS, () -> proceed(2));
      // A late reply settles a witness a second time.
      Runnable settle =
          () -> {
            overdue.cancel();
            open.clear(gateway);
            proceed(2);
          };
      rotation.ask(
          gateway,
          ClientRequest.newBuilder().setNominate(request).build(),
          // Silence counts as assent only after every witness has had ample time.
          PATIENCE_MS,
          reply -> {
            Malformed.unless(reply.hasNominees(), "a peer nominated nobody");
            List<ByteString> owners = reply.getNominees().getOwnerKeysList();
            trust.update(reply.getNominees().getCharter());
            if (committee.keepers().stream().allMatch(k -> owners.contains(k.owner().bytes()))) {
              agreed++;
            } else {
              objected++;
            }
            settle.run();
          },
          _ -> settle.run());
    }
  }
}
