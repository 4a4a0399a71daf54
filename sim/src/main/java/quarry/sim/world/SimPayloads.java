package quarry.sim.world;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk;
import quarry.model.PayloadHash;
import quarry.wire.Part;
import quarry.wire.Payload;

/**
 * A machine's payloads. A chunk here may be a few bytes that stand for a whole one: it is checked
 * by its hash as a real one is, and the network and the disk charge for its stated size.
 */
public final class SimPayloads implements PayloadDisk {
  public static final long ROOM_BYTES = 3L << 30;
  private static final long ACCESS_US = 100;
  private static final long HUNG_POLL_US = 100_000;
  private static final long BYTES_PER_US = 1000;
  private static final long SYNC_BYTES_PER_US = 200;

  /** A payload with its chunks. */
  public record Content(Payload payload, List<ByteString> chunks) {
    /** One of any size that takes next to no memory. Equal arguments give the same payload. */
    public static Content synthetic(long seed, long sizeBytes) {
      List<ByteString> chunks = new ArrayList<>();
      for (int i = 0; i < PayloadHash.chunks(sizeBytes); i++) {
        ByteBuffer token = ByteBuffer.allocate(16).putLong(seed).putInt((int) sizeBytes).putInt(i);
        long leftBytes = sizeBytes - (long) i * PayloadHash.CHUNK_BYTES;
        chunks.add(ByteString.copyFrom(token.array(), 0, (int) Math.min(leftBytes, token.limit())));
      }
      return of(chunks, sizeBytes);
    }

    /** With the name that a real peer gives these bytes. */
    public static Content real(ByteString bytes) {
      List<ByteString> chunks = new ArrayList<>();
      for (int at = 0; at < bytes.size(); at += PayloadHash.CHUNK_BYTES) {
        chunks.add(bytes.substring(at, Math.min(bytes.size(), at + PayloadHash.CHUNK_BYTES)));
      }
      return of(chunks, bytes.size());
    }

    private static Content of(List<ByteString> chunks, long sizeBytes) {
      return new Content(PayloadHash.named(indexOf(chunks), sizeBytes), chunks);
    }

    private static ByteString indexOf(List<ByteString> chunks) {
      return ByteString.copyFrom(
          chunks.stream().map(chunk -> PayloadHash.ofChunk(chunk).bytes()).toList());
    }
  }

  static final class File {
    final Map<Integer, ByteString> parts = new HashMap<>(2);
    long writtenMs;
    boolean synced;
    boolean damaged;
  }

  private final Machine machine;
  private final Map<Payload, File> files = new LinkedHashMap<>();
  private final Map<Payload, File> drafts = new HashMap<>();
  private @Nullable Listener listener;
  private long roomBytes = ROOM_BYTES;
  private long driveBytes = Long.MAX_VALUE;
  private boolean full;
  private boolean hung;
  private long extraSyncUs;

  SimPayloads(Machine machine) {
    this.machine = machine;
  }

  /** Stores it as a worker does before it reports its step. */
  public Payload make(Content content) {
    Payload payload = content.payload();
    if (!files.containsKey(payload)) {
      File file = new File();
      if (content.chunks().size() > 1) {
        file.parts.put(Parts.INDEX, Content.indexOf(content.chunks()));
      }
      for (int i = 0; i < content.chunks().size(); i++) {
        file.parts.put(i, content.chunks().get(i));
      }
      keep(payload, file);
    }
    if (listener != null) {
      listener.made(payload);
    }
    return payload;
  }

  /** Whether a worker here could read it. */
  public boolean has(Payload payload) {
    return files.containsKey(payload) && !files.get(payload).damaged;
  }

  /** Of a payload of one part that is here. */
  ByteString bytesOf(Payload payload) {
    return Objects.requireNonNull(Objects.requireNonNull(files.get(payload)).parts.get(0));
  }

  /** Spoils its file, which nobody notices until it is read. */
  public void damage(Payload payload) {
    Objects.requireNonNull(files.get(payload)).damaged = true;
  }

  /** Of whole payloads and of those that are coming. */
  public int fileCount() {
    return files.size() + drafts.size();
  }

  public void setRoomBytes(long roomBytes) {
    this.roomBytes = roomBytes;
    if (listener != null) {
      listener.roomShrank();
    }
  }

  /** While it is, no payload is fetched, whatever the database does. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** No write or sync returns meanwhile. */
  public void setHung(boolean hung) {
    this.hung = hung;
  }

  public boolean takesWrites() {
    return !full && !hung;
  }

  void setExtraSyncUs(long extraSyncUs) {
    this.extraSyncUs = extraSyncUs;
  }

  void loseUnsynced() {
    listener = null;
    drafts.clear();
    files.values().removeIf(file -> !file.synced);
  }

  /** A backup of those of the payloads that are here. */
  Map<Payload, File> copyOf(List<Payload> payloads) {
    Map<Payload, File> copy = new LinkedHashMap<>(files);
    copy.keySet().retainAll(new HashSet<>(payloads));
    return copy;
  }

  void restore(Map<Payload, File> backup) {
    files.clear();
    files.putAll(backup);
  }

  @Override
  public List<Found> start(Listener listener) {
    this.listener = listener;
    return files.entrySet().stream()
        .map(file -> new Found(file.getKey(), file.getValue().writtenMs))
        .toList();
  }

  @Override
  public long driveBytes() {
    return driveBytes;
  }

  public void setDriveBytes(long driveBytes) {
    this.driveBytes = driveBytes;
  }

  @Override
  public long roomBytes() {
    return roomBytes;
  }

  @Override
  public void read(Part part, Consumer<@Nullable ByteString> done) {
    later(
        part.getSize(),
        () -> {
          dropIfDamaged(part.getWhole());
          File file = files.getOrDefault(part.getWhole(), drafts.get(part.getWhole()));
          done.accept(file == null ? null : file.parts.get(part.getNumber()));
        });
  }

  @Override
  public void write(Part part, ByteString bytes, Consumer<Written> done) {
    Payload payload = part.getWhole();
    if (has(payload)) {
      later(0, () -> done.accept(Written.STORED));
      return;
    }
    File draft = drafts.computeIfAbsent(payload, _ -> new File());
    later(part.getSize(), () -> unlessHung(() -> done.accept(store(part, bytes, draft))));
  }

  private Written store(Part part, ByteString bytes, File draft) {
    Payload payload = part.getWhole();
    ByteString index = draft.parts.getOrDefault(Parts.INDEX, ByteString.EMPTY);
    if (!matches(part, bytes, index)) {
      return Written.FALSE;
    } else if (full) {
      return Written.FULL;
    }
    draft.parts.put(part.getNumber(), bytes);
    if (draft.parts.size() == Parts.count(payload) && draft.equals(drafts.get(payload))) {
      keep(payload, draft);
    }
    return Written.STORED;
  }

  @Override
  public void sync(Payload payload) {
    File file = files.get(payload);
    if (file != null) {
      long delayUs = ACCESS_US + payload.getSize() / SYNC_BYTES_PER_US;
      afterSync(delayUs, () -> file.synced = true);
    }
  }

  @Override
  public void syncNow(List<Payload> payloads, Consumer<Boolean> done) {
    long delayUs =
        ACCESS_US + payloads.stream().mapToLong(Payload::getSize).sum() / SYNC_BYTES_PER_US;
    afterSync(
        delayUs,
        () -> {
          payloads.forEach(this::dropIfDamaged);
          payloads.stream()
              .map(files::get)
              .filter(Objects::nonNull)
              .forEach(file -> file.synced = true);
          done.accept(payloads.stream().allMatch(this::has));
        });
  }

  @Override
  public void rehearse(Consumer<Boolean> done) {
    afterSync(ACCESS_US, () -> done.accept(!full));
  }

  @Override
  public void check(List<Payload> payloads, Runnable done) {
    later(
        payloads.stream().mapToLong(Payload::getSize).sum(),
        () -> {
          payloads.forEach(this::dropIfDamaged);
          done.run();
        });
  }

  void dropIfDamaged(Payload payload) {
    if (files.containsKey(payload) && !has(payload)) {
      files.remove(payload);
      Objects.requireNonNull(listener).lost(payload);
    }
  }

  @Override
  public void abandon(Payload payload) {
    drafts.remove(payload);
  }

  @Override
  public void delete(Payload payload) {
    files.remove(payload);
  }

  @Override
  public void put(Payload payload, ByteString bytes, Consumer<Written> done) {
    later(payload.getSize(), () -> unlessHung(() -> done.accept(put(payload, bytes))));
  }

  private Written put(Payload payload, ByteString bytes) {
    if (!matches(Parts.of(payload, 0), bytes, ByteString.EMPTY)) {
      return Written.FALSE;
    } else if (full && !has(payload)) {
      return Written.FULL;
    }
    make(new Content(payload, List.of(bytes)));
    return Written.STORED;
  }

  private boolean matches(Part part, ByteString bytes, ByteString index) {
    return part.getNumber() == Parts.INDEX
        ? Parts.matches(part, bytes.asReadOnlyByteBuffer(), index)
        : Parts.namesChunk(part, machine.world().chunkHashes.of(bytes), index);
  }

  private void keep(Payload payload, File file) {
    drafts.remove(payload);
    file.writtenMs = machine.clocks.wallMs();
    files.put(payload, file);
  }

  private void afterSync(long delayUs, Runnable action) {
    machine.process().afterUs(delayUs + extraSyncUs, () -> unlessHung(action));
  }

  private void unlessHung(Runnable action) {
    if (hung) {
      machine.process().afterUs(HUNG_POLL_US, () -> unlessHung(action));
    } else {
      action.run();
    }
  }

  private void later(long bytes, Runnable action) {
    machine.process().afterUs(ACCESS_US + bytes / BYTES_PER_US, action);
  }
}
