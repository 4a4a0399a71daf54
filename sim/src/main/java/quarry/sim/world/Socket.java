package quarry.sim.world;

import java.util.function.LongConsumer;
import quarry.core.kernel.Network;

/**
 * One direction of a connection between two processes whose machines have a {@link Line}. It
 * carries nothing once either has ended or moved. The callbacks run on the receiver's thread.
 */
public final class Socket {
  private final Machine from;
  private final Machine to;
  private final SimProcess sender;
  private final SimProcess receiver;
  private final String fromAddress;
  private final String toAddress;
  private long lastArrivalUs;

  /** Between the processes that run now. */
  public Socket(Machine from, Machine to) {
    this.from = from;
    this.to = to;
    sender = from.process();
    receiver = to.process();
    fromAddress = from.address();
    toAddress = to.address();
  }

  public Machine receiver() {
    return to;
  }

  public long roundTripUs() {
    return 2 * network().delayUs(from, to);
  }

  /** Whether the other machine answers that it knows no such connection. */
  public boolean isReset() {
    return !receiver.alive && to.isPowered() && hasRoute();
  }

  /** Frames that are sent this way arrive in order. */
  public void send(String sentAs, String receivedAs, int bytes, Runnable arrived) {
    long leftUs = from.line().sendSmall(depart(sentAs, bytes), bytes);
    if (!hasRoute()) {
      return;
    }
    long slowerUs = Math.max(0, to.line().takesUs(bytes) - from.line().takesUs(bytes));
    lastArrivalUs = Math.max(lastArrivalUs, leftUs + slowerUs + network().tripUs(from, to));
    post(
        lastArrivalUs,
        () -> {
          to.line().receive(to.lane.nowUs, bytes);
          arrive(receivedAs, bytes, arrived);
        });
  }

  /**
   * For a frame of more than {@link Network#BULK_BYTES}, which is dropped if too many wait.
   *
   * @param begun is told how many milliseconds the rest will take, when the first bytes come
   */
  public void sendBulk(
      String sentAs, String receivedAs, int bytes, LongConsumer begun, Runnable arrived) {
    if (!from.line().hasRoomToQueue(from.lane.nowUs)) {
      from.monitor().count("net_frames_dropped", 1);
      return;
    }
    long readyUs = depart(sentAs, bytes);
    long leftUs = from.line().sendBulk(readyUs, bytes);
    if (!hasRoute()) {
      return;
    }
    long tripUs = network().tripUs(from, to);
    post(
        readyUs + tripUs,
        () -> {
          long nowUs = to.lane.nowUs;
          long restUs = Math.max(leftUs + tripUs, to.line().receive(nowUs, bytes)) - nowUs;
          begun.accept(restUs / 1000);
          receiver.afterUs(
              restUs,
              () -> {
                if (sender.alive && from.isAwake() && hasRoute()) {
                  arrive(receivedAs, bytes, arrived);
                }
              });
        });
  }

  private long depart(String kind, int bytes) {
    from.line().meter(kind, bytes);
    from.port.meter(from.lane.nowUs, bytes);
    return sender.spend(0);
  }

  private void arrive(String kind, int bytes, Runnable arrived) {
    to.line().meter(kind, bytes);
    to.port.meter(to.lane.nowUs, bytes);
    to.lane.trace((long) from.index() << 32 | bytes);
    arrived.run();
  }

  private void post(long atUs, Runnable action) {
    ProcessEvent event =
        new ProcessEvent(receiver) {
          @Override
          void handle() {
            if (to.address().equals(toAddress) && !to.line().isShut()) {
              action.run();
            }
          }
        };
    from.lane.post(to.lane, event, atUs);
  }

  private boolean hasRoute() {
    return from.address().equals(fromAddress)
        && to.address().equals(toAddress)
        && !network().isCut(from, to);
  }

  private SimNetwork network() {
    return from.world().network();
  }
}
