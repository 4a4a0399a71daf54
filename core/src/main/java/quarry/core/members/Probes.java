package quarry.core.members;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.wire.MembersMessage;

/** Finds out whether a peer answers this one, now. */
final class Probes {
  private static final int MAX_PROBES = 64;
  private static final int MAX_CALLERS = 32;
  private static final int PINGS = 3;

  /** The first may only say that an old link has closed. */
  private static final int REFUSALS_THAT_COUNT = 2;

  enum Outcome {
    ANSWERED,
    SILENT,
    /** This peer was too busy or asleep to tell. */
    UNSURE
  }

  private static final class Probe {
    final List<Consumer<Outcome>> callers = new ArrayList<>(1);
    int pings;
    int refusals;
  }

  private final Env env;
  private final MemberList list;
  private final Map<PeerId, Probe> probes = new HashMap<>();

  Probes(Env env, MemberList list) {
    this.env = env;
    this.list = list;
  }

  long timeoutMs() {
    return PINGS * gapMs();
  }

  private long gapMs() {
    return list.beatMs() * 2L / 5;
  }

  /** Calls back once, later. */
  void probe(PeerId peer, Consumer<Outcome> done) {
    Probe probe = probes.get(peer);
    if (probe == null ? probes.size() >= MAX_PROBES : probe.callers.size() >= MAX_CALLERS) {
      env.clock().after(0, () -> done.accept(Outcome.UNSURE));
      return;
    }
    if (probe == null) {
      probe = new Probe();
      probes.put(peer, probe);
      pingAndWait(peer, probe);
    }
    probe.callers.add(done);
  }

  private void pingAndWait(PeerId peer, Probe probe) {
    probe.pings++;
    ping(peer);
    long gapMs = gapMs();
    long tooLateMs = env.clock().nowMs() + 2 * gapMs;
    env.clock()
        .after(
            gapMs,
            () -> {
              if (!probe.equals(probes.get(peer))) {
                return;
              }
              if (env.clock().nowMs() > tooLateMs) {
                end(peer, Outcome.UNSURE);
              } else if (env.network().isMidTransfer(peer)) {
                // The ping or its answer waits behind bytes that are moving.
                answered(peer);
              } else if (probe.pings < PINGS) {
                pingAndWait(peer, probe);
              } else {
                end(peer, Outcome.SILENT);
              }
            });
  }

  private void ping(PeerId peer) {
    MembershipMessages.send(
        env, peer, MembersMessage.newBuilder().setPing(MembersMessage.Ping.getDefaultInstance()));
  }

  void answered(PeerId peer) {
    end(peer, Outcome.ANSWERED);
  }

  void unreachable(PeerId peer) {
    Probe probe = probes.get(peer);
    if (probe != null && ++probe.refusals < REFUSALS_THAT_COUNT) {
      ping(peer);
    } else {
      end(peer, Outcome.SILENT);
    }
  }

  private void end(PeerId peer, Outcome outcome) {
    Probe probe = probes.remove(peer);
    if (probe != null) {
      probe.callers.forEach(caller -> caller.accept(outcome));
    }
  }
}
