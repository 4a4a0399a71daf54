package quarry.sim.transport;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.core.kernel.SlowSenderDetector;
import quarry.core.transport.Connection;
import quarry.core.transport.LinkRules;
import quarry.core.transport.LinkTimers;
import quarry.core.transport.LinkTimers.Ask;
import quarry.sim.transport.Frame.Signal;
import quarry.sim.world.Costs;
import quarry.sim.world.Machine;
import quarry.sim.world.Socket;

/**
 * One end of a connection. It notices silence, and ends without loss when either end retires it.
 */
final class Link implements Connection<Frame> {
  /** A TLS record's header, kind and tag. */
  private static final int RECORD_BYTES = 22;

  private final boolean dialledHere;

  private final SimTransport owner;
  private final Machine machine;
  private final Socket socket;
  private final long openedMs;
  private final Glossary glossary = new Glossary();

  /** Only its own machine's events may touch it. The acceptor's is known before it is read. */
  private @Nullable Link otherEnd;

  private final LinkTimers timers;
  private long arrivingUntilMs = Long.MIN_VALUE;
  private long slowUntilMs = Long.MIN_VALUE;
  private State state = State.OPEN;
  private boolean hasCarried;

  private enum State {
    OPEN,
    /** It has said goodbye, and waits to hear the same. */
    RETIRED,
    /** Both have said goodbye. Bulk that was on its way still arrives. */
    ENDED,
    BROKEN
  }

  Link(SimTransport owner, Socket socket, boolean dialledHere) {
    this.owner = owner;
    this.socket = socket;
    this.dialledHere = dialledHere;
    machine = owner.machine;
    openedMs = owner.clock.nowMs();
    timers = new LinkTimers(owner.clock);
  }

  static boolean isSmall(int frameBytes) {
    return frameBytes <= LinkRules.PACKET_BYTES - LinkRules.PACKET_HEADER_BYTES;
  }

  void joinTo(Link otherEnd) {
    this.otherEnd = otherEnd;
  }

  @Override
  public PeerId peer() {
    return socket.receiver().id();
  }

  @Override
  public long ageMs() {
    return owner.clock.nowMs() - openedMs;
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

  /** The simulator has no copies of one data folder. */
  @Override
  public long instance() {
    return 0;
  }

  @Override
  public boolean wasDialledHere() {
    return dialledHere;
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  @Override
  public boolean isSuspect() {
    return timers.isSuspect();
  }

  boolean sendsSlowly() {
    return owner.clock.nowMs() < slowUntilMs;
  }

  boolean isSlow() {
    return sendsSlowly() || timers.isReadSlowly();
  }

  @Override
  public boolean isCrowded() {
    return timers.isCrowded();
  }

  void tellCrowded(boolean now) {
    if (isOpen()) {
      timers.noteCrowded();
      if (now && timers.takeCrowdedNews()) {
        write(Signal.CROWDED);
      }
    }
  }

  @Override
  public void send(Frame frame) {
    write(frame, timers.sent(true, frame != Signal.PING && isSmall(frame.bytes())));
  }

  @Override
  public void retire() {
    if (isOpen()) {
      state = State.RETIRED;
      owner.routes.remove(this);
      write(Signal.BYE);
    }
  }

  /** The other end finds out when it next writes. */
  void breakOff() {
    if (state == State.OPEN || state == State.RETIRED) {
      state = State.BROKEN;
      owner.closed(this);
    }
  }

  void tick() {
    LinkTimers.Due due = timers.tick(owner.clock.nowMs() < arrivingUntilMs, !isOpen());
    if (due == LinkTimers.Due.BREAK) {
      breakOff();
      return;
    }
    if (due == LinkTimers.Due.PING && isOpen()) {
      write(Signal.PING);
    } else if (due == LinkTimers.Due.PONG && isOpen()) {
      write(Signal.PONG);
    }
    if (sendsSlowly() && isOpen()) {
      write(Signal.SLOW);
    }
  }

  private void write(Signal signal) {
    write(signal, Ask.NOTHING);
  }

  private void write(Frame frame, Ask ask) {
    if (socket.isReset() || machine.line().isShut()) {
      owner.clock.after(socket.roundTripUs() / 1000, this::breakOff);
      return;
    }
    int bytes = frame.bytes();
    boolean isBulk = bytes > Network.BULK_BYTES;
    if (frame instanceof Frame.Direct(var message)) {
      bytes -= isSmall(bytes) ? glossary.savedBytes(message) : Glossary.savedInParts(message);
    } else if (frame instanceof Frame.Relayed it && it.message() != null) {
      bytes -=
          isSmall(bytes)
              ? glossary.savedBytes(it.message()) + glossary.savedBytes(it.sender())
              : Glossary.savedInParts(it.message());
    }
    int packets = Math.ceilDiv(bytes, LinkRules.PACKET_BYTES - LinkRules.PACKET_HEADER_BYTES);
    // The signal shares the frame's write and its TLS record, and so costs only its bytes.
    boolean saysCrowded = timers.takeCrowdedNews();
    bytes += saysCrowded ? LinkRules.PACKET_HEADER_BYTES + Signal.CROWDED.bytes() : 0;
    bytes += ask == Ask.NOTHING ? 0 : LinkRules.ASK_BYTES;
    int wireBytes = bytes + packets * (LinkRules.PACKET_HEADER_BYTES + RECORD_BYTES);
    String kind = frame.kind();
    String sentAs = kind;
    String receivedAs = kind;
    if (frame instanceof Frame.Relayed envelope) {
      sentAs = envelope.sender().peer().equals(machine.id()) ? kind : TrafficKinds.passedOn(kind);
      receivedAs = envelope.to().equals(peer()) ? kind : TrafficKinds.passedOn(kind);
    }
    book(frame, () -> spendOn(frame));
    Link reader = Objects.requireNonNull(otherEnd);
    if (isBulk) {
      socket.sendBulk(
          sentAs,
          receivedAs,
          wireBytes,
          ms -> reader.expect(wireBytes, ms),
          () -> reader.read(frame, ask, saysCrowded));
    } else {
      socket.send(sentAs, receivedAs, wireBytes, () -> reader.read(frame, ask, saysCrowded));
    }
  }

  private void expect(int bytes, long withinMs) {
    long endMs = owner.clock.nowMs() + withinMs;
    arrivingUntilMs = Math.max(arrivingUntilMs, endMs);
    if (SlowSenderDetector.isSlow(bytes, withinMs)) {
      slowUntilMs = Math.max(slowUntilMs, endMs + SlowSenderDetector.LASTS_MS);
      owner.links.noteSlow(this);
    }
  }

  private void read(Frame frame, Ask ask, boolean saysCrowded) {
    if (otherEnd == null) {
      // A cut has swallowed the end of the handshake.
      return;
    } else if (state == State.BROKEN) {
      socket.send(TrafficKinds.SIGNALS, TrafficKinds.SIGNALS, 0, otherEnd::breakOff);
      return;
    }
    book(
        frame,
        () -> {
          spendOn(frame);
          if (saysCrowded || frame == Signal.CROWDED) {
            timers.heardCrowded();
          }
          if (frame != Signal.CROWDED) {
            timers.heard(ask, false, () -> handle(frame));
          }
        });
  }

  private void book(Frame frame, Runnable action) {
    String kind = isPassedOn(frame) ? TrafficKinds.passedOn(frame.kind()) : frame.kind();
    if (!hasCarried) {
      hasCarried = true;
      machine.thread().dialledFor(kind);
    }
    machine.thread().as(kind, action);
  }

  private boolean isPassedOn(Frame frame) {
    return frame instanceof Frame.Relayed envelope
        && !envelope.to().equals(machine.id())
        && !envelope.sender().peer().equals(machine.id());
  }

  private void handle(Frame frame) {
    switch (frame) {
      case Signal.PING -> write(Signal.PONG);
      case Signal.PONG -> {}
      case Signal.SLOW -> {
        timers.heardSlow();
        owner.links.noteSlow(this);
      }
      case Signal.CROWDED -> {}
      case Signal.BYE -> {
        timers.heardBye();
        retire();
        state = State.ENDED;
        owner.closed(this);
      }
      case Frame.Direct(var message) -> owner.deliver(socket.receiver().identity(), message);
      case Frame.Relayed envelope -> owner.relaying.receive(this, envelope);
      case Frame.Bounced(Frame.Relayed envelope) ->
          owner.relaying.retry(peer(), envelope.to(), envelope);
    }
  }

  /** The transport alone takes a third of a message's time. The protocols take the rest. */
  private void spendOn(Frame frame) {
    boolean isOwn =
        frame instanceof Frame.Direct || (frame instanceof Frame.Relayed && !isPassedOn(frame));
    Costs costs = machine.world().costs();
    machine.spend(isOwn ? costs.messageUs(frame.carried()) : costs.messageUs() / 3);
  }
}
