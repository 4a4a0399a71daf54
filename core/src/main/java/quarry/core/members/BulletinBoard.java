package quarry.core.members;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Bulletin;
import quarry.wire.MembersMessage.BulletinBatch;
import quarry.wire.MembersMessage.BulletinsHeld;

/** Keeps bulletins, on disk too. Neighbours are offered new ones, and pull missed ones. */
final class BulletinBoard implements Bulletins {
  private static final String TABLE = "bulletins_1";
  private static final int MAX_HELD = 8192;
  private static final long MAX_HELD_BYTES = 32 << 20;
  private static final int MAX_BATCH = 32;
  private static final long MIN_PULL_GAP_MS = 250;
  private static final long MAX_PULL_GAP_MS = 30_000;

  /** A pull names every bulletin that is held, so pulls are this far apart for each. */
  private static final long PULL_GAP_MS_EACH = 16;

  private static final byte ANSWER_BURST = 127;
  private static final long ANSWER_REFILL_MS = 250;

  /** After a burst, offers wait to go together, since a grid's news grows with its size. */
  private static final long OFFER_GAP_MS = 1000;

  private static final int OFFER_BURST = 8;

  private record Held(Bulletin bulletin, long rank, long expiresMs, long fingerprint) {}

  private record Arrival(long fingerprint, long atMs) {}

  private final Env env;
  private final Supplier<List<PeerId>> neighbours;
  private final Map<String, Reader> readers = new HashMap<>();
  private final Map<Hash, Held> held = new LinkedHashMap<>();
  private final Set<Bulletin> bulletins = new HashSet<>();

  /** Those of the held ones that the disk is known to have. */
  private final Set<Bulletin> saved = new HashSet<>();

  private final Map<Long, Held> byFingerprint = new HashMap<>();
  private final Lru<Long, Boolean> asked = new Lru<>(MAX_BATCH);

  /** The fingerprints that wait to be offered, and who each came from. */
  private final Map<Long, PeerId> unoffered = new LinkedHashMap<>();

  /** The latest, for the peers that are registered here. */
  private final Deque<Arrival> arrivals = new ArrayDeque<>(0);

  private final BooleanSupplier passesOn;

  private final MemberRateLimit answers;
  private final RateLimit offerRate = new RateLimit(OFFER_GAP_MS, OFFER_BURST * OFFER_GAP_MS);
  private long digest;
  private long heldBytes;
  private long nextExpiryMs = Long.MAX_VALUE;
  private long nextPullMs = Long.MIN_VALUE;
  private long pulledMs = Long.MIN_VALUE;
  private long pullGapMs = MIN_PULL_GAP_MS;

  /** Unless it {@code passesOn}, this peer offers only what it has published itself. */
  BulletinBoard(Env env, Supplier<List<PeerId>> neighbours, BooleanSupplier passesOn) {
    this.passesOn = passesOn;
    this.env = env;
    this.neighbours = neighbours;
    answers = new MemberRateLimit(env, ANSWER_BURST, ANSWER_REFILL_MS);
  }

  @Override
  public void subscribe(String topic, Reader reader) {
    if (readers.putIfAbsent(topic, reader) != null) {
      throw new IllegalStateException("the topic has a reader already: " + topic);
    }
  }

  @Override
  public void publish(String topic, ByteString news) {
    Bulletin bulletin = Bulletin.newBuilder().setTopic(topic).setNews(news).build();
    Held one = admit(bulletin);
    if (one != null) {
      offer(one, env.self().peer());
    }
  }

  @Override
  public void save(String topic, Consumer<Boolean> done) {
    Map<Hash, Held> unsaved = new LinkedHashMap<>(held);
    unsaved
        .values()
        .removeIf(it -> !it.bulletin.getTopic().equals(topic) || saved.contains(it.bulletin));
    if (unsaved.isEmpty()) {
      done.accept(true);
    } else {
      write(unsaved, done);
    }
  }

  /** Shows the readers what the disk holds, and deletes what they no longer accept. */
  void load() {
    for (ByteString key : env.disk().keys(TABLE)) {
      try {
        Hash subject =
            hold(Incoming.parse(Bulletin.parser(), requireNonNull(env.disk().get(TABLE, key))));
        if (subject == null && !held.containsKey(Hash.from(key))) {
          delete(key);
        }
      } catch (InvalidProtocolBufferException | Malformed e) {
        env.monitor().event("members_damaged_records", "bulletin: " + e.getMessage());
        delete(key);
      }
    }
  }

  @Override
  public void reread() {
    for (var entry : List.copyOf(held.entrySet())) {
      Bulletin bulletin = entry.getValue().bulletin;
      Reader reader = readers.get(bulletin.getTopic());
      try {
        if (reader != null && reader.read(bulletin.getNews()).expiresMs() <= env.clock().wallMs()) {
          discard(entry.getKey());
        }
      } catch (Malformed e) {
        discard(entry.getKey());
      }
    }
  }

  long digest() {
    return digest;
  }

  void expire() {
    long wallMs = env.clock().wallMs();
    if (wallMs >= nextExpiryMs) {
      nextExpiryMs = Long.MAX_VALUE;
      for (var entry : List.copyOf(held.entrySet())) {
        if (entry.getValue().expiresMs <= wallMs) {
          discard(entry.getKey());
        } else {
          nextExpiryMs = Math.min(nextExpiryMs, entry.getValue().expiresMs);
        }
      }
    }
  }

  /** A neighbour has said what its bulletins are like. */
  void consider(PeerId peer, long theirDigest) {
    long nowMs = env.clock().nowMs();
    long namingMs = Math.min(MAX_PULL_GAP_MS, PULL_GAP_MS_EACH * held.size());
    if (theirDigest != digest && nowMs >= Math.max(nextPullMs, pulledMs + namingMs)) {
      // Clocks that disagree on an expiry keep two digests apart, so asking slows down.
      boolean wasQuiet = nowMs - MAX_PULL_GAP_MS > nextPullMs;
      pullGapMs = wasQuiet ? MIN_PULL_GAP_MS : Math.min(MAX_PULL_GAP_MS, 2 * pullGapMs);
      nextPullMs = nowMs + pullGapMs + env.random().nextLong(pullGapMs);
      pull(peer);
    }
  }

  private void pull(PeerId peer) {
    pulledMs = env.clock().nowMs();
    BulletinsHeld.Builder have = BulletinsHeld.newBuilder();
    held.values().forEach(one -> have.addFingerprints(one.fingerprint));
    MembershipMessages.send(env, peer, MembersMessage.newBuilder().setBulletinsHeld(have));
  }

  void answer(Identity asker, BulletinsHeld theirs) {
    Malformed.unless(theirs.getFingerprintsCount() <= 2 * MAX_HELD, "too many bulletins named");
    if (!answers.take(asker.owner())) {
      return;
    }
    Set<Long> known = new HashSet<>(theirs.getFingerprintsList());
    List<Held> lacked =
        held.values().stream().filter(it -> !known.contains(it.fingerprint)).toList();
    if (!lacked.isEmpty()) {
      send(asker.peer(), lacked, BulletinBatch.newBuilder());
    }
  }

  private void send(PeerId to, List<Held> all, BulletinBatch.Builder batch) {
    long bytes = 0;
    for (Held one : all) {
      if (batch.getBulletinsCount() == MAX_BATCH || bytes > MAX_NEWS_BYTES) {
        batch.setMore(true);
        break;
      }
      batch.addBulletins(one.bulletin);
      bytes += one.bulletin.getNews().size();
    }
    MembershipMessages.send(env, to, MembersMessage.newBuilder().setBulletins(batch));
  }

  void receive(PeerId from, BulletinBatch batch) {
    Malformed.unless(batch.getBulletinsCount() <= MAX_BATCH, "too many bulletins at once");
    boolean gained = false;
    for (Bulletin bulletin : batch.getBulletinsList()) {
      Held one = admit(bulletin);
      if (one != null) {
        gained = true;
        // What was pulled is old, and neighbours that lack it will pull it too.
        if (batch.getFresh() && passesOn.getAsBoolean()) {
          offer(one, from);
        }
      }
    }
    if (gained) {
      pullGapMs = MIN_PULL_GAP_MS;
      nextPullMs = Long.MIN_VALUE;
      if (batch.getMore()) {
        pull(from);
      }
    }
  }

  private @Nullable Held admit(Bulletin bulletin) {
    Hash subject = hold(bulletin);
    if (subject != null) {
      // If this fails, neighbours supply the bulletin again after the next start.
      Held one = requireNonNull(held.get(subject));
      write(Map.of(subject, one), _ -> {});
      arrivals.add(new Arrival(one.fingerprint, env.clock().nowMs()));
      if (arrivals.size() > MAX_BATCH) {
        arrivals.remove();
      }
    }
    return held.get(subject);
  }

  /** Has the bulletin read, and returns its subject if it is worth keeping. */
  @Nullable Hash hold(Bulletin bulletin) {
    Malformed.unless(bulletin.getNews().size() <= MAX_NEWS_BYTES, "a bulletin is over 1 MiB");
    Reader reader = readers.get(bulletin.getTopic());
    if (reader == null) {
      env.monitor().count("members_bulletins_unknown", 1);
      return null;
    }
    if (bulletins.contains(bulletin)) {
      return null;
    }
    Verdict verdict = reader.read(bulletin.getNews());
    byte[] topic = bulletin.getTopic().getBytes(StandardCharsets.UTF_8);
    Hash subject =
        env.heap().shared(Hasher.of("bulletin 1").add(topic).add(verdict.subject()).hash());
    Held old = held.get(subject);
    if (verdict.expiresMs() <= env.clock().wallMs()
        || (old != null && old.rank >= verdict.rank())) {
      return null;
    }
    // Replacements always fit, so that a full board still takes a new charter.
    if (old == null && (held.size() >= MAX_HELD || heldBytes >= MAX_HELD_BYTES)) {
      env.monitor()
          .event("members_bulletins_refused", "no room for news of " + bulletin.getTopic());
      return null;
    }
    long fingerprint = Hasher.of("bulletin name 1").add(topic).add(verdict.name()).hash().a();
    forget(subject);
    Held one =
        env.heap().shared(new Held(bulletin, verdict.rank(), verdict.expiresMs(), fingerprint));
    held.put(subject, one);
    byFingerprint.put(fingerprint, one);
    bulletins.add(bulletin);
    digest += fingerprint;
    heldBytes += bulletin.getNews().size();
    nextExpiryMs = Math.min(nextExpiryMs, verdict.expiresMs());
    return subject;
  }

  private void forget(Hash subject) {
    Held old = held.remove(subject);
    if (old != null) {
      bulletins.remove(old.bulletin);
      saved.remove(old.bulletin);
      byFingerprint.remove(old.fingerprint);
      digest -= old.fingerprint;
      heldBytes -= old.bulletin.getNews().size();
    }
  }

  private void discard(Hash subject) {
    forget(subject);
    delete(subject.bytes());
  }

  private void delete(ByteString key) {
    env.disk().write(List.of(new Disk.Change(TABLE, key, null)), _ -> {});
  }

  private void write(Map<Hash, Held> bySubject, Consumer<Boolean> done) {
    List<Disk.Change> rows =
        bySubject.entrySet().stream()
            .map(it ->
                new Disk.Change(TABLE, it.getKey().bytes(), it.getValue().bulletin.toByteString()))
            .toList();
    env.disk()
        .write(
            rows,
            written -> {
              if (written) {
                bySubject.values().stream()
                    .map(Held::bulletin)
                    .filter(bulletins::contains)
                    .forEach(saved::add);
              }
              done.accept(written);
            });
  }

  private void offer(Held one, PeerId source) {
    boolean isFirst = unoffered.isEmpty();
    // Any more are pulled, once the digests on the beats differ.
    if (unoffered.size() < MAX_BATCH) {
      unoffered.put(one.fingerprint, source);
    }
    if (!isFirst) {
      return;
    }
    long delayMs = offerRate.book(env.clock().nowMs(), 1);
    if (delayMs == 0) {
      sendOffers();
    } else {
      env.clock().after(delayMs, this::sendOffers);
    }
  }

  private void sendOffers() {
    for (PeerId peer : neighbours.get()) {
      BulletinsHeld.Builder offer = BulletinsHeld.newBuilder();
      unoffered.forEach((fingerprint, source) -> {
        if (!peer.equals(source)) {
          offer.addFingerprints(fingerprint);
        }
      });
      if (offer.getFingerprintsCount() > 0) {
        MembershipMessages.send(env, peer, MembersMessage.newBuilder().setBulletinOffer(offer));
      }
    }
    unoffered.clear();
  }

  /** An offer of those that have come in the last so many milliseconds. */
  BulletinsHeld fresh(long withinMs) {
    while (!arrivals.isEmpty() && arrivals.element().atMs < env.clock().nowMs() - withinMs) {
      arrivals.remove();
    }
    BulletinsHeld.Builder offer = BulletinsHeld.newBuilder();
    arrivals.forEach(it -> offer.addFingerprints(it.fingerprint));
    return offer.build();
  }

  /**
   * Asks the first to offer each, and says whether it asked for any. If that one fails, the digests
   * on the beats still differ.
   */
  boolean offered(PeerId from, BulletinsHeld offer) {
    Malformed.unless(offer.getFingerprintsCount() <= MAX_BATCH, "too many bulletins offered");
    BulletinsHeld.Builder want = BulletinsHeld.newBuilder();
    for (long fingerprint : offer.getFingerprintsList()) {
      if (!byFingerprint.containsKey(fingerprint) && asked.put(fingerprint, true) == null) {
        want.addFingerprints(fingerprint);
      }
    }
    if (want.getFingerprintsCount() > 0) {
      MembershipMessages.send(env, from, MembersMessage.newBuilder().setBulletinWant(want));
    }
    return want.getFingerprintsCount() > 0;
  }

  void serve(Identity to, BulletinsHeld want) {
    Malformed.unless(want.getFingerprintsCount() <= MAX_BATCH, "too many bulletins wanted");
    List<Held> wanted =
        want.getFingerprintsList().stream()
            .map(byFingerprint::get)
            .filter(Objects::nonNull)
            .toList();
    if (!wanted.isEmpty() && answers.take(to.owner())) {
      send(to.peer(), wanted, BulletinBatch.newBuilder().setFresh(true));
    }
  }
}
