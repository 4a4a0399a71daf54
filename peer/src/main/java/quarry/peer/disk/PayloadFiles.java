package quarry.peer.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk.Found;
import quarry.model.Checksum;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.wire.Part;
import quarry.wire.Payload;

/**
 * Payloads on the disk, for any thread. A file holds a payload's bytes and then any index. It gets
 * its lasting name only once it is synced, so a start can delete all that may be torn.
 *
 * <p>Only a file that is twice read whole and found wrong is deleted. One that cannot be read, or
 * is wrong and has a page of zeros, counts as lost too, so that it is fetched again, but it stays,
 * and counts again once it can be.
 */
public final class PayloadFiles {
  public static final String FOLDER_NAME = "payloads";

  private static final Pattern LASTING_NAME =
      Pattern.compile("([0-9a-f]{64})-([0-9]{1,9})\\.(1|unsplit)");

  /** Left free on the drive: the code and inputs of a largest job, and the database's reserve. */
  private static final long RESERVED_DRIVE_BYTES = 384 << 20;

  /** A worker may read any file here whose name it knows, so drafts have names beyond guessing. */
  private static final long DRAFT_NAMES = 1_000_000_000_000_000_000L;

  private static final int READS = 2;

  /** A whole payload. Its monitor is held while it is synced. */
  private static final class Stored {
    volatile Path file;

    /** Null until this process has verified the hash. */
    volatile @Nullable Checksum checksum;

    Stored(Path file) {
      this.file = file;
    }
  }

  /** Where a payload lay a moment ago, and what its parts must match. */
  public record Location(Path file, Checksum checksum) {}

  private final Path folder;
  private final FileStore drive;
  private final Map<Payload, Stored> stored = new ConcurrentHashMap<>();
  private final Map<Payload, Path> unreadable = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong passedChecks = new AtomicLong();
  private volatile long limitBytes = Long.MAX_VALUE;
  private volatile long driveBytes = Long.MAX_VALUE;
  private volatile Consumer<Payload> onMade = _ -> {};
  private volatile Consumer<Payload> onLost = _ -> {};
  private volatile LongConsumer onShort = _ -> {};

  public PayloadFiles(Path dataFolder) throws IOException {
    folder = Files.createDirectories(dataFolder.toAbsolutePath().resolve(FOLDER_NAME));
    drive = Files.getFileStore(folder);
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Matcher name = LASTING_NAME.matcher(String.valueOf(file.getFileName()));
        if (name.matches()) {
          Payload payload =
              Payload.newBuilder()
                  .setHash(Hash.fromHex(name.group(1)).bytes())
                  .setSize(Long.parseLong(name.group(2)))
                  .setUnsplit(!name.group(3).equals("1"))
                  .build();
          stored.put(payload, new Stored(file));
          usedBytes.addAndGet(payload.getSize());
        } else if (isOwn(file)) {
          // On a disk that refuses, it only takes room.
          boolean _ = file.toFile().delete();
        }
      }
    }
  }

  public Path folder() {
    return folder;
  }

  /** Other programs leave files and folders here too. */
  public static boolean isOwn(Path file) {
    String name = String.valueOf(file.getFileName());
    return LASTING_NAME.matcher(name).matches() || name.matches("[0-9]{1,18}\\.draft");
  }

  public boolean has(Payload payload) {
    return stored.containsKey(payload);
  }

  public List<Payload> list() {
    return List.copyOf(stored.keySet());
  }

  /**
   * Stores the next {@code sizeBytes} of the channel, and gives their name. If the disk fails or is
   * full, part of them is left unread.
   */
  public Payload write(ReadableByteChannel in, long sizeBytes) throws IOException {
    if (lackingBytes(sizeBytes) > 0 && sizeBytes <= limitBytes) {
      onShort.accept(sizeBytes);
    }
    if (lackingBytes(sizeBytes) > 0) {
      throw new IOException("this machine's disk limit leaves no room for a large value");
    }
    Path draft = newDraft();
    try {
      PayloadHash hash = new PayloadHash();
      Checksum checksum = new Checksum();
      try (FileChannel out = FileChannel.open(draft, CREATE_NEW, WRITE)) {
        pass(
            in,
            sizeBytes,
            PayloadHash.CHUNK_BYTES,
            (number, chunk) -> {
              hash.add(chunk);
              checksum.add(number, chunk);
              writeAll(out, chunk);
            });
        // A payload of one chunk travels without an index, so its file has none.
        if (sizeBytes > PayloadHash.CHUNK_BYTES) {
          ByteBuffer index = hash.index().asReadOnlyByteBuffer();
          checksum.add(Parts.INDEX, index);
          writeAll(out, index);
        }
      }
      Payload payload = hash.payload();
      if (!adopt(payload, draft, checksum)) {
        Files.delete(draft);
      }
      onMade.accept(payload);
      return payload;
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
  }

  /** Stores bytes that are hashed in one piece, whatever the limit. The name must be theirs. */
  public void put(Payload payload, ByteString bytes) throws IOException {
    Path draft = newDraft();
    try {
      if (!has(payload)) {
        try (FileChannel out = FileChannel.open(draft, CREATE_NEW, WRITE)) {
          writeAll(out, bytes.asReadOnlyByteBuffer());
        }
        Checksum checksum = new Checksum();
        checksum.add(0, bytes.asReadOnlyByteBuffer());
        if (!adopt(payload, draft, checksum)) {
          Files.delete(draft);
        }
      }
      onMade.accept(payload);
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
  }

  /** Fills the buffer with the payload's bytes from the offset on. */
  public void read(Payload payload, long offset, ByteBuffer into) throws IOException {
    try (FileChannel file = open(payload)) {
      fill(file.position(offset), into);
    }
  }

  /**
   * A channel that begins with the payload's bytes, and stays good if the payload is evicted. The
   * caller closes it. Throws {@link NoSuchFileException} if the payload is not here, or is lost.
   */
  public FileChannel open(Payload payload) throws IOException {
    Stored found = stored.get(payload);
    if (found == null) {
      throw new NoSuchFileException(lastingName(payload));
    }
    IOException failure = null;
    for (int read = 0; read < READS; read++) {
      try {
        FileChannel file = openIfWhole(found, payload);
        if (file != null) {
          return file;
        }
      } catch (ClosedByInterruptException stopping) {
        throw stopping;
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure == null ? lose(payload, found) : shelve(payload, found, failure);
  }

  /** Null if it is not here, or this process has yet to verify its hash. Never waits. */
  public @Nullable Location locate(Payload payload) {
    Stored found = stored.get(payload);
    Checksum checksum = found == null ? null : found.checksum;
    return found == null || checksum == null ? null : new Location(found.file, checksum);
  }

  /** Fills the buffer with a part. The rest of its file is read only if that part seems wrong. */
  void read(Part part, ByteBuffer into) throws IOException {
    Location location = locate(part.getWhole());
    if (location != null) {
      try (FileChannel file = FileChannel.open(location.file())) {
        fill(file.position(Parts.offset(part)), into.duplicate());
        if (location.checksum().matches(part.getNumber(), into)) {
          return;
        }
      } catch (IOException e) {
        // It may only have got its lasting name. The check below decides.
      }
    }
    read(part.getWhole(), Parts.offset(part), into);
  }

  /** Null if it was read, and is wrong. */
  private @Nullable FileChannel openIfWhole(Stored found, Payload payload) throws IOException {
    FileChannel file;
    synchronized (this) {
      file = FileChannel.open(found.file);
    }
    boolean isWhole = false;
    try {
      if (isWhole(file, payload, found)) {
        file.position(0);
        isWhole = true;
      }
    } finally {
      if (!isWhole) {
        file.close();
      }
    }
    if (isWhole) {
      passedChecks.incrementAndGet();
    }
    return isWhole ? file : null;
  }

  boolean hasUnreadable() {
    return !unreadable.isEmpty();
  }

  /** Takes back the files that can be read again, and forgets those that are gone or replaced. */
  void rereadUnreadable() {
    unreadable.forEach((payload, file) -> {
      try {
        if (has(payload) || !Presence.exists(file, folder)) {
          forget(payload, file);
        } else if (adoptIfWhole(payload, file)) {
          onMade.accept(payload);
        }
      } catch (IOException stillFails) {
        // Its next turn comes.
      }
    });
  }

  private boolean adoptIfWhole(Payload payload, Path file) throws IOException {
    Stored found = new Stored(file);
    for (int read = 0; read < READS; read++) {
      try (FileChannel whole = openIfWhole(found, payload)) {
        if (whole != null) {
          return adopt(payload, file, found.checksum) && unreadable.remove(payload, file);
        }
      }
    }
    forget(payload, file);
    return false;
  }

  /** A new copy may have taken its name. */
  private synchronized void forget(Payload payload, Path file) throws IOException {
    Stored current = stored.get(payload);
    if (current == null || !(current.file.equals(file) || isLasting(payload, file))) {
      Files.deleteIfExists(vacate(file));
    }
    unreadable.remove(payload, file);
  }

  private boolean isLasting(Payload payload, Path file) {
    return file.endsWith(lastingName(payload));
  }

  /** Throws unless the folder takes a new file. */
  void tryWrite() throws IOException {
    TrialWrite.make(newDraft());
  }

  /** Throws unless all of them are whole, and would be found after a power cut. */
  public void syncAll(List<Payload> payloads) throws IOException {
    for (Payload payload : payloads) {
      open(payload).close();
      sync(payload);
      Stored synced = stored.get(payload);
      // It may have been evicted meanwhile, and have come again as a draft.
      if (synced == null || !isLasting(payload, synced.file)) {
        throw new NoSuchFileException(lastingName(payload));
      }
    }
    if (!payloads.isEmpty()) {
      PrivateFiles.syncName(folder.resolve(lastingName(payloads.getFirst())));
      PrivateFiles.syncName(folder);
    }
  }

  /** Makes the payload outlive a power cut, if it is here. One that cannot be synced is dropped. */
  public void sync(Payload payload) throws IOException {
    Path lasting = folder.resolve(lastingName(payload));
    Stored found = stored.get(payload);
    if (found == null) {
      return;
    }
    synchronized (found) {
      if (found.file.equals(lasting) || !found.equals(stored.get(payload))) {
        return;
      }
      try (FileChannel file = FileChannel.open(found.file, WRITE)) {
        force(file, payload, found);
      }
      synchronized (this) {
        if (found.equals(stored.get(payload))) {
          Files.move(found.file, lasting, StandardCopyOption.ATOMIC_MOVE);
          found.file = lasting;
          if (!found.equals(stored.get(payload))) {
            Files.deleteIfExists(vacate(lasting));
          }
        }
      }
    }
  }

  /** Linux reports a failed write once, and then takes the pages for clean. */
  private void force(FileChannel file, Payload payload, Stored found) throws IOException {
    try {
      file.force(false);
    } catch (ClosedByInterruptException stopping) {
      throw stopping;
    } catch (IOException e) {
      e.addSuppressed(lose(payload, found));
      throw e;
    }
  }

  /** How often a file has been read whole and found right. */
  public long checks() {
    return passedChecks.get();
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  long limitBytes() {
    return limitBytes;
  }

  /** What the files have of the drive, and what is free there, as of the last quota. */
  long driveBytes() {
    return driveBytes;
  }

  void setQuotaBytes(long quotaBytes) {
    try {
      driveBytes = usedBytes.get() + drive.getUsableSpace();
    } catch (IOException e) {
      // The last figure stands, since "no room" would have the cache evicted.
    }
    limitBytes = Math.max(0, Math.min(quotaBytes, driveBytes - RESERVED_DRIVE_BYTES));
  }

  /** How much would have to go, for a new payload of this size. */
  long lackingBytes(long sizeBytes) {
    return Math.max(0, usedBytes.get() + sizeBytes - limitBytes);
  }

  /** All are called on the thread that wrote or read. */
  void watch(Consumer<Payload> made, Consumer<Payload> lost, LongConsumer makeRoomFor) {
    onShort = makeRoomFor;
    onMade = made;
    onLost = lost;
  }

  List<Found> found() {
    return stored.entrySet().stream()
        .map(one -> new Found(one.getKey(), one.getValue().file.toFile().lastModified()))
        .toList();
  }

  Path newDraft() {
    return folder.resolve(random.nextLong(DRAFT_NAMES) + ".draft");
  }

  /**
   * Frees the name of a file that is to be deleted, and says where it now is. Windows may keep a
   * deleted file's name while a worker has it open, and a new copy could then not be synced.
   */
  private Path vacate(Path file) {
    Path draft = newDraft();
    return file.toFile().renameTo(draft.toFile()) ? draft : file;
  }

  /** Takes a checked draft as the payload's file, unless it has one. Never waits. */
  boolean adopt(Payload payload, Path draft, @Nullable Checksum checksum) {
    Stored adopted = new Stored(draft);
    adopted.checksum = checksum;
    boolean first = stored.putIfAbsent(payload, adopted) == null;
    usedBytes.addAndGet(first ? payload.getSize() : 0);
    return first;
  }

  /** Forgets the payload, and gives its file for {@link #deleteRemoved}. Never waits. */
  @Nullable Path remove(Payload payload) {
    Stored found = stored.remove(payload);
    if (found == null) {
      return null;
    }
    usedBytes.addAndGet(-payload.getSize());
    return found.file;
  }

  /** Deletes the file of a copy that no longer counts, unless a newer copy has taken its name. */
  void deleteRemoved(Payload payload, Path file) throws IOException {
    Path vacated;
    synchronized (this) {
      Stored current = stored.get(payload);
      if ((current != null && current.file.equals(file)) || file.equals(unreadable.get(payload))) {
        return;
      }
      vacated = vacate(file);
      if (vacated.equals(file)) {
        Files.deleteIfExists(file);
        return;
      }
    }
    // Deleting may be slow, and no other copy can get this name.
    Files.deleteIfExists(vacated);
  }

  /** The payloads that the folder does not list. One may only just have been renamed. */
  List<Payload> findDeleted() throws IOException {
    Map<Path, Payload> expected = new HashMap<>();
    stored.forEach((payload, copy) -> expected.put(copy.file, payload));
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      files.forEach(expected::remove);
    } catch (NoSuchFileException gone) {
      Files.createDirectory(folder);
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
    return List.copyOf(expected.values());
  }

  private NoSuchFileException lose(Payload payload, Stored found) {
    if (withdraw(payload, found)) {
      try {
        deleteRemoved(payload, found.file);
      } catch (IOException e) {
        // One that stays is found wrong again after the next start.
      }
      onLost.accept(payload);
    }
    return new NoSuchFileException(lastingName(payload), null, "it was damaged");
  }

  private NoSuchFileException shelve(Payload payload, Stored found, IOException failure) {
    if (withdraw(payload, found)) {
      unreadable.put(payload, found.file);
      onLost.accept(payload);
    }
    return new NoSuchFileException(lastingName(payload), null, "it cannot be read: " + failure);
  }

  /** False if it has been evicted, or another copy has taken its place. */
  private synchronized boolean withdraw(Payload payload, Stored found) {
    boolean removed = stored.remove(payload, found);
    usedBytes.addAndGet(removed ? -payload.getSize() : 0);
    return removed;
  }

  private boolean isWhole(FileChannel file, Payload payload, Stored found) throws IOException {
    Checksum known = found.checksum;
    Checksum checksum = new Checksum();
    List<ByteString> hashes = new ArrayList<>();
    AtomicLong zeroPages = new AtomicLong();
    ByteBuffer index =
        ByteBuffer.allocate(
            Parts.count(payload) > 1 ? Parts.of(payload, Parts.INDEX).getSize() : 0);
    try {
      pass(
          file,
          payload.getSize(),
          PayloadHash.chunkBytes(payload),
          (number, chunk) -> {
            checksum.add(number, chunk);
            zeroPages.addAndGet(Zeros.pagesIn(chunk));
            if (known == null) {
              hashes.add(PayloadHash.ofChunk(chunk).bytes());
            }
          });
      fill(file, index);
    } catch (EOFException e) {
      if (file.position() < file.size()) {
        throw e;
      }
      return false;
    }
    checksum.add(Parts.INDEX, index.flip());

    ByteString chunks = ByteString.copyFrom(hashes);
    boolean isWhole =
        known != null
            ? known.matches(checksum)
            : PayloadHash.named(chunks, payload.getSize()).getHash().equals(payload.getHash())
                && (!index.hasRemaining() || chunks.equals(ByteString.copyFrom(index)));
    if (isWhole) {
      found.checksum = checksum;
    } else if (isLasting(payload, found.file) && zeroPages.get() + Zeros.pagesIn(index) > 0) {
      throw new IOException("it is wrong, and the disk may be giving zeros");
    }
    return isWhole;
  }

  private interface Sink {
    void take(int number, ByteBuffer chunk) throws IOException;
  }

  private static void pass(ReadableByteChannel in, long sizeBytes, int chunkBytes, Sink sink)
      throws IOException {
    ByteBuf room = pooled((int) Math.min(sizeBytes, chunkBytes));
    try {
      ByteBuffer chunk = room.nioBuffer();
      int number = 0;
      for (long left = sizeBytes; left > 0; left -= chunk.limit()) {
        fill(in, chunk.clear().limit((int) Math.min(left, chunk.capacity())));
        sink.take(number++, chunk.flip());
      }
    } finally {
      room.release();
    }
  }

  /**
   * Bytes wait outside the heap. Its young generation is so small that all that waited there would
   * be promoted, and the heap would grow as fast as bytes move.
   */
  static ByteBuf pooled(int bytes) {
    return ByteBufAllocator.DEFAULT.directBuffer(bytes).writerIndex(bytes);
  }

  static void fill(ReadableByteChannel in, ByteBuffer into) throws IOException {
    while (into.hasRemaining()) {
      if (in.read(into) < 0) {
        throw new EOFException("a payload ends early");
      }
    }
  }

  static void writeAll(FileChannel out, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      out.write(bytes);
    }
  }

  private static String lastingName(Payload payload) {
    return Hash.from(payload.getHash()).hex()
        + "-"
        + payload.getSize()
        + (payload.getUnsplit() ? ".unsplit" : ".1");
  }
}
