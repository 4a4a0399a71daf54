package quarry.cli.coop;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private static final int SEEDS = 3;
  private static final int UPLOAD_BYTES = 1 << 20;
  private static final Duration DIAL_TIME = Duration.ofSeconds(5);
  private static final Duration ANSWER_TIME = Duration.ofSeconds(50);

  /** Returns the edition's ID, once a peer has it on disk. */
  Hash publish(Topic topic, SigningKey key, Publication.Body.Builder body, List<Chunks.Split> files)
      throws IOException {
    Map<ByteString, ByteString> chunks = new HashMap<>();
    for (Chunks.Split file : files) {
      body.addFiles(file.blob());
      for (int i = 0; i < file.chunks().size(); i++) {
        chunks.put(file.blob().getChunkHashes(i), file.chunks().get(i));
      }
    }
    List<String> troubles = new ArrayList<>();
    Map<PeerId, Contact> seeds = new LinkedHashMap<>();
    for (Contact peer : grid.gateways(output)) {
      if (seeds.size() < SEEDS) {
        try (var connection = ClientConnection.open(grid.profile(output), peer, DIAL_TIME)) {
          seeds.put(connection.server().peer(), peer);
        } catch (IOException e) {
          troubles.add(peer.address() + ": " + e.getMessage());
        }
      }
    }
    seeds.keySet().forEach(it -> body.addSeeds(it.bytes()));
    Publication publication =
        topic.sign(body.setPublishedMs(System.currentTimeMillis()).build(), key);
    requireTimely(publication, List.copyOf(seeds.values()));
    boolean isTaken = false;
    for (Contact peer : seeds.values()) {
      try {
        upload(peer, publication, chunks);
        isTaken = true;
      } catch (IOException e) {
        troubles.add(peer.address() + ": " + e.getMessage());
      }
    }
    if (!isTaken) {
      throw new Problem(Exit.NO_ANSWER, "no peer has taken it; " + troubles.getLast());
    }
    return topic.digest(publication.getBody());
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
