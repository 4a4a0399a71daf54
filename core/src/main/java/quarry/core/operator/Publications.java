package quarry.core.operator;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Chunks;
import quarry.core.identity.Certificates;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.members.Bulletins;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.wire.Blob;
import quarry.wire.ClientReply;
import quarry.wire.GetRenewals;
import quarry.wire.MemberCertificate;
import quarry.wire.Payload;
import quarry.wire.Publication;
import quarry.wire.PublicationUpload;
import quarry.wire.RenewalShard;

/** Knows the latest publication of each topic, keeps a share of its files, and fetches any. */
public final class Publications {
  public static final String DATED_AHEAD =
      "it is dated ahead of the peers' clocks; check this machine's date";
  public static final String DATED_BEHIND =
      "it is dated behind the peers' clocks, so their turns would come too soon; check this machine's date";

  private static final long FIRST_REPAIR_MS = 5000;
  private static final long LONGEST_REPAIR_MS = 600_000;
  private static final int UPDATED_SOURCES = 4;
  private static final long MAX_AHEAD_MS = 60_000;
  private static final long MAX_BEHIND_MS = 600_000;
  private static final String MISSED_TOPIC = "MISSED_RENEWALS";
  public static final int MAX_MISSED = 4;
  private static final long MISSED_FOR_MS = Duration.ofDays(400).toMillis();

  /** An edition, and the files of it that this peer holds for others. */
  private static final class Kept {
    final Edition edition;
    final Map<Blob, Payloads.Hold> files = new LinkedHashMap<>();

    Kept(Edition edition) {
      this.edition = edition;
    }

    void release() {
      files.values().forEach(Payloads.Hold::release);
    }
  }

  private final Env env;
  private final Members members;
  private final Bulletins bulletins;
  private final Payloads payloads;
  private final Map<Topic, Kept> current = new EnumMap<>(Topic.class);
  private final Map<Topic, Kept> uploads = new EnumMap<>(Topic.class);

  /** Editions that any member says were missed, by date. */
  private final NavigableMap<Long, Edition> saidToBeMissed = new TreeMap<>();

  private final Map<Hash, ByteString> missedNews = new LinkedHashMap<>();

  /** Those that the current renewals did miss. They are served beside it. */
  private final List<Kept> missed = new ArrayList<>();

  /** The current renewals' encoded publication. */
  private ByteString renewals = ByteString.EMPTY;

  public Publications(Env env, Members members, Bulletins bulletins, Payloads payloads) {
    this.env = env;
    this.members = members;
    this.bulletins = bulletins;
    this.payloads = payloads;
    for (Topic topic : Topic.values()) {
      bulletins.subscribe(topic.name(), news -> read(topic, news));
    }
    bulletins.subscribe(MISSED_TOPIC, this::readMissed);
  }

  public Optional<Edition> latest(Topic topic) {
    return Optional.ofNullable(current.get(topic))
        .map(it -> it.edition)
        .filter(it -> it.key().equals(topic.keyIn(env.trust())));
  }

  /** Holds the file's chunks. Says later whether all are here, unless the hold is released. */
  public Payloads.Hold fetch(Edition edition, Blob file, Consumer<Boolean> done) {
    Fetch fetch = new Fetch(edition, file, done);
    List<PeerId> first =
        edition.topic() == Topic.RELEASE ? updated(edition) : holders(edition, file, 1);
    fetch.from(first.contains(env.self().peer()) ? List.of() : first);
    return fetch;
  }

  /** Gives the member's published certificate, later, or null if none can be had. */
  public void findRenewal(Identity member, Consumer<@Nullable MemberCertificate> done) {
    Edition edition = latest(Topic.RENEWALS).orElse(null);
    if (edition == null) {
      env.clock().after(0, () -> done.accept(null));
      return;
    }
    BestRenewal best = new BestRenewal(env, 1 + missed.size(), done);
    findIn(edition, member, best);
    List.copyOf(missed).forEach(it -> findIn(it.edition, member, best));
  }

  private void findIn(
      Edition edition, Identity member, Consumer<@Nullable MemberCertificate> done) {
    if (edition.body().getFilesCount() == 0) {
      env.clock().after(0, () -> done.accept(null));
      return;
    }
    Blob shard =
        edition.body().getFiles(Edition.shardOf(member.owner(), edition.body().getFilesCount()));
    if (shard.getChunkHashesCount() != 1) {
      env.clock().after(0, () -> done.accept(null));
      return;
    }
    readChunk(
        edition,
        shard,
        0,
        bytes -> done.accept(bytes == null ? null : certificateIn(bytes, member)));
  }

  /** For an operator whose folder may be an old copy. Certificates are no secret among members. */
  public void serveRenewals(GetRenewals request, Consumer<ClientReply> reply) {
    Consumer<@Nullable ByteString> answer =
        bytes -> {
          if (bytes == null) {
            refuse("nobody serves that part of the renewals", reply);
          } else {
            reply.accept(ClientReply.newBuilder().setChunk(bytes).build());
          }
        };
    Edition edition = latest(Topic.RENEWALS).orElse(null);
    int number = request.getMissed();
    if (edition == null || number < 0 || number > missed.size()) {
      answer.accept(ByteString.EMPTY);
      return;
    } else if (request.getChunkHash().isEmpty()) {
      answer.accept(number == 0 ? renewals : missedNews.get(missed.get(number - 1).edition.id()));
      return;
    }
    List<Edition> editions = new ArrayList<>(List.of(edition));
    missed.forEach(it -> editions.add(it.edition));
    for (Edition one : editions) {
      for (Blob file : one.body().getFilesList()) {
        int chunk = file.getChunkHashesList().indexOf(request.getChunkHash());
        if (chunk >= 0) {
          readChunk(one, file, chunk, answer);
          return;
        }
      }
    }
    answer.accept(null);
  }

  private void readChunk(
      Edition edition, Blob file, int chunk, Consumer<@Nullable ByteString> done) {
    List<Payloads.Hold> holds = new ArrayList<>(1);
    Consumer<@Nullable ByteString> end =
        bytes -> {
          holds.forEach(Payloads.Hold::release);
          done.accept(bytes);
        };
    holds.add(fetch(edition, file, _ -> payloads.read(Chunks.payload(file, chunk), end)));
  }

  /** After a member's longest may come a shorter renewal, for machines that are past the first. */
  private @Nullable MemberCertificate certificateIn(ByteString shard, Identity member) {
    long ownRankMs = Certificates.rankMs(member.credential().getMember().getBody());
    return Edition.parse(RenewalShard.parser(), shard).getMembersList().stream()
        .filter(it -> it.getBody().getOwnerKey().equals(member.owner().bytes()))
        .reduce(
            (longer, later) -> Certificates.rankMs(longer.getBody()) < ownRankMs ? later : longer)
        .orElse(null);
  }

  /** Any member may upload, since only what the operator has signed is taken. */
  public void serve(PublicationUpload upload, Consumer<ClientReply> reply) {
    try {
      // It would shut out every other, even its own withdrawal, until that date. This comes
      // before the signature, so that an unsigned one can try the date.
      var body = Edition.parse(Publication.Body.parser(), upload.getPublication().getBody());
      Malformed.unless(body.getPublishedMs() <= env.clock().wallMs() + MAX_AHEAD_MS, DATED_AHEAD);
      // A signed one may be old because its upload is slow.
      Malformed.unless(
          !upload.getPublication().getSignature().isEmpty()
              || body.getPublishedMs() >= env.clock().wallMs() - MAX_BEHIND_MS,
          DATED_BEHIND);
      Edition edition = Edition.verify(upload.getPublication(), env.trust());
      if (edition == null) {
        throw new Malformed("the charter names another key than the one that signed this");
      }
      for (Map<Topic, Kept> known : List.of(current, uploads)) {
        Malformed.unless(
            isLater(edition, known) || is(edition, known),
            "the grid has a later publication; check this machine's date");
      }
      if (isLater(edition, current) && isLater(edition, uploads)) {
        Kept staged = new Kept(edition);
        for (Blob file : edition.body().getFilesList()) {
          staged.files.computeIfAbsent(file, _ -> payloads.holdFiles(keyOf(file), chunksOf(file)));
        }
        replace(uploads, edition.topic(), staged);
      }
      store(edition, upload, 0, reply);
    } catch (Malformed e) {
      refuse(String.valueOf(e.getMessage()), reply);
    }
  }

  private void store(
      Edition edition, PublicationUpload upload, int next, Consumer<ClientReply> reply) {
    if (next == upload.getChunksCount()) {
      List<ByteString> missing =
          edition.chunks().stream()
              .filter(it -> payloads.missingBytes(List.of(it)) > 0)
              .map(Payload::getHash)
              .toList();
      if (missing.isEmpty()) {
        commit(edition, upload.getPublication(), reply);
      } else {
        tellMissing(missing, reply);
      }
      return;
    }
    ByteString bytes = upload.getChunks(next);
    Payload chunk = PayloadHash.inOnePiece(Chunks.hash(bytes), bytes.size());
    if (!edition.chunks().contains(chunk)) {
      refuse("a chunk is no part of its publication", reply);
      return;
    }
    payloads.put(
        edition.id(),
        chunk,
        bytes,
        written -> {
          if (written == Written.STORED) {
            store(edition, upload, next + 1, reply);
          } else {
            refuse("the peer has no room for the files", reply);
          }
        });
  }

  /** The files are synced first, since the news ends the edition before on every peer. */
  private void commit(Edition edition, Publication publication, Consumer<ClientReply> reply) {
    Consumer<Boolean> answer =
        saved -> {
          if (!saved) {
            refuse("the peer's disk does not take it", reply);
          } else if (is(edition, current)) {
            tellMissing(List.of(), reply);
          } else {
            refuse("a later publication or key has come meanwhile", reply);
          }
        };
    env.payloadDisk()
        .syncNow(
            edition.chunks(),
            synced -> {
              if (synced) {
                bulletins.publish(edition.topic().name(), publication.toByteString());
                bulletins.save(edition.topic().name(), answer);
              } else {
                answer.accept(false);
              }
            });
  }

  private static void tellMissing(List<ByteString> hashes, Consumer<ClientReply> reply) {
    var missing = ClientReply.Missing.newBuilder().addAllChunkHashes(hashes);
    reply.accept(ClientReply.newBuilder().setMissing(missing).build());
  }

  private static void refuse(String reason, Consumer<ClientReply> reply) {
    reply.accept(ClientReply.newBuilder().setRefused(reason).build());
  }

  private Bulletins.Verdict read(Topic topic, ByteString news) {
    Publication publication = Edition.parse(Publication.parser(), news);
    Malformed.unless(Topic.of(publication) == topic, "a publication is under another topic");
    Edition edition = Edition.verify(publication, env.trust());
    Hash id = topic.digest(publication.getBody());
    if (edition == null) {
      // A copy with a spoilt signature must not end the sound one.
      if (latest(topic).isEmpty()) {
        replace(current, topic, null);
      }
      return new Bulletins.Verdict(id, 0, 0);
    }
    if (isLater(edition, current)) {
      Kept kept = new Kept(edition);
      if (latest(topic).filter(edition::hasMissed).isPresent()) {
        ByteString before = renewals;
        env.clock().after(0, () -> bulletins.publish(MISSED_TOPIC, before));
      }
      replace(current, topic, kept);
      if (topic == Topic.RENEWALS) {
        renewals = news;
        keepMissed();
      }
      env.monitor().event("operator_publications", topic + " " + edition.body().getVersion());
      repair(kept, FIRST_REPAIR_MS);
      if (is(edition, uploads) || isLater(edition, uploads)) {
        replace(uploads, topic, null);
      }
    }
    return new Bulletins.Verdict(
        new Hash(0, 0, 0, 0), edition.body().getPublishedMs(), Long.MAX_VALUE);
  }

  private Bulletins.Verdict readMissed(ByteString news) {
    Publication publication = Edition.parse(Publication.parser(), news);
    Malformed.unless(
        Topic.of(publication) == Topic.RENEWALS, "a publication is under another topic");
    Hash id = Topic.RENEWALS.digest(publication.getBody());
    Edition edition = Edition.verify(publication, env.trust());
    if (edition == null) {
      return new Bulletins.Verdict(id, 0, 0);
    }
    long publishedMs = edition.body().getPublishedMs();
    if (publishedMs + MISSED_FOR_MS > env.clock().wallMs()) {
      saidToBeMissed.put(publishedMs, edition);
      missedNews.put(id, news);
      keepMissed();
    }
    return new Bulletins.Verdict(id, 1, publishedMs + MISSED_FOR_MS);
  }

  private void keepMissed() {
    List<Kept> before = List.copyOf(missed);
    missed.clear();
    Optional<Edition> latest = latest(Topic.RENEWALS);
    saidToBeMissed.reversed().values().stream()
        .filter(it -> latest.isPresent() && latest.get().hasMissed(it))
        .limit(MAX_MISSED)
        .map(it ->
            before.stream().filter(old -> old.edition.equals(it)).findAny().orElse(new Kept(it)))
        .forEach(missed::add);
    missed.stream().filter(it -> !before.contains(it)).forEach(it -> repair(it, FIRST_REPAIR_MS));
    before.stream().filter(it -> !missed.contains(it)).forEach(Kept::release);
  }

  /** Fetches the files that the list now gives this peer, and leaves the others to the cache. */
  private void repair(Kept kept, long againMs) {
    Edition edition = kept.edition;
    if (!kept.equals(current.get(edition.topic())) && !missed.contains(kept)) {
      return;
    }
    PeerId self = env.self().peer();
    boolean isSeed = edition.body().getSeedsList().contains(self.bytes());
    for (Blob file : edition.body().getFilesList()) {
      Payloads.Hold before = kept.files.remove(file);
      if (isSeed || (members.settled() && holders(edition, file, 1).contains(self))) {
        Fetch fetch = new Fetch(edition, file, _ -> {});
        kept.files.put(file, fetch);
        fetch.from(List.of());
      } else if (env.network().release().startsWith(edition.body().getVersion() + "-")) {
        // Were it evicted from busy peers' caches, everyone would turn to the few holders.
        kept.files.put(file, payloads.holdFiles(keyOf(file), chunksOf(file)));
      }
      if (before != null) {
        before.release();
      }
    }
    env.clock().after(againMs, () -> repair(kept, Math.min(LONGEST_REPAIR_MS, 2 * againMs)));
  }

  /** Those that should keep the file, or so many times as many, in a random order. */
  private List<PeerId> holders(Edition edition, Blob file, int times) {
    List<PeerId> holders = new ArrayList<>();
    members
        .closest(keyOf(file), times * edition.topic().copies, _ -> true)
        .forEach(it -> holders.add(it.peer()));
    Collections.shuffle(holders, env.random());
    return holders;
  }

  /** Peers of this one's platform that run the release, and so keep its archive. */
  private List<PeerId> updated(Edition edition) {
    String release = env.network().release().replaceFirst("^[0-9.]*", "");
    Predicate<Member> runsIt =
        it ->
            !it.presence().address().isEmpty()
                && it.abilities().release().equals(edition.body().getVersion() + release);
    return members.sample(UPDATED_SOURCES, runsIt).stream().map(Member::peer).toList();
  }

  private static boolean is(Edition edition, Map<Topic, Kept> known) {
    Kept kept = known.get(edition.topic());
    return kept != null && kept.edition.id().equals(edition.id());
  }

  private static boolean isLater(Edition edition, Map<Topic, Kept> known) {
    Kept kept = known.get(edition.topic());
    return kept == null
        || !kept.edition.key().equals(edition.key())
        || kept.edition.body().getPublishedMs() < edition.body().getPublishedMs();
  }

  private static void replace(Map<Topic, Kept> known, Topic topic, @Nullable Kept next) {
    Kept before = next == null ? known.remove(topic) : known.put(topic, next);
    if (before != null) {
      before.release();
    }
  }

  private static Hash keyOf(Blob file) {
    return Hasher.of("published file 1").add(file).hash();
  }

  private static List<Payload> chunksOf(Blob file) {
    return Chunks.payloads(List.of(file));
  }

  /** Turns to the seeds only when others have failed, since they are three for the whole grid. */
  private final class Fetch implements Payloads.Hold {
    private final Edition edition;
    private final Blob file;
    private final Consumer<Boolean> done;
    private final List<Payloads.Hold> tries = new ArrayList<>(2);

    Fetch(Edition edition, Blob file, Consumer<Boolean> done) {
      this.edition = edition;
      this.file = file;
      this.done = done;
    }

    /** With no likely sources, it asks all that may have the file. */
    void from(List<PeerId> likely) {
      boolean isLast = likely.isEmpty();
      List<PeerId> sources = new ArrayList<>(likely);
      if (isLast) {
        sources =
            new ArrayList<>(edition.body().getSeedsList().stream().map(PeerId::from).toList());
        Collections.shuffle(sources, env.random());
        sources.addAll(holders(edition, file, 2));
      }
      sources.removeIf(env.self().peer()::equals);
      tries.add(
          payloads.fetchFiles(
              keyOf(file),
              chunksOf(file),
              sources,
              fetched -> {
                if (isLast || fetched.missing().isEmpty()) {
                  done.accept(fetched.missing().isEmpty());
                } else {
                  from(List.of());
                }
              }));
    }

    @Override
    public void release() {
      tries.forEach(Payloads.Hold::release);
    }
  }
}
