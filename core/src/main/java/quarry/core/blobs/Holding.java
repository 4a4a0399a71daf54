package quarry.core.blobs;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.transfer.Download;
import quarry.model.Hash;
import quarry.wire.Blob;
import quarry.wire.Part;
import quarry.wire.Payload;

/** One job's chunks on this peer: which they are, why they are held, and who waits for them. */
final class Holding {
  record Waiter(Blobs.Use use, Consumer<Blobs.Result> done) {}

  final Hash job;
  final List<Blob> blobs;

  /** The size of each distinct chunk, the code's first. */
  final Map<Hash, Integer> chunks = new LinkedHashMap<>();

  final long bytes;
  final Set<Blobs.Use> uses = EnumSet.noneOf(Blobs.Use.class);
  final List<Waiter> waiters = new ArrayList<>();

  @Nullable Download download;

  /** Whether the disk is known to say that a keeper holds these chunks. */
  boolean kept;

  /** Tells a write of that record whether a release has overtaken it. */
  int keeperReleases;

  long uploadingUntilMs = Long.MIN_VALUE;

  Holding(Hash job, List<Blob> blobs) {
    this.job = job;
    this.blobs = blobs;
    for (Blob blob : blobs) {
      for (int i = 0; i < blob.getChunkHashesCount(); i++) {
        long left = blob.getSize() - (long) i * Chunks.CHUNK_BYTES;
        chunks.put(Hash.from(blob.getChunkHashes(i)), (int) Math.min(left, Chunks.CHUNK_BYTES));
      }
    }
    bytes = chunks.values().stream().mapToLong(size -> size).sum();
  }

  boolean isPart(Hash chunk, int sizeBytes) {
    return chunks.getOrDefault(chunk, -1) == sizeBytes;
  }

  /** Its name in transfers. */
  Payload whole() {
    return Payload.newBuilder().setHash(job.bytes()).setSize(bytes).build();
  }

  List<Part> parts() {
    Part.Builder part = Part.newBuilder().setWhole(whole());
    return chunks.entrySet().stream()
        .map(chunk -> part.setChunk(chunk.getKey().bytes()).setSize(chunk.getValue()).build())
        .toList();
  }
}
