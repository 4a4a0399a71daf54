package quarry.core.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.TransferMessage;

/** Serves parts to other peers, within a ration, and tells them who else to ask. */
final class Uploads {
  private static final long PERIOD_MS = 250;

  /** What one member is served in a period. All together get twice that. */
  private static final long PERIOD_BYTES = 256 << 20;

  /** This takes a tenth of the peer's thread. A line that needs more is fast enough without. */
  private static final long PERIOD_DEFLATED_BYTES = 2 << 20;

  /** What a tiny part counts for, which also bounds the maps of owners. */
  private static final int MIN_CHARGE_BYTES = 4 << 10;

  /** Of one member's requests that are not answered yet. All members may have four times that. */
  private static final long OPEN_BYTES = 12 << 20;

  /** A part that was sent this lately is on its way through the crowd. */
  private static final long SPREADS_MS = 10_000;

  private static final int HOLDERS_NAMED = 3;
  private static final int MAX_CROWDS = 1024;
  private static final long CROWD_MS = 60_000;

  /** Bytes by member, under a limit for each and one for all. */
  private static final class Ration {
    private final Map<OwnerId, Long> bytesByOwner = new HashMap<>();
    private long bytes;

    boolean allows(OwnerId owner, long eachBytes, long allBytes) {
      return bytes < allBytes && bytesByOwner.getOrDefault(owner, 0L) < eachBytes;
    }

    void add(OwnerId owner, long more) {
      bytes += more;
      bytesByOwner.merge(owner, more, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  private final Transfers transfers;
  private final Env env;
  private final PartStore partStore;
  private final Lru<Payload, Swarm> crowds = new Lru<>(MAX_CROWDS);
  private final Uplink uplink = new Uplink();
  private final Ration open = new Ration();
  private Ration sent = new Ration();
  private long period;
  private long deflatedBytes;
  private final Repeater sweeps;

  Uploads(Transfers transfers, Env env, PartStore partStore) {
    this.transfers = transfers;
    this.env = env;
    this.partStore = partStore;
    sweeps = new Repeater(env.clock(), () -> CROWD_MS, () -> !crowds.isEmpty(), this::sweep);
  }

  void receive(Identity from, Payload topic, TransferMessage.Want want) {
    long nowMs = env.clock().nowMs();
    Part part = want.getPart();
    boolean isHere = want.hasPart() && partStore.has(part);
    TransferMessage.Answer.Builder answer = TransferMessage.Answer.newBuilder();
    if (want.hasPart()) {
      answer.setPart(part);
    }
    Download download = transfers.find(topic);
    if (isHere || download != null) {
      Swarm swarm = crowdOf(topic);
      swarm.note(from, want.getHidden(), nowMs);
      if (isHere && admits(from, swarm, want, download, nowMs)) {
        if (download == null || !isFar(from)) {
          swarm.served(part, from.peer(), want.getHidden(), nowMs);
        }
        answer.setSerial(swarm.isLarge() ? uplink.send(from, charge(part), nowMs) : 0);
        serve(from, topic, want, answer);
        return;
      } else if (download != null
          && !want.hasPart()
          && download.newsSince(want.getSeen()).getPartsCount() == 0) {
        swarm.hold(new Swarm.Poll(from, want.getSeen()));
        return;
      }
    }
    answer(from, topic, want.getSeen(), answer.setBusy(isHere));
  }

  void receipt(PeerId from, int serial) {
    uplink.receipt(from, serial, env.clock().nowMs());
  }

  /** The topic's download has stored a part, or has ended. */
  void answerPolls(Payload topic) {
    Swarm swarm = crowds.get(topic);
    if (swarm != null) {
      for (Swarm.Poll poll : swarm.takePolls()) {
        answer(poll.by(), topic, poll.seen(), TransferMessage.Answer.newBuilder());
      }
    }
  }

  private boolean admits(
      Identity asker,
      Swarm swarm,
      TransferMessage.Want want,
      @Nullable Download download,
      long nowMs) {
    if (!hasRation(asker.owner(), nowMs)) {
      return false;
    } else if (!swarm.isLarge()) {
      return true;
    }
    // The crowd can copy a part that it has. Only seeds and importers can give it the others.
    boolean isRepeat = swarm.wasServedSince(want.getPart(), nowMs - SPREADS_MS);
    boolean isExport = want.getImports() && isFar(asker);
    boolean isScarce = download == null || (download.isImporter() && !isExport);
    if (isRepeat && isScarce) {
      return uplink.isIdleFor(asker, nowMs);
    }
    boolean isFirstCopy = download != null && !isRepeat && !isFar(asker);
    return uplink.hasRoomFor(asker, want.getInsists() || isExport || isFirstCopy, nowMs);
  }

  private boolean isFar(Identity asker) {
    return Distance.between(asker, env.self()) != Distance.SAME_CAMPUS;
  }

  private void serve(
      Identity to,
      Payload topic,
      TransferMessage.Want want,
      TransferMessage.Answer.Builder answer) {
    Part part = want.getPart();
    open.add(to.owner(), charge(part));
    sent.add(to.owner(), charge(part));
    partStore.read(
        part,
        data -> {
          open.add(to.owner(), -charge(part));
          if (data != null) {
            ByteString deflated = want.getTakesDeflated() ? deflate(data) : null;
            answer.setData(deflated == null ? data : deflated).setIsDeflated(deflated != null);
            env.monitor().count("payloads_bytes_served", part.getSize());
            env.monitor().count("payloads_bytes_served_afar", isFar(to) ? part.getSize() : 0);
          }
          answer(to, topic, want.getSeen(), answer);
        });
  }

  private @Nullable ByteString deflate(ByteString data) {
    if (deflatedBytes >= PERIOD_DEFLATED_BYTES) {
      return null;
    }
    deflatedBytes += data.size();
    return Deflation.deflate(data);
  }

  private void answer(Identity to, Payload topic, int seen, TransferMessage.Answer.Builder answer) {
    Payload whole = answer.getPart().getWhole();
    if (!topic.equals(whole)) {
      answer.setTopic(topic);
    }
    // One who has just got all of it needs to hear no more.
    if (answer.getData().isEmpty() || answer.getPart().getSize() != topic.getSize()) {
      Download download = transfers.find(topic);
      if (download != null) {
        answer.setNews(download.newsSince(seen));
      }
      Swarm swarm = crowds.get(topic);
      List<PeerId> others = new ArrayList<>();
      if (swarm != null) {
        answer.setAppointsImporter(download == null && swarm.isImporter(to));
        others.addAll(swarm.namesFor(to, answer.getAppointsImporter(), env.clock().nowMs()));
        if (answer.getBusy()) {
          swarm.lastReceiverOf(answer.getPart()).ifPresent(others::add);
        }
      }
      partStore.holders(whole).stream()
          .filter(it -> !it.equals(to.peer()))
          .limit(HOLDERS_NAMED)
          .forEach(others::add);
      others.stream()
          .distinct()
          .limit(Swarm.MAX_NAMED)
          .forEach(other -> answer.addOthers(other.bytes()));
    }
    transfers.send(to.peer(), TransferMessage.newBuilder().setAnswer(answer));
  }

  private static long charge(Part part) {
    return Math.max(MIN_CHARGE_BYTES, part.getSize());
  }

  private boolean hasRation(OwnerId asker, long nowMs) {
    if (Math.floorDiv(nowMs, PERIOD_MS) != period) {
      period = Math.floorDiv(nowMs, PERIOD_MS);
      sent = new Ration();
      deflatedBytes = 0;
    }
    return sent.allows(asker, PERIOD_BYTES, 2 * PERIOD_BYTES)
        && open.allows(asker, OPEN_BYTES, 4 * OPEN_BYTES);
  }

  private Swarm crowdOf(Payload whole) {
    Swarm crowd = crowds.computeIfAbsent(whole, _ -> new Swarm(env.random(), env.clock().nowMs()));
    sweeps.keepGoing();
    return crowd;
  }

  private void sweep() {
    crowds.values().removeIf(swarm -> env.clock().nowMs() - swarm.askedMs >= CROWD_MS);
    if (crowds.isEmpty()) {
      sent = new Ration();
    }
  }
}
