package quarry.cli.coop;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.blobs.Chunks;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Trust;
import quarry.core.operator.Edition;
import quarry.core.operator.Publications;
import quarry.core.operator.Topic;
import quarry.model.Malformed;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.wire.Blob;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.GetRenewals;
import quarry.wire.MemberCertificate;
import quarry.wire.Publication;
import quarry.wire.RenewalShard;

/**
 * The certificates that wait in the grid. Each edition replaces the last, and so must include it.
 */
record PublishedRenewals(Cooperative cooperative, GridOptions grid, Output output) {
  static final Duration USUAL_SPREAD = Duration.ofDays(1);

  private static final int MEMBERS_PER_SHARD = 128;
  private static final int USUAL_MAX_SHARDS = 256;
  private static final int SOURCES_TRIED = 3;
  private static final Duration FETCH_TIME = Duration.ofSeconds(20);

  /**
   * @param mayExist false only if the grid says that it has no renewals
   * @param editionsMs the dates of the editions that the folder has taken in
   */
  record Learnt(boolean mayExist, List<Long> editionsMs) {}

  /** Takes the grid's latest into the folder. */
  Learnt learn(List<Contact> peers, boolean mayDrop) throws IOException {
    Profile profile = grid.profile(output);
    Map<Contact, List<Edition>> held = GridPoll.ask(peers, it -> editionsAt(profile, it));
    Map<Contact, Optional<Edition>> editions = new LinkedHashMap<>();
    held.forEach((peer, its) -> editions.put(peer, its.stream().findFirst()));
    if (editions.isEmpty()) {
      doWithout("no peer tells which renewals the grid has. Try again", mayDrop);
      return new Learnt(true, List.of());
    }
    Optional<Edition> latest =
        editions.values().stream()
            .flatMap(Optional::stream)
            .max(Comparator.comparingLong(it -> it.body().getPublishedMs()));
    if (latest.isEmpty()) {
      return new Learnt(false, List.of());
    }
    Edition edition = latest.get();
    if (!mayDrop && edition.body().getPublishedMs() > System.currentTimeMillis()) {
      throw Problem.usage(
          "nothing was changed: the grid has later renewals; check this machine's date");
    }
    editions.values().removeIf(it -> !it.equals(latest));
    if (!cooperative.knowsRenewals(edition.id())
        && !takeIn(edition, List.copyOf(editions.keySet()))) {
      doWithout(
          "the grid has renewals that this folder may lack, and no peer serves them. Try again later",
          mayDrop);
      return new Learnt(true, List.of());
    }
    List<Edition> learnt = new ArrayList<>(List.of(edition));
    for (Edition missed :
        held.values().stream()
            .flatMap(List::stream)
            .filter(edition::hasMissed)
            .distinct()
            .limit(Publications.MAX_MISSED)
            .toList()) {
      List<Contact> sources =
          held.entrySet().stream()
              .filter(it -> it.getValue().contains(missed))
              .map(Map.Entry::getKey)
              .toList();
      // One that nobody serves now stays with the peers, as missed.
      if (takeIn(missed, sources)) {
        learnt.add(missed);
      }
    }
    return new Learnt(true, Edition.lineageMs(learnt));
  }

  /** Everyone's, since some may have slept through an earlier edition. */
  void publish(Duration over, Learnt learnt) throws IOException {
    var body = Publication.Body.newBuilder().setSpreadMs(over.toMillis());
    body.getIncludedBuilder().addAllEditionsMs(learnt.editionsMs());
    List<Chunks.Split> files = shards(cooperative.certificatesToPublish());
    Publisher.Published edition =
        new Publisher(grid, output).publish(Topic.RENEWALS, cooperative.rootKey(), body, files);
    cooperative.learnRenewals(edition.id(), List.of());
    edition.requireSafe();
  }

  private static void doWithout(String lack, boolean mayDrop) {
    if (!mayDrop) {
      throw new Problem(
          Exit.NO_ANSWER,
          "nothing was changed: "
              + lack
              + ", or add --drop-renewals, which may withdraw any renewal that this folder did not make");
    }
  }

  /** The peer's latest, and then those that this has missed. */
  private List<Edition> editionsAt(Profile profile, Contact peer) throws IOException {
    try (var connection = ClientConnection.open(profile, peer, GridPoll.ANSWER_TIME)) {
      Trust trust = profile.trust();
      trust.update(cooperative.charter());
      List<Edition> editions = new ArrayList<>();
      for (int i = 0; i <= Publications.MAX_MISSED; i++) {
        ByteString news =
            get(connection, GetRenewals.newBuilder().setMissed(i), GridPoll.ANSWER_TIME);
        Edition edition =
            news.isEmpty() ? null : Edition.verify(Publication.parseFrom(news), trust);
        if (edition == null) {
          break;
        }
        editions.add(edition);
      }
      return editions;
    } catch (Malformed e) {
      throw new IOException("the peer sent no sound publication", e);
    }
  }

  private boolean takeIn(Edition edition, List<Contact> sources) throws IOException {
    for (Contact peer : sources.stream().limit(SOURCES_TRIED).toList()) {
      Optional<List<MemberCertificate>> published =
          GridPoll.answer(it -> download(edition, it), peer);
      if (published.isPresent()) {
        List<String> lesser = cooperative.learnRenewals(edition.id(), published.get());
        if (!lesser.isEmpty()) {
          output.note(
              "The grid's renewals gave these a right that this folder does not, so it is left out: %s. A roster can give it again."
                  .formatted(String.join("; ", lesser)));
        }
        return true;
      }
    }
    return false;
  }

  /** The root key has signed the chunks' hashes, so the certificates need no check of their own. */
  private List<MemberCertificate> download(Edition edition, Contact peer) throws IOException {
    List<MemberCertificate> published = new ArrayList<>();
    try (var connection = ClientConnection.open(grid.profile(output), peer, GridPoll.ANSWER_TIME)) {
      for (Blob file : edition.body().getFilesList()) {
        ByteString shard = ByteString.EMPTY;
        for (ByteString hash : file.getChunkHashesList()) {
          ByteString chunk =
              get(connection, GetRenewals.newBuilder().setChunkHash(hash), FETCH_TIME);
          if (!Chunks.hash(chunk).bytes().equals(hash)) {
            throw new IOException("the peer sent a false chunk");
          }
          shard = shard.concat(chunk);
        }
        published.addAll(RenewalShard.parseFrom(shard).getMembersList());
      }
    }
    return published;
  }

  private static ByteString get(ClientConnection peer, GetRenewals.Builder wanted, Duration time)
      throws IOException {
    var request = ClientRequest.newBuilder().setGetRenewals(wanted);
    ClientReply reply = peer.call(request.build(), time);
    if (!reply.hasChunk()) {
      throw new IOException(reply.getRefused());
    }
    return reply.getChunk();
  }

  /** A peer looks for a certificate only in a shard of one chunk. */
  static List<Chunks.Split> shards(List<MemberCertificate> members) {
    int count = Math.clamp(Math.ceilDiv(members.size(), MEMBERS_PER_SHARD), 1, USUAL_MAX_SHARDS);
    for (; ; count *= 2) {
      List<RenewalShard.Builder> shards =
          Stream.generate(RenewalShard::newBuilder).limit(count).toList();
      for (MemberCertificate member : members) {
        shards
            .get(Edition.shardOf(OwnerId.from(member.getBody().getOwnerKey()), count))
            .addMembers(member);
      }
      if (shards.stream().allMatch(it -> it.build().getSerializedSize() <= Chunks.CHUNK_BYTES)) {
        return shards.stream().map(it -> Chunks.split("", it.build().toByteString())).toList();
      }
    }
  }
}
