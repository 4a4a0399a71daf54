package quarry.peer.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Monitor;
import quarry.core.kernel.Network;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk;
import quarry.model.Checksum;
import quarry.model.PayloadHash;
import quarry.wire.Part;
import quarry.wire.Payload;

/**
 * {@link PayloadFiles} as the protocols see them. The queues of its threads are bounded by the
 * transfers' windows and the cache's size.
 */
public final class FilePayloadDisk implements PayloadDisk, AutoCloseable {
  private static final long LAST_SYNC_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long ROOM_WAIT_S = 5;

  /** Workers write before the cache can evict, so it leaves them room for two largest values. */
  private static final long WORKERS_BYTES = 2 * PayloadHash.MAX_BYTES;

  private static final long MAX_REREAD_TICKS = 32;

  private static final long ROLL_CALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A long list of files is read more rarely, so that it takes a thousandth of the time. */
  private static final long REST_PER_ROLL_CALL = 1000;

  /** A payload that is being fetched. */
  private static final class Draft {
    final Path file;
    final BitSet parts = new BitSet();
    final Checksum checksum = new Checksum();
    volatile ByteString index = ByteString.EMPTY;
    volatile boolean abandoned;
    volatile boolean whole;

    Draft(Path file) {
      this.file = file;
    }
  }

  private final PayloadFiles files;
  private final Executor loop;
  private final Monitor monitor;
  private final ExecutorService small;
  private final ExecutorService large;
  private final ExecutorService chores;
  private final ExecutorService checks;
  private final ExecutorService syncs;
  private final ExecutorService trials;
  private final ExecutorService urgentSyncs;

  private final AtomicBoolean rereading = new AtomicBoolean();
  private long unreadableTicks;
  private final AtomicBoolean callingRoll = new AtomicBoolean();
  private volatile long nextRollCallNanos = System.nanoTime();

  // For the peer's thread.
  private final Map<Payload, Draft> drafts = new HashMap<>();
  private @Nullable Listener listener;

  public FilePayloadDisk(PayloadFiles files, Executor loop, Monitor monitor) {
    this(files, loop, monitor, DiskThreads.start("quarry-payloads-chores", 1, monitor));
  }

  FilePayloadDisk(PayloadFiles files, Executor loop, Monitor monitor, ExecutorService chores) {
    this.chores = chores;
    this.files = files;
    this.loop = loop;
    this.monitor = monitor;
    small = DiskThreads.start("quarry-payloads-small", 1, monitor);
    large = DiskThreads.start("quarry-payloads", 3, monitor);
    checks = DiskThreads.start("quarry-payloads-check", 1, monitor);
    syncs = DiskThreads.start("quarry-payloads-sync", 1, monitor);
    trials = DiskThreads.start("quarry-payloads-trial", 1, monitor);
    urgentSyncs = DiskThreads.start("quarry-payloads-keep", 4, monitor);
  }

  /** What the volunteer's limit leaves for payloads. For any thread. */
  public void setQuotaBytes(long quotaBytes) {
    long before = roomBytes();
    files.setQuotaBytes(quotaBytes);
    if (roomBytes() < before && files.usedBytes() > roomBytes()) {
      tell(Listener::roomShrank);
    }
  }

  /**
   * Once a second, from one thread. It looks for files that have been deleted, and tries those that
   * could not be read, ever more rarely.
   */
  public void tick() {
    unreadableTicks = files.hasUnreadable() ? unreadableTicks + 1 : 0;
    boolean isDue =
        unreadableTicks > 0
            && (Long.bitCount(unreadableTicks) == 1 || unreadableTicks % MAX_REREAD_TICKS == 0);
    if (isDue && rereading.compareAndSet(false, true)) {
      checks.execute(() -> {
        monitor.guard(files::rereadUnreadable);
        rereading.set(false);
      });
    }
    if (System.nanoTime() - nextRollCallNanos >= 0 && callingRoll.compareAndSet(false, true)) {
      chore(chores, this::callRoll);
    }
  }

  private void callRoll() throws IOException {
    long beganNanos = System.nanoTime();
    try {
      files.findDeleted().forEach(this::check);
    } finally {
      long restNanos = REST_PER_ROLL_CALL * (System.nanoTime() - beganNanos);
      nextRollCallNanos =
          System.nanoTime() + Math.clamp(restNanos, ROLL_CALL_NANOS, 20 * ROLL_CALL_NANOS);
      callingRoll.set(false);
    }
  }

  @Override
  public List<Found> start(Listener listener) {
    this.listener = listener;
    files.watch(
        made ->
            tell(cache -> {
              abandon(made);
              if (files.has(made)) {
                cache.made(made);
              }
            }),
        lost ->
            tell(cache -> {
              if (!files.has(lost)) {
                cache.lost(lost);
              } else {
                // The cache takes the new copy for the one that it had synced.
                sync(lost);
              }
            }),
        this::awaitRoomFor);
    return files.found();
  }

  /** On a worker's thread. The peer's may have stopped. */
  private void awaitRoomFor(long sizeBytes) {
    CompletableFuture<Boolean> made = new CompletableFuture<>();
    tell(cache -> {
      cache.makeRoom(files.lackingBytes(sizeBytes));
      made.complete(true);
    });
    made.completeOnTimeout(false, ROOM_WAIT_S, TimeUnit.SECONDS).join();
  }

  @Override
  public long driveBytes() {
    return Math.max(0, files.driveBytes() - SqliteDisk.RESERVED_DRIVE_BYTES);
  }

  @Override
  public long roomBytes() {
    return files.limitBytes() - Math.min(WORKERS_BYTES, files.limitBytes() / 4);
  }

  @Override
  public void read(Part part, Consumer<@Nullable ByteString> done) {
    Draft draft = drafts.get(part.getWhole());
    ByteBuf bytes = PayloadFiles.pooled(part.getSize());
    run(
        part.getSize(),
        () -> read(part, draft, bytes.nioBuffer()),
        false,
        found -> {
          ByteString copy = found ? ByteString.copyFrom(bytes.nioBuffer()) : null;
          bytes.release();
          done.accept(copy);
        });
  }

  @Override
  public void write(Part part, ByteString bytes, Consumer<Written> done) {
    Payload payload = part.getWhole();
    if (files.has(payload)) {
      // A worker was quicker.
      loop.execute(() -> done.accept(Written.STORED));
      return;
    }
    Draft draft = drafts.computeIfAbsent(payload, _ -> new Draft(files.newDraft()));
    ByteBuf copy = PayloadFiles.pooled(bytes.size());
    bytes.copyTo(copy.nioBuffer());
    run(
        bytes.size(),
        () -> store(part, copy.nioBuffer(), draft),
        Written.FULL,
        written -> {
          copy.release();
          if (draft.whole
              && drafts.remove(payload, draft)
              && !files.adopt(payload, draft.file, draft.checksum)) {
            chore(chores, () -> Files.delete(draft.file));
          }
          done.accept(written);
        });
  }

  @Override
  public void put(Payload payload, ByteString bytes, Consumer<Written> done) {
    run(bytes.size(), () -> put(payload, bytes), Written.FULL, done);
  }

  private Written put(Payload payload, ByteString bytes) {
    if (!payload.equals(PayloadHash.inOnePiece(PayloadHash.ofChunk(bytes), bytes.size()))) {
      return Written.FALSE;
    }
    try {
      files.put(payload, bytes);
      return Written.STORED;
    } catch (IOException e) {
      monitor.event("disk_writes_failed", e.toString());
      return Written.FULL;
    }
  }

  @Override
  public void sync(Payload payload) {
    chore(syncs, () -> files.sync(payload));
  }

  @Override
  public void syncNow(List<Payload> payloads, Consumer<Boolean> done) {
    run(urgentSyncs, () -> syncs(payloads), false, done);
  }

  @Override
  public void rehearse(Consumer<Boolean> done) {
    run(trials, this::takesAFile, false, done);
  }

  private boolean takesAFile() {
    try {
      files.tryWrite();
      return true;
    } catch (IOException e) {
      monitor.event("disk_writes_failed", e.toString());
      return false;
    }
  }

  @Override
  public void check(List<Payload> payloads, Runnable done) {
    checks.execute(() -> {
      payloads.forEach(payload -> monitor.guard(() -> check(payload)));
      loop.execute(done);
    });
  }

  private void check(Payload payload) {
    try {
      files.open(payload).close();
    } catch (NoSuchFileException _) {
      // If it was here, the listener has been told.
    } catch (IOException e) {
      monitor.event("disk_reads_failed", e.toString());
    }
  }

  private boolean syncs(List<Payload> payloads) {
    try {
      files.syncAll(payloads);
      return true;
    } catch (NoSuchFileException _) {
      // One was damaged or evicted, which says nothing of writes. The listener has been told.
      return false;
    } catch (IOException e) {
      monitor.event("disk_writes_failed", e.toString());
      return false;
    }
  }

  @Override
  public void abandon(Payload payload) {
    Draft draft = drafts.remove(payload);
    if (draft != null) {
      draft.abandoned = true;
      chore(
          chores,
          () -> {
            synchronized (draft) {
              Files.deleteIfExists(draft.file);
            }
          });
    }
  }

  @Override
  public void delete(Payload payload) {
    Path file = files.remove(payload);
    if (file != null) {
      chore(chores, () -> files.deleteRemoved(payload, file));
    }
  }

  /** Syncs what it can in a few seconds. The peer's thread must have stopped. */
  @Override
  public void close() throws IOException {
    syncs.shutdownNow();
    List.of(small, large, chores, checks, syncs, trials, urgentSyncs)
        .forEach(ExecutorService::close);
    long startNanos = System.nanoTime();
    for (Payload payload : files.list()) {
      if (System.nanoTime() - startNanos < LAST_SYNC_NANOS) {
        files.sync(payload);
      }
    }
  }

  private boolean read(Part part, @Nullable Draft draft, ByteBuffer bytes) {
    try {
      if (draft == null || files.has(part.getWhole())) {
        files.read(part, bytes);
      } else {
        try (FileChannel file = FileChannel.open(draft.file)) {
          PayloadFiles.fill(file.position(Parts.offset(part)), bytes);
        }
      }
      return true;
    } catch (IOException gone) {
      return false;
    }
  }

  private Written store(Part part, ByteBuffer bytes, Draft draft) {
    if (bytes.remaining() != part.getSize() || !Parts.matches(part, bytes, draft.index)) {
      return Written.FALSE;
    }
    synchronized (draft) {
      if (draft.abandoned) {
        return Written.FULL;
      }
      try (FileChannel file = FileChannel.open(draft.file, CREATE, WRITE)) {
        PayloadFiles.writeAll(file.position(Parts.offset(part)), bytes.duplicate());
      } catch (IOException e) {
        monitor.event("disk_writes_failed", e.toString());
        return Written.FULL;
      }
      if (part.getNumber() == Parts.INDEX) {
        draft.index = ByteString.copyFrom(bytes.duplicate());
      }
      if (!draft.parts.get(part.getNumber() + 1)) {
        draft.checksum.add(part.getNumber(), bytes);
      }
      draft.parts.set(part.getNumber() + 1);
      draft.whole = draft.parts.cardinality() == Parts.count(part.getWhole());
    }
    return Written.STORED;
  }

  private <T> void run(int bytes, Supplier<T> work, T failure, Consumer<T> done) {
    run(bytes <= Network.BULK_BYTES ? small : large, work, failure, done);
  }

  /** Calls back whatever the work throws, since those who wait have no timer. */
  private <T> void run(Executor threads, Supplier<T> work, T failure, Consumer<T> done) {
    threads.execute(() -> {
      AtomicReference<T> result = new AtomicReference<>(failure);
      monitor.guard(() -> result.set(work.get()));
      loop.execute(() -> done.accept(Objects.requireNonNull(result.get())));
    });
  }

  private interface Chore {
    void run() throws IOException;
  }

  private void chore(Executor thread, Chore chore) {
    thread.execute(() -> {
      try {
        chore.run();
      } catch (IOException e) {
        // A file that stays behind goes at the next start.
        monitor.count("disk_tidying_failed", 1);
      }
    });
  }

  private void tell(Consumer<Listener> news) {
    loop.execute(() -> {
      if (listener != null) {
        news.accept(listener);
      }
    });
  }
}
