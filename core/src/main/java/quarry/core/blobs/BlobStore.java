package quarry.core.blobs;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.kernel.Repeater;
import quarry.core.payloads.PayloadStore;
import quarry.core.payloads.Payloads;
import quarry.core.payloads.Pins;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.wire.Payload;

/**
 * Treats the chunks of a job's blobs, which are payloads, as one. Every method that takes a job
 * throws {@link Malformed} if its manifests fail {@link Chunks#check}, except {@code fetch}, which
 * calls it unavailable.
 */
public final class BlobStore implements Blobs {
  /** The table of a keeper's pins. */
  public static final String TABLE = "kept_files_1";

  // Limits on what is held only because clients are uploading it.
  private static final long MAX_UPLOAD_BYTES = 1L << 30;
  private static final int MAX_UPLOADS = 256;

  /** An upload is left to the cache once no client has asked about it for this long. */
  private static final long UPLOAD_MS = 20_000;

  private final Env env;
  private final PayloadStore payloads;
  private final Pins pins;

  /** The least recently used come first. */
  private final Map<Hash, JobChunks> holdings = new LinkedHashMap<>();

  private final Repeater sweeps;

  /** Before the payloads start. */
  public BlobStore(Env env, PayloadStore payloads) {
    this.env = env;
    this.payloads = payloads;
    pins = payloads.pins(TABLE);
    sweeps =
        new Repeater(
            env.clock(),
            () -> UPLOAD_MS / 4,
            () -> holdings.values().stream().anyMatch(this::isUploading),
            () -> List.copyOf(holdings.values()).forEach(this::dropIfIdle));
  }

  /** The listener hears of each kept job that loses a chunk. */
  public void onLoss(Consumer<Hash> listener) {
    pins.onLoss(listener);
  }

  /**
   * Releases the keeper's holds on all jobs but the wanted ones. A crash between a hold and the
   * keeper's own record of the job would otherwise leave the blobs there for good.
   */
  public void keepOnly(Predicate<Hash> wantedJob) {
    Stream.concat(pins.jobs().stream(), List.copyOf(holdings.keySet()).stream())
        .filter(wantedJob.negate())
        .forEach(job -> release(job, Use.KEEPING));
  }

  /** The job's chunks that are not on the disk, each once, the code's first. */
  public List<Hash> missing(Job job) {
    return uploading(job).chunks.stream()
        .filter(chunk -> !payloads.isHere(chunk))
        .map(chunk -> Hash.from(chunk.getHash()))
        .toList();
  }

  /**
   * Stores a chunk that a client sent, in the cache, from where other peers can fetch it. Throws
   * {@link Malformed} if it is no part of the job. The callback runs later, with STORED or
   * DISK_FULL.
   */
  public void accept(Job job, ByteString chunk, Consumer<Result> done) {
    Payload name = PayloadHash.inOnePiece(Chunks.hash(chunk), chunk.size());
    Malformed.unless(uploading(job).chunks.contains(name), "a chunk is no part of its job");
    payloads.put(
        job.id(),
        name,
        chunk,
        written -> {
          if (written != Written.STORED) {
            dropUploads();
          }
          done.accept(written == Written.STORED ? Result.STORED : Result.DISK_FULL);
        });
  }

  /** Whether the job's blobs are whole, and held for a keeper on the disk. */
  public boolean isKept(Hash job) {
    return pins.isWhole(job);
  }

  /** How much a fetch of the job's blobs still lacks, or 0 if none has begun. */
  public long missingBytes(Hash job) {
    JobChunks holding = holdings.get(job);
    return holding == null ? 0 : payloads.missingBytes(holding.chunks);
  }

  /** Gives a chunk of the job, later, or null if it is not here. */
  public void read(Job job, Hash hash, Consumer<@Nullable ByteString> done) {
    Chunks.check(job.body());
    List<Payload> named =
        Chunks.payloads(job.blobs()).stream()
            .filter(chunk -> chunk.getHash().equals(hash.bytes()))
            .toList();
    Malformed.unless(!named.isEmpty(), "the chunk is no part of the job");
    Payloads.Hold hold = payloads.holdFiles(job.id(), named);
    payloads.read(
        named.getFirst(),
        bytes -> {
          done.accept(bytes);
          hold.release();
        });
  }

  @Override
  public void fetch(Job job, Use use, List<PeerId> sources, Consumer<Result> done) {
    // A cached copy may have rotted. If a new one is lost too, the disk does not keep what it
    // takes.
    fetch(job, use, sources, done, () -> fetch(job, use, sources, done, () -> reportFull(done)));
  }

  private void fetch(
      Job job, Use use, List<PeerId> sources, Consumer<Result> done, Runnable onDamage) {
    if (use == Use.KEEPING && isKept(job.id())) {
      env.clock().after(0, () -> done.accept(Result.STORED));
      return;
    }
    JobChunks holding;
    try {
      holding = holdingOf(job);
    } catch (Malformed e) {
      env.monitor().event("blobs_refused_jobs", job.id() + ": " + e.getMessage());
      env.clock().after(0, () -> done.accept(Result.UNAVAILABLE));
      return;
    }
    holding.waiters.add(new JobChunks.Waiter(use, done, onDamage));
    if (holding.fetch == null) {
      holding.fetch = payloads.fetchFiles(job.id(), holding.chunks, sources, _ -> fetched(holding));
    } else {
      payloads.addSources(holding.chunks, sources);
    }
  }

  /** Gives the job's fetch one more source, if it is under way. */
  public void addSource(Hash job, PeerId peer) {
    JobChunks holding = holdings.get(job);
    if (holding != null) {
      payloads.addSources(holding.chunks, List.of(peer));
    }
  }

  @Override
  public boolean has(Job job) {
    JobChunks holding = holdings.get(job.id());
    try {
      List<Payload> chunks = holding != null ? holding.chunks : Chunks.payloads(job.blobs());
      return chunks.stream().allMatch(payloads::isHere);
    } catch (Malformed e) {
      return false;
    }
  }

  @Override
  public void release(Job job, Use use) {
    release(job.id(), use);
  }

  /** Makes room on a full disk: lets go of uploads, and of all files that are only cached. */
  public void dropUploads() {
    trimUploads(0, 0);
    payloads.evictSpareFiles();
  }

  private void fetched(JobChunks holding) {
    Result result =
        payloads.missingBytes(holding.chunks) == 0
            ? Result.STORED
            : payloads.lackedRoomFor(holding.chunks) ? Result.DISK_FULL : Result.UNAVAILABLE;
    stopFetching(holding);
    List<JobChunks.Waiter> waiters = List.copyOf(holding.waiters);
    holding.waiters.clear();
    for (JobChunks.Waiter waiter : waiters) {
      if (result == Result.STORED && waiter.use() == Use.KEEPING) {
        pin(holding, waiter);
      } else {
        holding.isWorkedOn |= result == Result.STORED;
        env.clock().after(0, () -> waiter.done().accept(result));
      }
    }
    dropIfIdle(holding);
    if (result == Result.DISK_FULL) {
      // Makes room for the caller's next try.
      dropUploads();
    }
  }

  private void pin(JobChunks holding, JobChunks.Waiter waiter) {
    Consumer<Result> done = waiter.done();
    holding.pinning++;
    holding.wantsPin = true;
    pins.add(
        holding.job,
        holding.chunks,
        pinned -> {
          holding.pinning--;
          dropIfIdle(holding);
          if (!holding.wantsPin) {
            pins.release(holding.job);
            done.accept(Result.UNAVAILABLE);
          } else if (pinned) {
            done.accept(Result.STORED);
          } else if (payloads.missingBytes(holding.chunks) > 0) {
            waiter.onDamage().run();
          } else {
            reportFull(done);
          }
        });
  }

  private void reportFull(Consumer<Result> done) {
    dropUploads();
    done.accept(Result.DISK_FULL);
  }

  private void release(Hash job, Use use) {
    if (use == Use.KEEPING) {
      pins.release(job);
    }
    JobChunks holding = holdings.get(job);
    if (holding == null) {
      return;
    }
    for (JobChunks.Waiter waiter : holding.waiters) {
      if (waiter.use() == use) {
        env.clock().after(0, () -> waiter.done().accept(Result.UNAVAILABLE));
      }
    }
    holding.waiters.removeIf(waiter -> waiter.use() == use);
    if (holding.waiters.isEmpty()) {
      stopFetching(holding);
    }
    holding.wantsPin &= use != Use.KEEPING;
    holding.isWorkedOn &= use != Use.WORKING;
    dropIfIdle(holding);
  }

  private static void stopFetching(JobChunks holding) {
    if (holding.fetch != null) {
      holding.fetch.release();
      holding.fetch = null;
    }
  }

  private JobChunks holdingOf(Job job) {
    JobChunks holding = holdings.remove(job.id());
    if (holding == null) {
      Chunks.check(job.body());
      List<Payload> chunks = Chunks.payloads(job.blobs());
      holding = new JobChunks(job.id(), chunks, payloads.holdFiles(job.id(), chunks));
    }
    holdings.put(job.id(), holding);
    return holding;
  }

  private JobChunks uploading(Job job) {
    JobChunks holding = holdingOf(job);
    holding.uploadingUntilMs = env.clock().nowMs() + UPLOAD_MS;
    trimUploads(MAX_UPLOAD_BYTES, MAX_UPLOADS);
    sweeps.keepGoing();
    return holding;
  }

  private boolean isUploading(JobChunks holding) {
    return env.clock().nowMs() < holding.uploadingUntilMs;
  }

  private void trimUploads(long maxBytes, int maxJobs) {
    long bytes = 0;
    int jobs = 0;
    for (JobChunks holding : List.copyOf(holdings.values()).reversed()) {
      if (!holding.isInUse()) {
        bytes += holding.bytes;
        if (++jobs > maxJobs || bytes > maxBytes) {
          holding.uploadingUntilMs = Long.MIN_VALUE;
          dropIfIdle(holding);
        }
      }
    }
  }

  private void dropIfIdle(JobChunks holding) {
    if (!holding.isInUse() && !isUploading(holding) && holdings.remove(holding.job, holding)) {
      holding.hold.release();
    }
  }
}
