package quarry.peer.net;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.RateLimit;
import quarry.core.kernel.SlowSenderDetector;
import quarry.core.transport.Connection;
import quarry.core.transport.LinkRules;
import quarry.core.transport.LinkTimers;
import quarry.peer.keys.Address;
import quarry.wire.Frame;
import quarry.wire.Frame.Hello;
import quarry.wire.Frame.Signal;
import quarry.wire.MemberCertificate;

/**
 * A wire to a known member. It notices silence, and ends without loss when either side retires it.
 * Time is counted in ticks, so this machine's own sleep is never taken for the other's silence.
 */
final class Link implements Connection<Frame>, Wire.Reader {
  /** Who is told what happens on links. */
  interface Listener {
    void opened(Link link);

    /** As {@link Receiver#findRenewal}. No link is made for it. */
    default void findRenewal(Identity member, Consumer<MemberCertificate> done) {}

    void received(Link link, Frame frame);

    /** It takes no more frames, because one side has retired it. */
    void retired(Link link);

    void closed(Link link, IOException cause);
  }

  /** Two members who have accepted each other. */
  record Met(Wire wire, Identity other, Hello hello, Hello.Purpose purpose, boolean dialled) {}

  private static final int STALLED_AFTER_TICKS = 30;
  private static final int ASKS_FROM_PROTOCOL = 7;

  /** A part of a large frame is only copied, and holding it up would hold up heartbeats too. */
  private static final double PART_COST = 0.1;

  private final Wire wire;
  private final Identity other;
  private final Hello hello;
  private final Hello.Purpose purpose;
  private final boolean dialled;
  private final long openedMs;
  private final Clock clock;
  private final RateLimit rate;
  private final Listener listener;
  private final SlowSenderDetector slowSenderDetector = new SlowSenderDetector();

  private final LinkTimers timers;
  private int stalledTicks;
  private int missingBytes;

  private boolean retired;
  private boolean byeSent;
  private @Nullable Runnable onSign;

  Link(Met met, Clock clock, RateLimit rate, Listener listener) {
    wire = met.wire();
    other = met.other();
    hello = met.hello();
    purpose = met.purpose();
    dialled = met.dialled();
    openedMs = clock.nowMs();
    this.clock = clock;
    timers = new LinkTimers(clock);
    this.rate = rate;
    this.listener = listener;
  }

  Wire wire() {
    return wire;
  }

  Identity other() {
    return other;
  }

  @Override
  public PeerId peer() {
    return other.peer();
  }

  Address remote() {
    return Address.of(wire.remote());
  }

  /** The other side's hello. */
  Hello hello() {
    return hello;
  }

  @Override
  public long instance() {
    return hello().getInstance();
  }

  boolean isClient() {
    return purpose == Hello.Purpose.CLIENT;
  }

  @Override
  public boolean wasDialledHere() {
    return dialled;
  }

  @Override
  public long ageMs() {
    return clock.nowMs() - openedMs;
  }

  @Override
  public int idleTicks() {
    return timers.idleTicks();
  }

  @Override
  public boolean wasDisplaced() {
    return timers.wasDisplaced();
  }

  double dispensability() {
    return timers.dispensability();
  }

  boolean isRetired() {
    return retired;
  }

  /** Whether a sign of life is overdue. */
  @Override
  public boolean isSuspect() {
    return timers.isSuspect();
  }

  /** Whether a long frame has lately crossed it slowly, in either direction. */
  boolean isSlow() {
    return sendsSlowly() || timers.isReadSlowly();
  }

  /** Whether either side has lately said that it has such a link. */
  @Override
  public boolean isCrowded() {
    return timers.isCrowded();
  }

  /** Tells the other side that answers may be late: now, or in one write with the next frame. */
  void tellCrowded(boolean now) {
    if (!isClient() && !byeSent) {
      timers.noteCrowded();
      if (now) {
        sendCrowdedNews();
      }
    }
  }

  private void sendCrowdedNews() {
    if (timers.takeCrowdedNews()) {
      wire.send(signal(Signal.CROWDED));
    }
  }

  boolean sendsSlowly() {
    return slowSenderDetector.isSlow(clock.nowMs());
  }

  @Override
  public void send(Frame frame) {
    // A client may be stopped at a terminal for as long as its user likes.
    LinkTimers.Ask ask = timers.sent(!isClient(), mayAskWith(frame));
    sendCrowdedNews();
    wire.send(
        switch (ask) {
          case NOTHING -> frame;
          case SIGN_UNLESS_CROSSED ->
              frame.toBuilder().setAsk(Frame.Ask.SIGN_UNLESS_CROSSED).build();
          case SIGN -> frame.toBuilder().setAsk(Frame.Ask.SIGN).build();
        });
  }

  /** A ping is answered anyway, and a large frame is read only when all of it has come. */
  private boolean mayAskWith(Frame frame) {
    return hello.getNewestVersion() >= ASKS_FROM_PROTOCOL
        && !(frame.hasSignal() && frame.getSignal() == Signal.PING)
        && Packets.isSmall(frame.getSerializedSize() + LinkRules.ASK_BYTES);
  }

  private static LinkTimers.Ask askOf(@Nullable Frame frame) {
    return switch (frame == null ? Frame.Ask.NOTHING : frame.getAsk()) {
      case NOTHING, UNRECOGNIZED -> LinkTimers.Ask.NOTHING;
      case SIGN_UNLESS_CROSSED -> LinkTimers.Ask.SIGN_UNLESS_CROSSED;
      case SIGN -> LinkTimers.Ask.SIGN;
    };
  }

  /** Keeps the link open at both ends and in the routers between, and finds out if it is dead. */
  void ping() {
    send(signal(Signal.PING));
  }

  /** Runs the action when the other side is next heard from. */
  void onNextSign(Runnable action) {
    onSign = action;
  }

  /** Closes once both sides have sent all that they had queued. */
  @Override
  public void retire() {
    if (isClient()) {
      wire.close(new IOException("idle"));
    } else if (!retired) {
      retired = true;
      listener.retired(this);
      sayByeWhenDrained();
    }
  }

  void tick() {
    int missing = wire.decoder().missingBytes();
    stalledTicks = missing > 0 && missing == missingBytes ? stalledTicks + 1 : 0;
    missingBytes = missing;
    boolean isSending = !isClient() && wire.hasUnsent();
    LinkTimers.Due due = timers.tick(isSending, isSending || byeSent);
    if (due == LinkTimers.Due.BREAK || stalledTicks >= STALLED_AFTER_TICKS) {
      wire.close(new IOException("the other side went silent"));
      return;
    }
    if (due == LinkTimers.Due.PING && !byeSent) {
      wire.send(signal(Signal.PING));
    } else if (due == LinkTimers.Due.PONG && !byeSent) {
      wire.send(signal(Signal.PONG));
    }
    if (sendsSlowly() && !isClient() && !byeSent) {
      // Its own ping waits behind what it is sending.
      wire.send(signal(Signal.SLOW));
    }
    sayByeWhenDrained();
  }

  @Override
  public void read(@Nullable Frame frame) {
    slowSenderDetector.note(wire.decoder().missingBytes(), clock.nowMs());
    long delayMs =
        rate.book(
            clock.nowMs(),
            frame == null ? PART_COST : Limits.packetsFor(wire.decoder().latestWeight()));
    if (delayMs > 0) {
      wire.hold(delayMs);
    }
    if (onSign != null) {
      Runnable action = onSign;
      onSign = null;
      action.run();
    }
    if (frame != null && frame.getSignal() == Signal.CROWDED) {
      timers.heardCrowded();
    } else {
      timers.heard(askOf(frame), !isClient() && wire.hasUnsent(), () -> handle(frame));
    }
  }

  private void handle(@Nullable Frame frame) {
    if (frame == null) {
      return;
    }
    if (frame.hasSignal()) {
      onSignal(frame.getSignal());
    } else if (frame.hasRefusal()) {
      wire.close(Refused.from(frame.getRefusal()));
    } else {
      listener.received(this, frame);
    }
  }

  @Override
  public void closed(IOException cause) {
    listener.closed(this, cause);
  }

  private void onSignal(Signal signal) {
    if (signal == Signal.PING) {
      sendCrowdedNews();
      wire.send(signal(Signal.PONG));
    } else if (signal == Signal.SLOW) {
      timers.heardSlow();
    } else if (signal == Signal.BYE && byeSent) {
      wire.closeAfterFlush(new IOException("retired"));
    } else if (signal == Signal.BYE) {
      timers.heardBye();
      retire();
    }
  }

  /** The bye would overtake a large frame, though not a small one. */
  private void sayByeWhenDrained() {
    if (retired && !byeSent && !wire.hasLargeUnsent()) {
      byeSent = true;
      wire.send(signal(Signal.BYE));
    }
  }

  static Frame signal(Signal signal) {
    return Frame.newBuilder().setSignal(signal).build();
  }
}
