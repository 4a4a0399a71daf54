package quarry.core.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.TransferMessage;

/** Serves parts to other peers, within a ration, and tells them who else to ask. */
final class Uploads {
  static final long PERIOD_MS = 250;

  /** What a tiny part counts for, which also bounds the maps of owners. */
  private static final int MIN_CHARGE_BYTES = 4 << 10;

  /** Of one member's requests that are not answered yet. All members may have four times that. */
  private static final long OPEN_BYTES = 12 << 20;

  /** An asker that has waited this long has asked elsewhere. */
  private static final long STALE_MS = 2000;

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

  private record Asked(Identity by, Part part, long atMs) {}

  private final Env env;
  private final Terms terms;
  private final Store store;
  private final BiConsumer<PeerId, TransferMessage.Builder> send;
  private final Lru<Payload, Crowd> crowds = new Lru<>(MAX_CROWDS);

  /** Requests for parts that this peer is about to get itself. */
  private final Map<Payload, List<Asked>> early = new HashMap<>();

  private final Ration open = new Ration();
  private Ration sent = new Ration();
  private long period;
  private boolean sweeping;

  Uploads(Env env, Terms terms, Store store, BiConsumer<PeerId, TransferMessage.Builder> send) {
    this.env = env;
    this.terms = terms;
    this.store = store;
    this.send = send;
  }

  /** For a part that is here or is about to come. */
  void serve(Identity to, TransferMessage.Want want) {
    Part part = want.getPart();
    long nowMs = env.clock().nowMs();
    if (!hasRation(to.owner(), nowMs)
        || !crowdOf(part.getWhole()).takeTurn(to, part, want.getInsists(), nowMs)) {
      decline(to, part, true);
      return;
    }
    open.add(to.owner(), charge(part));
    sent.add(to.owner(), charge(part));
    Asked asked = new Asked(to, part, nowMs);
    if (store.has(part)) {
      read(asked);
    } else {
      early.computeIfAbsent(part.getWhole(), _ -> new ArrayList<>()).add(asked);
    }
  }

  void decline(Identity to, Part part, boolean busy) {
    answer(to, part, TransferMessage.Answer.newBuilder().setBusy(busy));
  }

  void arrived(Part part) {
    answerEarly(part.getWhole(), asked -> asked.part.equals(part));
  }

  void noMoreOf(Payload whole) {
    answerEarly(whole, _ -> true);
  }

  private void answerEarly(Payload whole, Predicate<Asked> due) {
    List<Asked> waiting = early.get(whole);
    if (waiting == null) {
      return;
    }
    List<Asked> now = waiting.stream().filter(due).toList();
    waiting.removeIf(due);
    if (waiting.isEmpty()) {
      early.remove(whole);
    }
    for (Asked asked : now) {
      if (store.has(asked.part) && env.clock().nowMs() - asked.atMs < STALE_MS) {
        read(asked);
      } else {
        close(asked, ByteString.EMPTY);
      }
    }
  }

  private void read(Asked asked) {
    store.read(asked.part, data -> close(asked, data == null ? ByteString.EMPTY : data));
  }

  private void close(Asked asked, ByteString data) {
    open.add(asked.by.owner(), -charge(asked.part));
    if (!data.isEmpty()) {
      env.monitor().count(terms.name() + "_bytes_served", asked.part.getSize());
    }
    answer(asked.by, asked.part, TransferMessage.Answer.newBuilder().setData(data));
  }

  private void answer(Identity to, Part part, TransferMessage.Answer.Builder answer) {
    // One who has just got all of it needs no names.
    if (answer.getData().isEmpty() || part.getSize() != part.getWhole().getSize()) {
      Crowd crowd = crowds.get(part.getWhole());
      List<PeerId> ahead = crowd == null ? List.of() : crowd.aheadOf(to, env.random());
      Stream.concat(ahead.stream(), store.holders(part.getWhole()).stream())
          .filter(other -> !other.equals(to.peer()))
          .distinct()
          .limit(Crowd.MAX_NAMED)
          .forEach(other -> answer.addOthers(other.bytes()));
    }
    send.accept(to.peer(), TransferMessage.newBuilder().setAnswer(answer.setPart(part)));
  }

  private static long charge(Part part) {
    return Math.max(MIN_CHARGE_BYTES, part.getSize());
  }

  private boolean hasRation(OwnerId asker, long nowMs) {
    if (Math.floorDiv(nowMs, PERIOD_MS) != period) {
      period = Math.floorDiv(nowMs, PERIOD_MS);
      sent = new Ration();
    }
    long eachBytes = terms.ownerBytesPerS() * PERIOD_MS / 1000;
    return sent.allows(asker, eachBytes, 2 * eachBytes)
        && open.allows(asker, OPEN_BYTES, 4 * OPEN_BYTES);
  }

  private Crowd crowdOf(Payload whole) {
    if (!sweeping) {
      sweeping = true;
      env.clock().after(CROWD_MS, this::sweep);
    }
    return crowds.computeIfAbsent(whole, _ -> new Crowd());
  }

  private void sweep() {
    crowds.values().removeIf(crowd -> env.clock().nowMs() - crowd.askedMs >= CROWD_MS);
    sweeping = !crowds.isEmpty();
    if (sweeping) {
      env.clock().after(CROWD_MS, this::sweep);
    } else {
      sent = new Ration();
    }
  }
}
