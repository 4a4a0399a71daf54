package quarry.core.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.facts.FactSources;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.transfer.Deflation;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.ItemMessage;
import quarry.wire.Origin;

/**
 * The items in which facts were folded into one, kept by their voters. If that one is voided, its
 * item gives the others back. This is a cache, and an item's hash is in the votes on it.
 */
public final class FoldedItems {
  /** Some thousands of the usual size, which is hours of a peer's steps. */
  private static final long MAX_BYTES = 8 << 20;

  private static final long MAX_ITEM_BYTES = MAX_BYTES / 2;

  /** The voters of an item may both be away, so one that stands for more work has copies. */
  private static final long COPIED_MICROS = 120_000_000;

  private static final int COPIES = 2;
  private static final long COPY_PERIOD_MS = 600_000;

  /** Long enough for a first dial, since a miss costs all the work below the item. */
  private static final long FETCH_MS = 5_000;

  private static final int SWEEPS_IN_A_RETENTION = 10;

  /** Half of an item is its voters' credentials, over and over, so it is kept deflated. */
  private record Kept(ByteString bytes, int wholeBytes, long sinceMs) {
    static Kept of(CheckItem item, Env env) {
      ByteString whole = item.toByteString();
      ByteString bytes = Objects.requireNonNullElse(Deflation.shorten(whole), whole);
      return new Kept(env.heap().shared(bytes), whole.size(), env.clock().nowMs());
    }

    ByteString item() {
      return bytes.size() == wholeBytes ? bytes : Deflation.inflate(bytes, wholeBytes);
    }
  }

  /** Encoded items by their bases. The oldest give way. */
  private static final class Shelf {
    final LinkedHashMap<Hash, Kept> items = new LinkedHashMap<>(0);
    long bytes;

    void put(Hash basis, CheckItem item, Env env) {
      if (item.getSerializedSize() <= MAX_ITEM_BYTES && !items.containsKey(basis)) {
        Kept kept = Kept.of(item, env);
        items.put(basis, kept);
        bytes += kept.bytes.size();
        dropBefore(Long.MIN_VALUE);
      }
    }

    void dropBefore(long oldestMs) {
      while (bytes > MAX_BYTES
          || (!items.isEmpty() && items.firstEntry().getValue().sinceMs < oldestMs)) {
        bytes -= items.pollFirstEntry().getValue().bytes.size();
      }
    }
  }

  private static final class Fetch {
    final Job job;
    final Hash basis;
    final Set<PeerId> awaited = new LinkedHashSet<>();
    final Consumer<Optional<CheckItem>> done;

    Fetch(Job job, Hash basis, Consumer<Optional<CheckItem>> done) {
      this.job = job;
      this.basis = basis;
      this.done = done;
    }
  }

  private final Env env;
  private final Members members;
  private final Shelf own = new Shelf();
  private final Shelf copies = new Shelf();
  private final ByteQuota copied;
  private final ByteQuota served;
  private final List<Fetch> fetches = new ArrayList<>(0);
  private boolean isSweepDue;

  public FoldedItems(Env env, Members members) {
    this.env = env;
    this.members = members;
    copied = new ByteQuota(env.clock(), MAX_BYTES / 8, COPY_PERIOD_MS);
    served = new ByteQuota(env.clock(), MAX_BYTES, Timings.TICK_MS);
  }

  /** This peer has voted on it. {@code microsBelow} is the work of its facts, if that is known. */
  public void keep(Job job, Hash basis, CheckItem item, long microsBelow) {
    if (job.collusion() == 0 || item.getFactsCount() == 0) {
      return;
    }
    shelve(own, basis, item);
    if (microsBelow >= COPIED_MICROS && item.getSerializedSize() <= MAX_ITEM_BYTES) {
      var copy = about(basis).setItem(item.toByteString()).setSubmission(job.submission());
      copyHolders(basis).forEach(peer -> WorkMessages.send(env, peer, copy));
    }
  }

  /** Throws {@link Malformed} unless it can be followed. */
  public static void check(Origin origin) {
    Malformed.unless(
        origin.getBasis().size() == Hash.BYTES
            && origin.getVotersCount() <= FactSources.MAX_ORIGIN_VOTERS
            && origin.getVotersList().stream().allMatch(it -> it.size() == Hash.BYTES),
        "an origin names no item or machines");
  }

  /** {@code done} runs once, in a later event. The item's facts are not verified yet. */
  public void fetch(Job job, Origin origin, Consumer<Optional<CheckItem>> done) {
    Fetch fetch = new Fetch(job, Hash.from(origin.getBasis()), done);
    if (own.items.containsKey(fetch.basis)) {
      fetch.awaited.add(env.self().peer());
    } else {
      origin.getVotersList().forEach(voter -> fetch.awaited.add(PeerId.from(voter)));
      fetch.awaited.addAll(copyHolders(fetch.basis));
    }
    fetches.add(fetch);
    env.clock().after(FETCH_MS, () -> end(fetch, Optional.empty()));
    List.copyOf(fetch.awaited)
        .forEach(peer -> WorkMessages.send(env, peer, about(fetch.basis).setWant(true)));
  }

  public void receive(Identity from, ItemMessage message) {
    Hash basis = Hash.from(message.getBasis());
    if (message.getWant()) {
      serve(from, basis);
    } else if (message.hasSubmission()) {
      takeCopy(from, basis, message);
    } else {
      fetches.stream()
          .filter(it -> it.basis.equals(basis) && it.awaited.contains(from.peer()))
          .toList()
          .forEach(fetch -> answered(fetch, from.peer(), message.getItem()));
    }
  }

  private void shelve(Shelf shelf, Hash basis, CheckItem item) {
    shelf.put(basis, item, env);
    sweepLater();
  }

  /** Nothing of a job is kept for much longer than its result. */
  private void sweepLater() {
    if (isSweepDue || (own.items.isEmpty() && copies.items.isEmpty())) {
      return;
    }
    isSweepDue = true;
    long retentionMs = env.trust().charter().getBody().getRetentionMs();
    env.clock()
        .after(
            retentionMs / SWEEPS_IN_A_RETENTION,
            () -> {
              isSweepDue = false;
              own.dropBefore(env.clock().nowMs() - retentionMs);
              copies.dropBefore(env.clock().nowMs() - retentionMs);
              sweepLater();
            });
  }

  void unreachable(PeerId peer) {
    List.copyOf(fetches).forEach(fetch -> answered(fetch, peer, ByteString.EMPTY));
  }

  private void serve(Identity asker, Hash basis) {
    Kept kept = own.items.getOrDefault(basis, copies.items.get(basis));
    ByteString item =
        kept == null || served.isSpent(asker.owner()) ? ByteString.EMPTY : kept.item();
    served.charge(asker.owner(), item.size());
    WorkMessages.send(env, asker.peer(), about(basis).setItem(item));
  }

  private void takeCopy(Identity from, Hash basis, ItemMessage message) {
    if (!copied.isSpent(from.owner())) {
      copied.charge(from.owner(), message.getSerializedSize());
      Job job = Job.verify(message.getSubmission(), env.trust().signatures());
      shelve(copies, basis, parse(job, basis, message.getItem()));
    }
  }

  private void answered(Fetch fetch, PeerId peer, ByteString item) {
    fetch.awaited.remove(peer);
    if (!item.isEmpty()) {
      end(fetch, Optional.of(parse(fetch.job, fetch.basis, item)));
    } else if (fetch.awaited.isEmpty()) {
      end(fetch, Optional.empty());
    }
  }

  private void end(Fetch fetch, Optional<CheckItem> item) {
    if (fetches.remove(fetch)) {
      env.monitor().count(item.isPresent() ? "checks_items_unfolded" : "checks_items_lost", 1);
      fetch.done.accept(item);
    }
  }

  private static CheckItem parse(Job job, Hash basis, ByteString encoded) {
    Malformed.unless(encoded.size() <= MAX_ITEM_BYTES, "an item is too large to have been kept");
    try {
      CheckItem item = Incoming.parse(CheckItem.parser(), encoded);
      Malformed.unless(Facts.hash(Facts.basis(job, item)).equals(basis), "an item is another");
      return item;
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("an item cannot be read");
    }
  }

  private List<PeerId> copyHolders(Hash basis) {
    return members.closestAcrossCampuses(basis, COPIES, _ -> true).stream()
        .map(Member::peer)
        .toList();
  }

  private static ItemMessage.Builder about(Hash basis) {
    return ItemMessage.newBuilder().setBasis(basis.bytes());
  }
}
