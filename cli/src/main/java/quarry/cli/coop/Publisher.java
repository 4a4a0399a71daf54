package quarry.cli.coop;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.blobs.Chunks;
import quarry.core.identity.PeerId;
import quarry.core.identity.SigningKey;
import quarry.core.operator.Publications;
import quarry.core.operator.Topic;
import quarry.model.Hash;
import quarry.peer.keys.Contact;
import quarry.peer.net.ClientConnection;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Publication;
import quarry.wire.PublicationUpload;

/** Signs files as a publication, and gives them to a few peers, from which they spread. */
record Publisher(GridOptions grid, Output output) {
  private static final int SEEDS = Witnesses.ENOUGH;
  private static final int LISTED_TRIED = 16;
  private static final int UPLOAD_BYTES = 1 << 20;
  private static final Duration DIAL_TIME = Duration.ofSeconds(5);
  private static final Duration ANSWER_TIME = Duration.ofSeconds(50);

  /**
   * An edition that at least one peer has on disk.
   *
   * @param peers how many are known, of which {@code takers} have it
   */
  record Published(Hash id, int takers, int peers) {
    /** For a grid that has at least so many peers, whether or not anyone remembers them. */
    Published amongAtLeast(int fewest) {
      return new Published(id, takers, Math.max(peers, fewest));
    }

    /** Any two machines may be lost. */
    void requireSafe() {
      int needed = Math.min(Witnesses.ENOUGH, peers);
      if (takers < needed) {
        throw new Problem(
            Exit.NO_ANSWER,
            "it is in force, but only %d of the %d peers that it needs have it on disk. Run this again when more are back"
                .formatted(takers, needed));
      }
    }
  }

  Published publish(
      Topic topic, SigningKey key, Publication.Body.Builder body, List<Chunks.Split> files)
      throws IOException {
    Map<ByteString, ByteString> chunks = new HashMap<>();
    for (Chunks.Split file : files) {
      body.addFiles(file.blob());
      for (int i = 0; i < file.chunks().size(); i++) {
        chunks.put(file.blob().getChunkHashes(i), file.chunks().get(i));
      }
    }
    SequencedMap<Contact, String> troubles = new LinkedHashMap<>();
    Map<PeerId, Contact> seeds = new LinkedHashMap<>();
    findSeeds(grid.gateways(output), seeds, troubles);
    if (!seeds.isEmpty() && seeds.size() < SEEDS) {
      findSeeds(listedBesides(grid.gateways(output), seeds.keySet()), seeds, troubles);
    }
    // A peer that has moved is still remembered at its old address.
    long silent =
        troubles.keySet().stream()
            .filter(it -> !seeds.containsKey(it.key()))
            .map(it -> requireNonNullElse(it.key(), it.address()))
            .distinct()
            .count();
    int known = seeds.size() + (int) silent;
    seeds.keySet().forEach(it -> body.addSeeds(it.bytes()));
    Publication publication =
        topic.sign(body.setPublishedMs(System.currentTimeMillis()).build(), key);
    requireTimely(publication, List.copyOf(seeds.values()));
    int takers = 0;
    for (Contact peer : seeds.values()) {
      try {
        upload(peer, publication, chunks);
        takers++;
      } catch (IOException e) {
        troubles.put(peer, peer.address() + ": " + e.getMessage());
      }
    }
    if (takers == 0) {
      throw new Problem(Exit.NO_ANSWER, "no peer has taken it; " + troubles.lastEntry().getValue());
    }
    return new Published(topic.digest(publication.getBody()), takers, known);
  }

  private void findSeeds(
      List<Contact> peers, Map<PeerId, Contact> seeds, Map<Contact, String> troubles) {
    for (Contact peer : peers) {
      if (seeds.size() < SEEDS) {
        try (var connection = ClientConnection.open(grid.profile(output), peer, DIAL_TIME)) {
          seeds.put(connection.server().peer(), peer);
        } catch (IOException e) {
          troubles.put(peer, peer.address() + ": " + e.getMessage());
        }
      }
    }
  }

  /** The profile may know fewer peers than the grid has, online or away. */
  private List<Contact> listedBesides(List<Contact> tried, Set<PeerId> seeds) throws IOException {
    GridPoll poll = new GridPoll(grid, output);
    return Stream.concat(poll.online().stream(), poll.away().stream())
        .filter(it -> !it.getGone() && !seeds.contains(PeerId.from(it.getPeerKey())))
        .flatMap(it -> Contact.announced(it.getAddress(), PeerId.from(it.getPeerKey())).stream())
        .filter(it -> tried.stream().noneMatch(known -> known.address().equals(it.address())))
        .distinct()
        .limit(LISTED_TRIED)
        .toList();
  }

  /** One of the peers may share this machine's wrong clock, and would spread what it takes. */
  private void requireTimely(Publication publication, List<Contact> peers) throws IOException {
    var unsigned =
        PublicationUpload.newBuilder().setPublication(publication.toBuilder().clearSignature());
    ClientRequest trial = ClientRequest.newBuilder().setPublish(unsigned).build();
    GridPoll.Question<Contact, String> refusal =
        peer -> {
          try (var connection = ClientConnection.open(grid.profile(output), peer, DIAL_TIME)) {
            return connection.call(trial, GridPoll.ANSWER_TIME).getRefused();
          }
        };
    Map<Contact, String> refusals = GridPoll.ask(peers, refusal);
    for (String fault : List.of(Publications.DATED_AHEAD, Publications.DATED_BEHIND)) {
      int count = Collections.frequency(refusals.values(), fault);
      if (count > 0 && 2 * count >= peers.size()) {
        throw new Problem(Exit.NO_ANSWER, "no peer has taken it; " + fault);
      }
    }
  }

  private void upload(Contact peer, Publication publication, Map<ByteString, ByteString> chunks)
      throws IOException {
    Map<ByteString, ByteString> unsent = new HashMap<>(chunks);
    var upload = PublicationUpload.newBuilder().setPublication(publication);
    try (var connection = ClientConnection.open(grid.profile(output), peer, DIAL_TIME)) {
      do {
        ClientReply reply =
            connection.call(ClientRequest.newBuilder().setPublish(upload).build(), ANSWER_TIME);
        if (!reply.hasMissing()) {
          throw new IOException(reply.getRefused());
        } else if (reply.getMissing().getChunkHashesCount() == 0) {
          return;
        }
        upload.clearChunks();
        int bytes = 0;
        for (ByteString hash : reply.getMissing().getChunkHashesList()) {
          ByteString chunk = bytes < UPLOAD_BYTES ? unsent.remove(hash) : null;
          if (chunk != null) {
            upload.addChunks(chunk);
            bytes += chunk.size();
          }
        }
      } while (upload.getChunksCount() > 0);
    }
    throw new IOException("it does not keep what it is sent");
  }
}
