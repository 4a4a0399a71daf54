package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quarry.core.identity.PeerId;
import quarry.core.keepers.consensus.ConsensusReplica;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.kernel.Clock;
import quarry.wire.Ballot;
import quarry.wire.ClientReply;
import quarry.wire.KeepersMessage;
import quarry.wire.KeepersMessage.Ask;

/** Has a job's first keepers save it, and collects the receipts of whoever keeps it now. */
final class SaveInquiry extends CommitteeQuery {

  /** A list is only a report, so the answer does not wait long for it. */
  static final long LISTING_WAIT_MS = 300;

  private static final long STAND_IN_AFTER_MS = 600;

  /** The holders of the owner's list that have been sent the job's line, and not confirmed it. */
  private final List<PeerId> unlisted = new ArrayList<>(0);

  /** The gateway's saves that wait for such holders, which may go on after their answers. */
  private final List<SaveInquiry> posting;

  private final Map<PeerId, ByteString> witnesses = new LinkedHashMap<>();

  /** The last word of each keeper that has the record, and still lacks some of its files. */
  private final Map<PeerId, KeepersMessage.Tell> lacking = new HashMap<>();

  private Clock.Timer overdue = () -> {};
  private int listed;
  private boolean posted;
  private boolean saved;

  SaveInquiry(KeeperContext context, GatewayRequest call, Chain signed, List<SaveInquiry> posting) {
    super(context, call, signed.id(), signed);
    this.posting = posting;
  }

  void begin() {
    call.after(LIMIT_MS, this::answer);
    round();
  }

  @Override
  void complete(Ask.Builder ask, Chain known, PeerId peer) {
    int seat = known.committee().seatOf(peer);
    if (known.rank() == 1 && seat >= 0 && !serving.containsKey(seat)) {
      ask.setSave(known.record());
    }
    // Not at first, since nearly every job gets its receipts.
    ask.setWasSaved(asked.contains(peer));
  }

  @Override
  boolean hear(Chain known, PeerId from, KeepersMessage.Tell tell) {
    int seat = known.committee().seatOf(from);
    if (tell.getHasFiles() || tell.hasRefusal() || !tell.getReceipt().isEmpty()) {
      lacking.remove(from);
    } else {
      lacking.put(from, tell);
    }
    if (seat >= 0 && !tell.getSaved().isEmpty()) {
      known.committee().verify(seat, Statements.saved(id), tell.getSaved());
      witnesses.put(from, tell.getSaved());
    }
    return false;
  }

  private List<Ballot> witnesses() {
    Committee committee = Objects.requireNonNull(chain).committee();
    return witnesses.entrySet().stream()
        .map(it -> ConsensusReplica.ballot(committee.seatOf(it.getKey()), it.getValue()))
        .filter(ballot -> ballot.getSeat() >= 0)
        .toList();
  }

  @Override
  boolean hasMoreToAsk() {
    return true;
  }

  @Override
  void conclude() {
    Chain known = Objects.requireNonNull(chain);
    FaultTolerance shape = known.committee().shape();
    // So that the owner's next command finds the job by its name.
    if (!posted && (known.hasEnded() || serving.size() >= shape.quorum())) {
      posted = true;
      unlisted.addAll(context.listHolders(known.job().owner()));
      unlisted.forEach(
          peer -> context.send(peer, KeepersMessage.newBuilder().setListing(known.listing())));
      posting.add(this);
      overdue =
          context
              .env()
              .clock()
              .after(
                  STAND_IN_AFTER_MS,
                  () -> {
                    call.whenAnswered(() -> posting.remove(this));
                    if (call.isAnswered()) {
                      posting.remove(this);
                    }
                    postToStandIns(known);
                  });
    }
    if (!known.hasEnded() && serving.size() < shape.receipts()) {
      return;
    }
    if (listed > context.charter().getLyingKeepers()) {
      answer();
    } else if (!saved) {
      saved = true;
      call.after(LISTING_WAIT_MS, this::answer);
    }
  }

  void listed(PeerId holder) {
    if (unlisted.remove(holder)) {
      listed++;
      if (unlisted.isEmpty()) {
        overdue.cancel();
        posting.remove(this);
      }
      conclude();
    }
  }

  /**
   * Holders that were away for seconds answer before their repair, with a name's older job. If the
   * others are then silent, these peers are asked too.
   */
  private void postToStandIns(Chain known) {
    List<PeerId> holders = context.listHolders(known.job().owner());
    context.closestToList(known.job().owner(), 2 * holders.size()).stream()
        .filter(peer -> !holders.contains(peer))
        .forEach(
            peer -> context.send(peer, KeepersMessage.newBuilder().setListing(known.listing())));
  }

  /**
   * Whether the receipts wait for bytes that are coming. Only then does the client's clock stop.
   */
  private boolean isCopying() {
    Committee committee = Objects.requireNonNull(chain).committee();
    FaultTolerance shape = committee.shape();
    List<KeepersMessage.Tell> awaited =
        committee.seatedPeers().stream().map(lacking::get).filter(Objects::nonNull).toList();
    // Too few to save the job are waited for only while their bytes are seen to move.
    boolean moves = committee.peers().stream().anyMatch(context.env().network()::isMidTransfer);
    return awaited.stream().anyMatch(tell -> moves || !tell.getIsStuck())
        && serving.size() + awaited.size() >= (moves ? shape.quorum() : shape.receipts());
  }

  private void answer() {
    call.answer(
        ClientReply.newBuilder()
            .setReceipts(
                ClientReply.Receipts.newBuilder()
                    .setRecord(Objects.requireNonNull(chain).record())
                    .addAllReceipts(receipts())
                    .addAllWitnesses(witnesses())
                    .setRefusal(refusal)
                    .setCopying(isCopying())));
  }
}
