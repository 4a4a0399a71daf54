package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.KeeperLimits.Load;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage.Holding;
import quarry.wire.RecordNote;
import quarry.wire.Submission;
import quarry.wire.Votes;

/**
 * The records that this peer holds. What it has learned counts at once, and is written behind. Only
 * a few numbers of an ended job stay in memory.
 */
public final class RecordStore {
  private static final String RECORDS = "keeper_records_1";
  public static final String NOTES = "keeper_notes_1";
  private static final String VOTES = "keeper_votes_1";
  private static final long REST_AFTER_FAILURE_MS = 30_000;

  /** Each job that repeats some code lists its chunks again, which takes memory. */
  private static final int CODE_PER_LIST = 64;

  /**
   * Nobody can end an idle job, so it must not lock its researcher out. Its seat does take memory.
   */
  private static final int IDLE_PER_RUNNING = 8;

  /** Stored once, however many of a researcher's jobs have it. Each repeat saves so many bytes. */
  record Data(OwnerId owner, Hash name, long savedBytes) {}

  public final Ages ages;
  private final KeeperContext keeperContext;
  private final Disk disk;
  private final SeatTokens seatTokens;
  private final Tombstones tombstones;
  private final NavigableMap<Hash, Entry> entries = new TreeMap<>();
  private final Map<OwnerId, Load> loads = new HashMap<>();
  private final Map<OwnerId, Long> heapBytesByOwner = new HashMap<>();
  private final Map<OwnerId, Integer> idleJobs = new HashMap<>();
  private final Map<Data, Integer> uses = new HashMap<>();
  private long heapBytes;
  private @Nullable Long failedAtMs;

  public RecordStore(KeeperContext keeperContext, SeatTokens seatTokens) {
    this.keeperContext = keeperContext;
    this.disk = keeperContext.env().disk();
    this.seatTokens = seatTokens;
    tombstones = new Tombstones(disk);
    ages = new Ages(keeperContext);
  }

  /** A damaged row counts as missing: other keepers have it. */
  static <T extends Message> @Nullable T read(
      Env env, String table, ByteString key, Parser<T> parser) {
    return parse(env, table, env.disk().get(table, key), parser);
  }

  static <T extends Message> void readEach(
      Env env,
      String table,
      List<ByteString> keys,
      Parser<T> parser,
      BiConsumer<ByteString, @Nullable T> row) {
    env.disk()
        .getEach(table, keys, (key, bytes) -> row.accept(key, parse(env, table, bytes, parser)));
  }

  private static <T extends Message> @Nullable T parse(
      Env env, String table, @Nullable ByteString bytes, Parser<T> parser) {
    try {
      return bytes == null ? null : Incoming.parse(parser, bytes);
    } catch (InvalidProtocolBufferException e) {
      env.monitor().event("keepers_damaged_rows", table + ": " + e.getMessage());
      return null;
    }
  }

  public void load() {
    List<ByteString> keys = disk.keys(NOTES);
    readEach(
        keeperContext.env(),
        NOTES,
        keys,
        RecordNote.parser(),
        (_, note) -> {
          try {
            if (note != null) {
              Entry entry = new Entry(note, seatTokens.horizonMs());
              entry.durable = true;
              if (!entry.hasEnded()) {
                entry.chain = Chain.verify(record(entry), keeperContext.signatures());
              } else if (entry.keepsBlobs) {
                entry.data = dataOf(entry.owner, record(entry).getSubmission().getBody());
              }
              replace(entry.id, entry);
            }
          } catch (Malformed e) {
            keeperContext
                .env()
                .monitor()
                .event("keepers_damaged_rows", String.valueOf(e.getMessage()));
          }
        });
    if (entries.size() < keys.size()) {
      seatTokens.renameDisk();
    }
    ages.start(
        entries.values().stream().mapToLong(it -> it.sinceMs).max().orElse(keeperContext.wallMs()));
  }

  public @Nullable Entry find(Hash id) {
    return entries.get(id);
  }

  public boolean isLatest(Entry entry) {
    return entry.equals(entries.get(entry.id));
  }

  /**
   * Counted from its end, or from when this peer learned of its committee. A peer that has not seen
   * the time pass needs the word of others.
   */
  public boolean hasOutlivedRetention(Entry entry) {
    if (ages.since(entry.sinceMs) > keeperContext.charter().getRetentionMs()) {
      return true;
    }
    return entry.expirers.size()
            >= Math.clamp(keeperContext.members().size() - 1L, 1, keeperContext.survivors())
        && leftMs(entry) < 0
        && entry.holders.saying(said -> said != Holding.NONE).isEmpty();
  }

  /** Of its retention, by the date alone, on which nothing may be destroyed. */
  public long leftMs(Entry entry) {
    return keeperContext.charter().getRetentionMs() - (keeperContext.wallMs() - entry.sinceMs);
  }

  /** 0 if the job is unknown. */
  public int rank(Hash id) {
    Entry entry = entries.get(id);
    return entry == null ? 0 : entry.rank;
  }

  /** Whether this peer has dropped the job, knowing that it had passed this rank. */
  public boolean isSuperseded(Hash id, int rank) {
    return !entries.containsKey(id) && tombstones.rank(id) > rank;
  }

  /** In order of ID, as a live view. */
  public NavigableMap<Hash, Entry> entries() {
    return entries;
  }

  /** False for a while after a failed write, so that unwritten copies do not pile up in memory. */
  public boolean isWritable() {
    return failedAtMs == null || keeperContext.nowMs() > failedAtMs + REST_AFTER_FAILURE_MS;
  }

  Collection<Load> loads() {
    return loads.keySet().stream().map(this::loadOf).toList();
  }

  long heapBytes() {
    return heapBytes;
  }

  long heapBytesOf(OwnerId owner) {
    return heapBytesByOwner.getOrDefault(owner, 0L);
  }

  Load loadOf(OwnerId owner) {
    int idle = idleJobs.getOrDefault(owner, 0);
    return loads
        .getOrDefault(owner, Load.NONE)
        .plus(new Load(idle - idle / IDLE_PER_RUNNING, 0, 0), -1);
  }

  public void setIdle(Entry entry, boolean isIdle) {
    if (entry.isIdle != isIdle && isLatest(entry)) {
      account(entry, -1);
      entry.isIdle = isIdle;
      account(entry, 1);
    }
  }

  /** Empty if the row is damaged. */
  public JobRecord record(Entry entry) {
    if (entry.chain != null) {
      return entry.chain.record();
    }
    JobRecord record = read(keeperContext.env(), RECORDS, entry.id.bytes(), JobRecord.parser());
    return record == null ? JobRecord.getDefaultInstance() : record;
  }

  public JobListing listing(Entry entry) {
    return entry.chain != null ? entry.chain.listing() : storedNote(entry).getListing();
  }

  public @Nullable Votes votes(Hash id) {
    Votes votes = read(keeperContext.env(), VOTES, id.bytes(), Votes.parser());
    return votes == null || votes.getLineage() == disk.lineage()
        ? votes
        : votes.toBuilder().setRestored(true).build();
  }

  public void putVotes(Hash id, Votes votes, Consumer<Boolean> done) {
    List<Disk.Change> changes = List.of(new Disk.Change(VOTES, id.bytes(), rowOf(votes)));
    if (votes.hasLock() || votes.hasEntry() || votes.getClosed()) {
      disk.pledge(changes, done);
    } else {
      disk.write(changes, done);
    }
  }

  private ByteString rowOf(Votes votes) {
    return votes.toBuilder().setLineage(disk.lineage()).build().toByteString();
  }

  /** Takes the chain as the job's latest, in memory. {@link #write} makes that durable. */
  public Entry put(Chain chain, long sinceMs, boolean keepsBlobs) {
    long blobBytes =
        keepsBlobs
            ? chain.job().blobBytes()
                + Math.min(chain.job().inputBytes(), InputShares.MAX_ENDED_BYTES)
            : 0;
    RecordNote note =
        RecordNote.newBuilder()
            .setListing(chain.listing())
            .setRank(chain.rank())
            .setCopies(chain.committee().shape().size())
            .setBytes(chain.record().getSerializedSize() + blobBytes)
            .setRecordBytes(chain.record().getSerializedSize())
            .setOwedUntilMs(seatTokens.owedUntilMs(chain))
            .setSinceMs(sinceMs)
            .setKeepsBlobs(keepsBlobs)
            .build();
    Entry entry = new Entry(note, seatTokens.horizonMs());
    entry.chain = chain;
    entry.seat = chain.committee().seatOf(keeperContext.self());
    if (keepsBlobs && chain.hasEnded()) {
      entry.data = dataOf(entry.owner, chain.job().body());
    }
    Entry old = entries.get(entry.id);
    if (old != null && !entry.hasEnded()) {
      entry.wasSaved = old.wasSaved;
      entry.shown = old.shown;
      entry.noRoom = old.noRoom;
    }
    entry.replacesKeptFiles =
        old != null && (old.keepsBlobs || old.isPromised() || old.replacesKeptFiles);
    replace(entry.id, entry);
    return entry;
  }

  private static List<Data> dataOf(OwnerId owner, Submission.Body job) {
    long codeBytes = job.getCode().getSize();
    return List.of(
        new Data(
            owner,
            PayloadHash.ofChunk(job.getCode().toByteString()),
            codeBytes - codeBytes / CODE_PER_LIST),
        new Data(
            owner,
            PayloadHash.ofChunk(job.getInputTree().toByteString()),
            Math.min(job.getInputTree().getBytes(), InputShares.MAX_ENDED_BYTES)));
  }

  /** Writes the record, and replaces the votes of any earlier committee. */
  public void write(Entry entry, @Nullable Votes votes, Consumer<Boolean> done) {
    ByteString key = entry.id.bytes();
    List<Disk.Change> changes = new ArrayList<>(noteChanges(entry));
    changes.add(new Disk.Change(RECORDS, key, record(entry).toByteString()));
    changes.add(new Disk.Change(VOTES, key, votes == null ? null : rowOf(votes)));
    commit(
        entry,
        changes,
        written -> {
          entry.durable |= written;
          entry.replacesKeptFiles &= !written;
          failedAtMs = written ? null : keeperContext.nowMs();
          if (written && entry.hasEnded()) {
            entry.chain = null;
          }
          done.accept(written);
        });
  }

  /** Counts an end's retention from that later date. All its holders are to be asked again. */
  public void redate(Entry entry, long sinceMs) {
    entry.sinceMs = sinceMs;
    entry.expirers = Set.of();
    entry.holders.clear();
    writeNote(entry, _ -> {});
  }

  public void writeNote(Entry entry, Consumer<Boolean> done) {
    commit(entry, noteChanges(entry), done);
  }

  /** A newcomer that could not vote must not sign for a seat, and no receipt is lost unawares. */
  private void commit(Entry entry, List<Disk.Change> changes, Consumer<Boolean> done) {
    if (entry.accepting && !entry.keepsBlobs) {
      disk.rehearse(
          changes,
          rehearsed -> {
            if (rehearsed) {
              disk.pledge(List.of(), done);
            } else {
              done.accept(false);
            }
          });
    } else if (entry.accepting || (entry.rank == 1 && entry.keepsBlobs)) {
      disk.pledge(changes, done);
    } else {
      disk.write(changes, done);
    }
  }

  /** Leaves only a tombstone, with the rank that the job is known to have reached. */
  public void remove(Hash id, int reached) {
    replace(id, null);
    List<Disk.Change> changes = new ArrayList<>();
    for (String table : List.of(RECORDS, NOTES, VOTES)) {
      changes.add(new Disk.Change(table, id.bytes(), null));
    }
    // The first rank supersedes nothing.
    if (reached > 1 && reached > tombstones.rank(id)) {
      changes.add(tombstones.add(id, reached));
    }
    disk.write(
        changes,
        written -> {
          if (written) {
            changes.forEach(tombstones::written);
          }
        });
  }

  /** With the name of the disk, if the note has a token that names it. */
  private List<Disk.Change> noteChanges(Entry entry) {
    RecordNote note =
        RecordNote.newBuilder()
            .setListing(listing(entry))
            .setRank(entry.rank)
            .setCopies(entry.copies)
            .setBytes(entry.bytes)
            .setRecordBytes(entry.recordBytes)
            .setOwedUntilMs(entry.owedUntilMs)
            .setSinceMs(entry.sinceMs)
            .setKeepsBlobs(entry.keepsBlobs)
            .setNextToken(entry.nextToken)
            .build();
    Disk.Change change = new Disk.Change(NOTES, entry.id.bytes(), note.toByteString());
    return entry.nextToken.isEmpty() ? List.of(change) : List.of(change, seatTokens.naming());
  }

  private RecordNote storedNote(Entry entry) {
    RecordNote note = read(keeperContext.env(), NOTES, entry.id.bytes(), RecordNote.parser());
    return note == null ? RecordNote.getDefaultInstance() : note;
  }

  private void replace(Hash id, @Nullable Entry entry) {
    Entry old = entry == null ? entries.remove(id) : entries.put(id, entry);
    if (old != null) {
      account(old, -1);
    }
    if (entry != null) {
      account(entry, 1);
    }
    keeperContext.env().monitor().gauge("keepers_records", entries.size());
  }

  private void account(Entry entry, int times) {
    heapBytes += times * entry.heapBytes();
    heapBytesByOwner.merge(
        entry.owner, times * entry.heapBytes(), (a, b) -> a + b == 0 ? null : a + b);
    Load load = entry.load();
    for (Data data : entry.data) {
      int others = uses.getOrDefault(data, 0) + Math.min(0, times);
      uses.merge(data, times, (a, b) -> a + b == 0 ? null : a + b);
      load = load.less(others > 0 ? data.savedBytes() : 0);
    }
    if (entry.isIdle) {
      idleJobs.merge(entry.owner, times, (a, b) -> a + b == 0 ? null : a + b);
    }
    loads.put(entry.owner, loads.getOrDefault(entry.owner, Load.NONE).plus(load, times));
    loads.remove(entry.owner, Load.NONE);
  }
}
