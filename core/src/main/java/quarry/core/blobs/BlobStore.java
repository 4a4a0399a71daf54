package quarry.core.blobs;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.transfer.Download;
import quarry.core.transfer.Store;
import quarry.core.transfer.Terms;
import quarry.core.transfer.Transfers;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.KeptBlobs;
import quarry.wire.Message;
import quarry.wire.Part;
import quarry.wire.TransferMessage;

/**
 * Stores blobs and moves them between peers. Every method that takes a job throws {@link Malformed}
 * if its manifests fail {@link Chunks#check}, except {@code fetch}, which calls it unavailable.
 */
public final class BlobStore implements Blobs {
  /** Limits on blobs that nothing holds: released ones, and those that clients have uploaded. */
  public static final long CACHE_BYTES = 1L << 30;

  public static final int CACHE_JOBS = 256;

  /** They take from the room for values, so those that are idle may fill only this part of it. */
  private static final int IDLE_SHARE = 16;

  /** An upload is idle once no client has asked about it for this long. */
  private static final long UPLOAD_MS = 20_000;

  private static final String KEPT_TABLE = "kept_blobs_1";

  private final Env env;
  private final Shelf shelf;
  private final Transfers transfers;

  /** The least recently used come first. */
  private final Map<Hash, Holding> holdings = new LinkedHashMap<>();

  private boolean sweeping;

  public BlobStore(Env env) {
    this.env = env;
    shelf = new Shelf(env.disk());
    transfers =
        new Transfers(
            env,
            Terms.BLOBS,
            new ShelvedParts(),
            message -> Message.newBuilder().setBlobs(message).build());
  }

  /** Takes up the keeper's holds that the disk records, and frees every other chunk. */
  public void start() {
    for (ByteString key : env.disk().keys(KEPT_TABLE)) {
      try {
        KeptBlobs kept =
            Incoming.parse(KeptBlobs.parser(), requireNonNull(env.disk().get(KEPT_TABLE, key)));
        Holding holding = add(new Holding(Hash.from(key), kept.getBlobsList()));
        holding.uses.add(Use.KEEPING);
        holding.kept = true;
      } catch (InvalidProtocolBufferException | Malformed e) {
        env.monitor().event("blobs_damaged_records", String.valueOf(e.getMessage()));
      }
    }
    shelf.takeStock();
  }

  /**
   * Releases the keeper's holds on all jobs but the wanted ones. A crash between a hold and the
   * keeper's own record of the job would otherwise leave the blobs there for good.
   */
  public void keepOnly(Predicate<Hash> wantedJob) {
    for (Holding holding : List.copyOf(holdings.values())) {
      if (!wantedJob.test(holding.job)) {
        release(holding, Use.KEEPING);
      }
    }
  }

  /** The job's chunks that are not on the disk, each once, the code's first. */
  public List<Hash> missing(Job job) {
    return missing(uploading(job));
  }

  /**
   * Stores a chunk that a client sent, in the cache, from where other peers can fetch it. Throws
   * {@link Malformed} if it is no part of the job. The callback runs later, with STORED or
   * DISK_FULL.
   */
  public void accept(Job job, ByteString chunk, Consumer<Result> done) {
    Holding holding = uploading(job);
    Hash hash = Chunks.hash(chunk);
    Malformed.unless(holding.isPart(hash, chunk.size()), "a chunk is no part of its job");
    shelf.put(
        hash,
        chunk,
        written -> {
          if (!written) {
            emptyCache();
          }
          done.accept(written ? Result.STORED : Result.DISK_FULL);
        });
  }

  /** Whether the job's blobs are whole, and held for a keeper on the disk. */
  public boolean isKept(Hash job) {
    Holding holding = holdings.get(job);
    return holding != null && holding.kept;
  }

  /** How much a fetch of the job's blobs still lacks, or 0 if none has begun. */
  public long missingBytes(Hash job) {
    Holding holding = holdings.get(job);
    return holding == null ? 0 : missing(holding).stream().mapToLong(holding.chunks::get).sum();
  }

  /** A chunk of a job that is held or cached, or null. */
  public @Nullable ByteString chunk(Hash hash) {
    return shelf.has(hash) ? Chunks.read(env.disk(), hash) : null;
  }

  @Override
  public void fetch(Job job, Use use, List<PeerId> sources, Consumer<Result> done) {
    Holding holding;
    try {
      holding = holdingOf(job);
    } catch (Malformed e) {
      env.monitor().event("blobs_refused_jobs", job.id() + ": " + e.getMessage());
      env.clock().after(0, () -> done.accept(Result.UNAVAILABLE));
      return;
    }
    holding.waiters.add(new Holding.Waiter(use, done));
    if (holding.download == null) {
      holding.download =
          transfers.download(holding.whole(), holding.parts(), end -> fetched(holding, end));
    }
    holding.download.addSources(sources);
  }

  /** Gives the job's fetch one more source, if it is under way. */
  public void addSource(Hash job, PeerId peer) {
    Holding holding = holdings.get(job);
    if (holding != null && holding.download != null) {
      holding.download.addSources(List.of(peer));
    }
  }

  @Override
  public boolean has(Job job) {
    Holding holding = holdings.get(job.id());
    return holding != null && missing(holding).isEmpty();
  }

  @Override
  public void release(Job job, Use use) {
    Holding holding = holdings.get(job.id());
    if (holding != null) {
      release(holding, use);
    }
  }

  public void receive(Identity from, TransferMessage message) {
    transfers.receive(from, message);
  }

  public void unreachable(PeerId peer) {
    transfers.unreachable(peer);
  }

  private void fetched(Holding holding, Download.End end) {
    // A client may have brought what no peer served.
    Result result =
        missing(holding).isEmpty()
            ? Result.STORED
            : end == Download.End.FULL ? Result.DISK_FULL : Result.UNAVAILABLE;
    holding.download = null;
    List<Holding.Waiter> waiters = List.copyOf(holding.waiters);
    holding.waiters.clear();
    for (Holding.Waiter waiter : waiters) {
      if (result == Result.STORED) {
        holding.uses.add(waiter.use());
      }
      if (result == Result.STORED && waiter.use() == Use.KEEPING && !holding.kept) {
        keep(holding, waiter.done());
      } else {
        env.clock().after(0, () -> waiter.done().accept(result));
      }
    }
    if (result == Result.DISK_FULL) {
      // Makes room for the caller's next try.
      emptyCache();
    }
  }

  private void keep(Holding holding, Consumer<Result> done) {
    ByteString record = KeptBlobs.newBuilder().addAllBlobs(holding.blobs).build().toByteString();
    int releases = holding.keeperReleases;
    env.disk()
        .write(
            List.of(new Disk.Change(KEPT_TABLE, holding.job.bytes(), record)),
            written -> {
              if (holding.keeperReleases != releases) {
                done.accept(Result.UNAVAILABLE);
                return;
              }
              holding.kept |= written;
              if (!holding.kept) {
                release(holding, Use.KEEPING);
                emptyCache();
              }
              done.accept(holding.kept ? Result.STORED : Result.DISK_FULL);
            });
  }

  private void release(Holding holding, Use use) {
    for (Holding.Waiter waiter : holding.waiters) {
      if (waiter.use() == use) {
        env.clock().after(0, () -> waiter.done().accept(Result.UNAVAILABLE));
      }
    }
    holding.waiters.removeIf(waiter -> waiter.use() == use);
    if (holding.waiters.isEmpty() && holding.download != null) {
      holding.download.cancel();
      holding.download = null;
    }
    if (holding.uses.remove(use) && use == Use.KEEPING) {
      holding.kept = false;
      holding.keeperReleases++;
      // If this fails, keepOnly releases the hold after the next start.
      env.disk().write(List.of(new Disk.Change(KEPT_TABLE, holding.job.bytes(), null)), _ -> {});
    }
    trimCache(CACHE_BYTES, CACHE_JOBS);
    trimIdle(idleBytes());
  }

  /** As {@link #emptyCache}, but spares what clients are uploading. */
  public void dropIdle() {
    trimIdle(0);
  }

  /** Frees the space of jobs that nobody here uses now. */
  public void emptyCache() {
    trimCache(0, 0);
  }

  private List<Hash> missing(Holding holding) {
    return holding.chunks.keySet().stream().filter(chunk -> !shelf.has(chunk)).toList();
  }

  private Holding holdingOf(Job job) {
    Holding holding = holdings.remove(job.id());
    if (holding != null) {
      holdings.put(job.id(), holding);
      return holding;
    }
    Chunks.check(job.body());
    holding = add(new Holding(job.id(), job.blobs()));
    trimCache(CACHE_BYTES, CACHE_JOBS);
    return holding;
  }

  private Holding add(Holding holding) {
    holdings.put(holding.job, holding);
    shelf.refer(holding.chunks.keySet());
    return holding;
  }

  private Holding uploading(Job job) {
    Holding holding = holdingOf(job);
    holding.uploadingUntilMs = env.clock().nowMs() + UPLOAD_MS;
    sweepLater();
    return holding;
  }

  private boolean isUploading(Holding holding) {
    return env.clock().nowMs() < holding.uploadingUntilMs;
  }

  private void sweepLater() {
    if (!sweeping) {
      sweeping = true;
      env.clock()
          .after(
              UPLOAD_MS / 4,
              () -> {
                sweeping = false;
                trimIdle(idleBytes());
                if (holdings.values().stream().anyMatch(this::isUploading)) {
                  sweepLater();
                }
              });
    }
  }

  private long idleBytes() {
    return env.payloadDisk().roomBytes() / IDLE_SHARE;
  }

  private void trimIdle(long maxBytes) {
    trim(holding -> !isUploading(holding), maxBytes, CACHE_JOBS);
  }

  private void trimCache(long maxBytes, int maxJobs) {
    trim(_ -> true, maxBytes, maxJobs);
  }

  private void trim(Predicate<Holding> counted, long maxBytes, int maxJobs) {
    long bytes = 0;
    int jobs = 0;
    for (Holding holding : List.copyOf(holdings.values()).reversed()) {
      if (holding.uses.isEmpty() && holding.download == null && counted.test(holding)) {
        bytes += holding.bytes;
        if (++jobs > maxJobs || bytes > maxBytes) {
          holdings.remove(holding.job);
          shelf.drop(holding.chunks.keySet());
        }
      }
    }
  }

  /** The shelf as transfers see it. */
  private final class ShelvedParts implements Store {
    @Override
    public boolean has(Part part) {
      return belongs(part) && shelf.has(Hash.from(part.getChunk()));
    }

    @Override
    public void read(Part part, Consumer<@Nullable ByteString> done) {
      done.accept(chunk(Hash.from(part.getChunk())));
    }

    @Override
    public void write(Part part, ByteString bytes, Consumer<Written> done) {
      env.payloadDisk()
          .hash(
              bytes,
              hash -> {
                if (bytes.size() != part.getSize() || !hash.bytes().equals(part.getChunk())) {
                  done.accept(Written.FALSE);
                } else if (belongs(part)) {
                  shelf.put(hash, bytes, put -> done.accept(put ? Written.STORED : Written.FULL));
                } else {
                  done.accept(Written.FULL);
                }
              });
    }

    private boolean belongs(Part part) {
      Holding holding = holdings.get(Hash.from(part.getWhole().getHash()));
      return holding != null && holding.isPart(Hash.from(part.getChunk()), part.getSize());
    }
  }
}
