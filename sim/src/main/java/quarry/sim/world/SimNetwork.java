package quarry.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.model.PayloadHash;
import quarry.wire.Message;
import quarry.wire.TransferMessage;

/**
 * Carries messages by reference and charges for them by size. The first message to a peer pays for
 * a handshake. Messages on one link stay in order unless the {@link Weather} is bad.
 */
public final class SimNetwork {
  private static final int FRAME_BYTES = 80;

  /** 50 Mbit/s. */
  private static final double UPLINK_US_PER_BYTE = 0.16;

  /**
   * 100 Mbit/s. It occupies the receiver's thread, and so also stands for parsing and verifying.
   */
  private static final double DOWNLINK_US_PER_BYTE = 0.08;

  /** Shares of messages lost and repeated, and the most random delay that each gets on top. */
  public record Weather(double loss, double duplication, long extraDelayMs) {
    public static final Weather CLEAR = new Weather(0, 0, 0);
  }

  /** Sees each message as it is sent. */
  public interface Filter {
    /** False loses the message without a trace. */
    boolean passes(Machine from, Machine to, Message message);
  }

  /** Takes a cut or a filter away again. */
  public interface Undo {
    void undo();
  }

  /** One machine's messages and bytes, sent and received together, since the meters were reset. */
  public record Traffic(long messages, long bytes, long dials, int peakMessagesPerS, int links) {}

  final Connections connections;
  Geography geography = Geography.CAMPUSES;

  private final World world;
  private final List<BiPredicate<Machine, Machine>> cuts = new ArrayList<>();
  private final List<Filter> filters = new ArrayList<>();
  private Weather weather = Weather.CLEAR;

  SimNetwork(World world) {
    this.world = world;
    connections = new Connections(world, this);
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /** Nothing gets from the first machine to the second where the predicate holds. */
  public Undo cut(BiPredicate<Machine, Machine> fromTo) {
    cuts.add(fromTo);
    return () -> cuts.remove(fromTo);
  }

  public Undo filter(Filter filter) {
    filters.add(filter);
    return () -> filters.remove(filter);
  }

  public boolean isCut(Machine from, Machine to) {
    for (int i = 0; i < cuts.size(); i++) {
      if (cuts.get(i).test(from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Whether any cut is in place. */
  public boolean isSplit() {
    return !cuts.isEmpty();
  }

  public Traffic traffic(Machine machine) {
    Port port = machine.port;
    int links = port.openLinks(world.nowUs());
    return new Traffic(port.messages, port.bytes, port.dials, port.peakMessagesPerS, links);
  }

  public void resetMeters() {
    world.machines().forEach(machine -> machine.port.resetMeters());
  }

  public void setGeography(Geography geography) {
    this.geography = geography;
  }

  public long delayUs(Machine from, Machine to) {
    return geography.delayUs(from, to);
  }

  /**
   * Runs the action on another machine's thread after the trip there, unless it is lost on the way.
   * This carries what is no {@link Message}: a client's request, and the reply to it.
   */
  public void carry(Machine from, Machine to, int bytes, Runnable action) {
    if (!isCut(from, to)) {
      long sendingUs = (long) (bytes * UPLINK_US_PER_BYTE);
      long delayUs = sendingUs + tripUs(from, to) + extraDelayUs(from.lane.random);
      Runnable arrival = to.hasLine() ? () -> admit(to, bytes, action) : action;
      if (from.hasLine()) {
        if (from.line().isShut()) {
          return;
        }
        from.line().meter(Line.CLIENTS, bytes);
      }
      from.lane.tell(to.lane, () -> to.process().afterUs(delayUs, arrival));
    }
  }

  private static void admit(Machine gateway, int bytes, Runnable action) {
    if (!gateway.line().isShut()) {
      gateway.line().meter(Line.CLIENTS, bytes);
      gateway.line().receive(gateway.lane.nowUs, bytes);
      action.run();
    }
  }

  void send(SimProcess sender, PeerId peer, Message message) {
    Machine from = sender.machine;
    Machine to = world.find(peer);
    int size = message.getSerializedSize() + FRAME_BYTES + bytesLeftOut(message);
    if (size > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message takes " + size + " bytes");
    }
    if (!sender.alive) {
      return;
    } else if (to == null) {
      sender.afterUs(0, () -> sender.program.unreachable(peer));
      return;
    } else if (to.equals(from)) {
      sender.afterUs(0, () -> sender.program.receive(from.identity(), message));
      return;
    }
    from.port.meter(from.lane.nowUs, size);
    long leavesUs =
        leave(from.port, sender.spend(world.costs().messageUs(message)), size, isBulk(message));
    for (Machine other : from.port.closeSpareLinks(from.lane.nowUs)) {
      from.lane.tell(other.lane, () -> other.port.links.remove(from));
    }
    Link link = connections.connect(from, to);
    if (link == null || !passes(from, to, message)) {
      return;
    }
    long arrivesUs = Math.max(leavesUs, link.readyUs) + tripUs(from, to);
    if (!isBulk(message)) {
      arrivesUs = Math.max(arrivesUs, link.lastArrivalUs);
      link.lastArrivalUs = arrivesUs;
    }
    for (int copies = copies(from.lane.random); copies > 0; copies--) {
      long atUs = arrivesUs + extraDelayUs(from.lane.random);
      from.lane.post(to.lane, new Delivery(from, to, message, size), atUs);
    }
  }

  /** An action that dials again every link that the machine has now. */
  public Runnable redial(Machine machine) {
    List<Machine> others = List.copyOf(machine.port.links.keySet());
    return () -> others.forEach(other -> connections.connect(machine, other));
  }

  /** A small payload travels with the other messages, as on a real link. */
  private static boolean isBulk(Message message) {
    return message.hasPayloads()
        && message.getSerializedSize() + bytesLeftOut(message) > Network.BULK_BYTES;
  }

  /** What a real chunk has beyond the token that stands for it. See {@link SimPayloads}. */
  public static int bytesLeftOut(Message message) {
    TransferMessage.Answer answer = message.getPayloads().getAnswer();
    int chunkBytes = Math.clamp(answer.getPart().getSize(), 0, PayloadHash.CHUNK_BYTES);
    return answer.getData().isEmpty() || answer.getIsDeflated()
        ? 0
        : Math.max(0, chunkBytes - answer.getData().size());
  }

  private static long leave(Port port, long readyUs, int size, boolean bulk) {
    long sendingUs = (long) (size * UPLINK_US_PER_BYTE);
    if (bulk) {
      port.bulkFreeUs = Math.max(port.bulkFreeUs, readyUs) + sendingUs;
      return port.bulkFreeUs;
    }
    port.uplinkFreeUs = Math.max(port.uplinkFreeUs, readyUs) + sendingUs;
    return port.uplinkFreeUs;
  }

  /** Shows the message to the filters. */
  public boolean passes(Machine from, Machine to, Message message) {
    for (int i = 0; i < filters.size(); i++) {
      if (!filters.get(i).passes(from, to, message)) {
        return false;
      }
    }
    return true;
  }

  /** How late the weather makes each copy of a message. There are none if it is lost. */
  public long[] drawDelaysMs(Machine from) {
    long[] delaysMs = new long[copies(from.lane.random)];
    for (int i = 0; i < delaysMs.length; i++) {
      delaysMs[i] = extraDelayUs(from.lane.random) / 1000;
    }
    return delaysMs;
  }

  private int copies(RandomGenerator random) {
    if (weather.loss() > 0 && random.nextDouble() < weather.loss()) {
      return 0;
    }
    return weather.duplication() > 0 && random.nextDouble() < weather.duplication() ? 2 : 1;
  }

  long tripUs(Machine from, Machine to) {
    long delayUs = delayUs(from, to);
    return delayUs + from.lane.random.nextLong(geography.jitterUs(delayUs));
  }

  private long extraDelayUs(RandomGenerator random) {
    return weather.extraDelayMs() == 0 ? 0 : random.nextLong(weather.extraDelayMs() * 1000);
  }

  private static final class Delivery extends ProcessEvent {
    private final Machine from;
    private final Message message;
    private final int size;

    Delivery(Machine from, Machine to, Message message, int size) {
      super(to.process());
      this.from = from;
      this.message = message;
      this.size = size;
    }

    @Override
    void handle() {
      Port port = process.machine.port;
      Lane lane = process.machine.lane;
      port.meter(lane.nowUs, size);
      Link link = port.links.get(from);
      if (link != null) {
        link.lastUsedUs = lane.nowUs;
      }
      long messageUs = process.machine.world().costs().messageUs(message);
      process.spend(messageUs + (isBulk(message) ? 0 : (long) (size * DOWNLINK_US_PER_BYTE)));
      lane.trace((long) from.index() << 32 | size);
      process.program.receive(from.identity(), message);
    }
  }
}
