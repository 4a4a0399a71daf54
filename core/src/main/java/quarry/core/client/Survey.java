package quarry.core.client;

import quarry.core.keepers.Chain;
import quarry.core.kernel.Clock;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** Before a retry, finds the gateway that earlier tries left the most data with, and prefers it. */
final class Survey {
  private static final long LIMIT_MS = 1_500;

  private final Rotation rotation;
  private final Upload upload;
  private final Runnable done;
  private Clock.Timer limit = () -> {};
  private long leastBytesLeft;
  private int awaited;
  private boolean ended;

  Survey(Rotation rotation, Upload upload, Runnable done) {
    this.rotation = rotation;
    this.upload = upload;
    this.done = done;
  }

  void begin(Chain signed, ClientRequest.Save.Builder save) {
    leastBytesLeft = signed.job().blobBytes() + signed.job().inputBytes();
    awaited = rotation.count();
    limit = rotation.clock().after(LIMIT_MS, this::end);
    ClientRequest request = ClientRequest.newBuilder().setSave(save).build();
    for (int i = 0; i < rotation.count(); i++) {
      int gateway = i;
      rotation.ask(gateway, request, Errand.LIMIT_MS, reply -> read(gateway, reply), _ -> count());
    }
  }

  private void read(int gateway, ClientReply reply) {
    Errand.expect(reply, reply.hasMissing() || reply.hasReceipts());
    long bytesLeft = reply.hasMissing() ? upload.bytesLeft(reply.getMissing()) : 0;
    if (!ended && bytesLeft < leastBytesLeft) {
      leastBytesLeft = bytesLeft;
      rotation.prefer(gateway);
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
