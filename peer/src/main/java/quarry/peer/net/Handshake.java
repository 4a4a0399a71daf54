package quarry.peer.net;

import java.io.IOException;
import java.net.SocketTimeoutException;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.transport.LinkRules;
import quarry.wire.Frame;
import quarry.wire.Frame.Hello;

/** The exchange of hellos. The dialler speaks first, so an outsider learns nothing by dialling. */
final class Handshake implements Wire.Reader {
  /** Two members who have accepted each other. */
  record Met(Wire wire, Identity other, Hello hello, Hello.Purpose purpose, boolean dialled) {}

  /** Exactly one of these is called, unless {@code met} refuses, when {@code failed} follows. */
  interface Outcome {
    void met(Met met) throws Refused;

    void failed(IOException cause);
  }

  private final Wire wire;
  private final Greeter greeter;
  private final Outcome outcome;
  private final Clock.Timer timeout;
  private Hello.@Nullable Purpose dialledFor;
  private @Nullable PeerId wanted;

  Handshake(Wire wire, Greeter greeter, Clock clock, Outcome outcome) {
    this.wire = wire;
    this.greeter = greeter;
    this.outcome = outcome;
    timeout =
        clock.after(
            LinkRules.HANDSHAKE_TIMEOUT_MS,
            () -> wire.close(new SocketTimeoutException("no hello came")));
    wire.setReader(this);
  }

  void speakFirst(Hello.Purpose purpose, @Nullable PeerId wanted) {
    dialledFor = purpose;
    this.wanted = wanted;
    wire.send(greeter.hello(purpose, wanted));
  }

  @Override
  public void read(@Nullable Frame frame) {
    if (frame == null) {
      return;
    }
    timeout.cancel();
    if (frame.hasRefusal()) {
      wire.close(Refused.from(frame.getRefusal()));
      return;
    }
    try {
      Identity other =
          dialledFor == null
              ? greeter.admitDialler(frame, wire.session())
              : greeter.admit(frame, wire.session(), wanted);
      Hello hello = frame.getHello();
      Hello.Purpose purpose = dialledFor == null ? hello.getPurpose() : dialledFor;
      if (dialledFor == null) {
        // Only queued: a refusal below still drops it.
        wire.send(greeter.hello(Hello.Purpose.PEER, null));
      }
      outcome.met(new Met(wire, other, hello, purpose, dialledFor != null));
    } catch (Refused refused) {
      wire.refuse(refused);
    }
  }

  @Override
  public void closed(IOException cause) {
    timeout.cancel();
    outcome.failed(cause);
  }
}
