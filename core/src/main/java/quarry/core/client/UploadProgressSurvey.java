package quarry.core.client;

import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Clock;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** Before a retry, finds the gateway that earlier tries left the most data with, and prefers it. */
final class UploadProgressSurvey {
  private static final long LIMIT_MS = 1_500;

  private final GatewayRotation gatewayRotation;
  private final Upload upload;
  private final Runnable done;
  private Clock.Timer limit = () -> {};
  private long leastBytesLeft;
  private int awaited;
  private boolean ended;

  UploadProgressSurvey(GatewayRotation gatewayRotation, Upload upload, Runnable done) {
    this.gatewayRotation = gatewayRotation;
    this.upload = upload;
    this.done = done;
  }

  void begin(Chain signed, ClientRequest.Save.Builder save) {
    leastBytesLeft = signed.job().blobBytes() + signed.job().inputBytes();
    awaited = gatewayRotation.count();
    limit = gatewayRotation.clock().after(LIMIT_MS, this::end);
    ClientRequest request = ClientRequest.newBuilder().setSave(save).build();
    for (int i = 0; i < gatewayRotation.count(); i++) {
      int gateway = i;
      gatewayRotation.ask(
          gateway, request, GatewayRetry.LIMIT_MS, reply -> read(gateway, reply), _ -> count());
    }
  }

  private void read(int gateway, ClientReply reply) {
    GatewayRetry.expect(reply, reply.hasMissing() || reply.hasReceipts());
    long bytesLeft = reply.hasMissing() ? upload.bytesLeft(reply.getMissing()) : 0;
    if (!ended && bytesLeft < leastBytesLeft) {
      leastBytesLeft = bytesLeft;
      gatewayRotation.prefer(gateway);
    }
    count();
  }

  private void count() {
    if (--awaited == 0 || leastBytesLeft == 0) {
      end();
    }
  }

  private void end() {
    if (!ended) {
      ended = true;
      limit.cancel();
      done.run();
    }
  }
}
