package quarry.core.members;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Entries;
import quarry.wire.MembersMessage.Entry;

/**
 * A large list's copy on disk, which spares a restarted peer from fetching and verifying what has
 * not changed. Each record is a checksum and then the entries of one 256th of the list.
 */
final class SavedList {
  private static final String TABLE = "members_1";
  private static final int PARTS = 256;
  private static final int PART_DEPTH = 2;
  private static final long MIN_GAP_MS = 10_000;

  /** A long list is not held in memory a second time while it is written. */
  private static final long BATCH_BYTES = 1 << 20;

  /** It is saved again once one entry in so many has changed. */
  private static final int STALE_ONE_IN = 8;

  private final Env env;
  private final MemberList list;
  private boolean loading;
  private long savedAtChanges;
  private long nextSaveMs = Long.MIN_VALUE;

  SavedList(Env env, MemberList list) {
    this.env = env;
    this.list = list;
  }

  boolean isLoading() {
    return loading;
  }

  /** A part at a time, so that the peer answers meanwhile. Calls back after each. */
  void load(Runnable grown) {
    load(env.disk().keys(TABLE).iterator(), grown);
  }

  private void load(Iterator<ByteString> keys, Runnable grown) {
    loading = keys.hasNext();
    if (loading) {
      long before = list.changes();
      ByteString record = env.disk().get(TABLE, keys.next());
      try {
        read(record == null ? ByteString.EMPTY : record).forEach(this::restore);
      } catch (InvalidProtocolBufferException | Malformed e) {
        env.monitor().event("members_damaged_records", "list: " + e.getMessage());
      }
      savedAtChanges += list.changes() - before;
      grown.run();
      env.clock().after(0, () -> load(keys, grown));
    }
  }

  private List<Entry> read(ByteString record) throws InvalidProtocolBufferException {
    Malformed.unless(
        record.size() >= Hash.BYTES && record.startsWith(checksum(record.substring(Hash.BYTES))),
        "a checksum is wrong");
    return Incoming.parse(Entries.parser(), record.substring(Hash.BYTES)).getEntriesList();
  }

  /** What the list has already has come from a neighbour just now. */
  private void restore(Entry entry) {
    Listing listing = Listing.verifiedBefore(entry);
    if (list.get(listing.peer()) == null
        && !listing.peer().equals(env.self().peer())
        && env.trust().admits(listing.member().identity())) {
      list.put(listing);
    }
  }

  void saveIfDue() {
    if ((list.changes() - savedAtChanges) * STALE_ONE_IN > list.roster().size
        && env.clock().nowMs() >= nextSaveMs) {
      save(BATCH_BYTES);
    }
  }

  /** In one write, since the peer may be about to stop. */
  void save() {
    save(Long.MAX_VALUE);
  }

  private void save(long batchBytes) {
    if (!loading && list.isWorthSaving()) {
      savedAtChanges = list.changes();
      nextSaveMs = env.clock().nowMs() + MIN_GAP_MS;
      write(0, batchBytes);
    }
  }

  private void write(int first, long batchBytes) {
    List<Disk.Change> records = new ArrayList<>();
    for (long bytes = 0; bytes < batchBytes && first + records.size() < PARTS; ) {
      int part = first + records.size();
      ByteString record = record(part);
      bytes += record.size();
      records.add(new Disk.Change(TABLE, ByteString.copyFrom(new byte[] {(byte) part}), record));
    }
    int next = first + records.size();
    // If this fails, the parts before it are still there.
    env.disk()
        .write(
            records,
            written -> {
              if (written && next < PARTS) {
                write(next, batchBytes);
              }
            });
  }

  private ByteString record(long part) {
    Entries.Builder entries = Entries.newBuilder();
    list.roster()
        .range(PART_DEPTH, part << (Long.SIZE - Byte.SIZE))
        .forEach(listing -> entries.addEntries(listing.entry()));
    ByteString bytes = entries.build().toByteString();
    return checksum(bytes).concat(bytes);
  }

  /** With the root key in it, another cooperative's list counts as damaged. */
  private ByteString checksum(ByteString bytes) {
    ByteString root = env.trust().charter().getBody().getRootKey();
    return Hasher.of("saved list 1").add(root).add(bytes).hash().bytes();
  }
}
