package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperContext;
import quarry.model.Hash;
import quarry.wire.ClientReply;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.Motion;

/**
 * The keepers do not vote on an ended job's account, so each holder has its own. Every gateway
 * picks the same one of them: the furthest that cannot be a liar's boast.
 */
final class AccountInquiry {
  private static final long WAIT_MS = 400;

  private static final Comparator<Motion.Account> FURTHEST_FIRST =
      Comparator.<Motion.Account>comparingLong(it -> -it.getProgress().getCpuMicros())
          .thenComparingLong(it -> -it.getProgress().getCheckCpuMicros())
          .thenComparingLong(Motion.Account::getEndedMs)
          .thenComparing(
              Motion.Account::toByteString, ByteString.unsignedLexicographicalComparator());

  private final KeeperContext keeperContext;
  private final GatewayRequest gatewayRequest;
  private final JobRecord record;
  private final List<PeerId> silent = new ArrayList<>();
  private final List<Motion.Account> accounts = new ArrayList<>();

  AccountInquiry(KeeperContext keeperContext, GatewayRequest gatewayRequest, JobRecord record) {
    this.keeperContext = keeperContext;
    this.gatewayRequest = gatewayRequest;
    this.record = record;
  }

  void begin(Hash id) {
    silent.addAll(
        KeeperContext.peers(
            keeperContext.closest(id.a(), FaultTolerance.of(keeperContext.charter(), 0).size())));
    var ask = KeepersMessage.Ask.newBuilder().setJobId(id.bytes()).setKnownRank(Chain.ENDED);
    List.copyOf(silent)
        .forEach(peer -> keeperContext.send(peer, KeepersMessage.newBuilder().setAsk(ask)));
    gatewayRequest.after(WAIT_MS, this::answer);
  }

  void receive(PeerId from, KeepersMessage.Tell tell) {
    // One that is still deciding tells of the end unasked.
    if ((tell.hasAccount() || tell.getRank() == 0) && silent.remove(from)) {
      if (tell.hasAccount() && tell.getAccount().getSerializedSize() <= Chain.MAX_ACCOUNT_BYTES) {
        accounts.add(tell.getAccount());
      }
      if (silent.isEmpty()) {
        answer();
      }
    }
  }

  private void answer() {
    JobRecord.Builder settled = record.toBuilder();
    accounts.stream()
        .sorted(FURTHEST_FIRST)
        .skip(keeperContext.charter().getLyingKeepers())
        .findFirst()
        .ifPresent(settled.getEndBuilder().getMotionBuilder()::setAccount);
    gatewayRequest.answer(
        ClientReply.newBuilder().setFound(ClientReply.Found.newBuilder().setRecord(settled)));
  }
}
