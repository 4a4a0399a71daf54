package quarry.core.keepers.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quarry.core.keepers.storage.Admission;
import quarry.core.kernel.Clock;
import quarry.wire.Busy;
import quarry.wire.ClientReply;

/**
 * A client's request that a gateway is working on. It is answered once, and its timers then stop.
 */
final class GatewayRequest {
  private final Clock clock;
  private final Consumer<ClientReply> reply;
  private final List<Runnable> cleanUps = new ArrayList<>();
  private boolean answered;

  GatewayRequest(Clock clock, Consumer<ClientReply> reply) {
    this.clock = clock;
    this.reply = reply;
  }

  void after(long delayMs, Runnable action) {
    if (!answered) {
      whenAnswered(clock.after(delayMs, action)::cancel);
    }
  }

  void whenAnswered(Runnable cleanUp) {
    cleanUps.add(cleanUp);
  }

  boolean isAnswered() {
    return answered;
  }

  void answer(ClientReply.Builder answer) {
    if (!answered) {
      answered = true;
      cleanUps.forEach(Runnable::run);
      reply.accept(answer.build());
    }
  }

  void busy(Busy.Cause cause, String reason) {
    answer(ClientReply.newBuilder().setBusy(Admission.busy(cause, reason)));
  }
}
