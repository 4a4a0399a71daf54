package quarry.sim.keepers;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.kernel.SlowSenderDetector;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.Message;

/**
 * The narrow link of one or more machines. In each direction its connections take turns, a packet
 * each. As on a real one, short messages overtake long ones, and nothing that was sent can be taken
 * back.
 */
final class SlowLink {
  private static final int PACKET_BYTES = 16 << 10;

  private static final class Load {
    final Runnable pass;
    int missingBytes;

    Load(int bytes, Runnable pass) {
      missingBytes = bytes;
      this.pass = pass;
    }
  }

  private record Ends(PeerId from, PeerId to) {
    boolean has(PeerId peer) {
      return from.equals(peer) || to.equals(peer);
    }
  }

  private final World world;
  private final Direction up = new Direction();
  private final Direction down = new Direction();
  private final Map<Ends, SlowSenderDetector> trickles = new HashMap<>();
  private final Set<PeerId> behind = new HashSet<>();
  private long kilobitsPerS;

  /** Of long messages, in both directions. */
  long offeredBytes;

  SlowLink(World world) {
    this.world = world;
  }

  void narrow(Machine machine, long kilobitsPerS) {
    behind.add(machine.id());
    this.kilobitsPerS = kilobitsPerS;
  }

  Env wrap(Env env) {
    PeerId self = env.self().peer();
    return env.withNetwork(
        new Network() {
          @Override
          public void send(PeerId to, Message message) {
            carry(self, to, message.getSerializedSize(), () -> env.network().send(to, message));
          }

          @Override
          public Set<PeerId> slowSenders() {
            return slowSendersTo(self);
          }

          @Override
          public boolean isCrowded(PeerId peer) {
            return trickles.entrySet().stream()
                .filter(it -> it.getKey().has(self) || it.getKey().has(peer))
                .anyMatch(it -> it.getValue().isSlow(world.nowMs()));
          }
        });
  }

  Set<PeerId> slowSendersTo(PeerId receiver) {
    return trickles.entrySet().stream()
        .filter(it -> it.getKey().to().equals(receiver) && it.getValue().isSlow(world.nowMs()))
        .map(it -> it.getKey().from())
        .collect(Collectors.toSet());
  }

  void carry(PeerId from, PeerId to, int bytes, Runnable pass) {
    if (bytes <= PACKET_BYTES || behind.contains(from) == behind.contains(to)) {
      pass.run();
    } else {
      offeredBytes += bytes;
      (behind.contains(from) ? up : down).add(new Ends(from, to), new Load(bytes, pass));
    }
  }

  private final class Direction {
    private final SequencedMap<Ends, Queue<Load>> turns = new LinkedHashMap<>();

    void add(Ends ends, Load load) {
      if (turns.isEmpty()) {
        sendNext();
      }
      turns.computeIfAbsent(ends, _ -> new ArrayDeque<>()).add(load);
    }

    private void sendNext() {
      world.after(8 * PACKET_BYTES / kilobitsPerS, this::arrive);
    }

    private void arrive() {
      Map.Entry<Ends, Queue<Load>> turn = turns.pollFirstEntry();
      Queue<Load> loads = turn.getValue();
      Load load = loads.element();
      load.missingBytes = Math.max(0, load.missingBytes - PACKET_BYTES);
      trickles
          .computeIfAbsent(turn.getKey(), _ -> new SlowSenderDetector())
          .note(load.missingBytes, world.nowMs());
      if (load.missingBytes == 0) {
        loads.remove().pass.run();
      }
      if (!loads.isEmpty()) {
        turns.putLast(turn.getKey(), loads);
      }
      if (!turns.isEmpty()) {
        sendNext();
      }
    }
  }
}
