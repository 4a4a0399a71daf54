package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Additions;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Signatures;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.ListParts;
import quarry.core.keepers.record.Statements;
import quarry.core.kernel.Disk;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.KeepersMessage;
import quarry.wire.ListPart;
import quarry.wire.StoredListing;

/** Researchers' lists of jobs. Whoever holds a record sees to it that the list has its line. */
public final class JobListIndex {
  private static final int MAX_LISTED = 50_000;

  /** Finding the oldest lines reads the whole list, so this many go at once. */
  private static final int MOST_TRIMMED = 2_500;

  private static final String TABLE = "keeper_listings_1";
  private static final int MAX_ROWS = 200_000;
  public static final int MAX_LISTING_BYTES = 4 << 10;
  private static final long SWEEP_EVERY_MS = 3_600_000;
  private static final int MAX_WAITING_PER_WRITE = 16;
  private static final int MAX_UNWRITTEN = 4_096;
  private static final int GROUPS = 32;

  private record Write(int rank, List<Runnable> waiting) {}

  private final KeeperContext keeperContext;
  private final Disk disk;
  private final Ages ages;
  private final Map<OwnerId, Integer> rowsByOwner = new HashMap<>();

  /** The date of the newest job that a list has lost for lack of room. */
  private final Map<OwnerId, Long> trimmedMs = new HashMap<>();

  /** The latest date in each group of lists, so that a submission seldom has its list read. */
  private final long[] latestMs = new long[GROUPS];

  private final Map<Hash, Write> writing = new HashMap<>();

  /** A disk may hang or fail, and a list that lacked these would give no sign of it. */
  private final Lru<ByteString, JobListing> unwritten = new Lru<>(MAX_UNWRITTEN);

  private int rows;
  private long nextSweepMs = Long.MIN_VALUE;

  public JobListIndex(KeeperContext keeperContext, Ages ages) {
    this.ages = ages;
    this.keeperContext = keeperContext;
    this.disk = keeperContext.env().disk();
  }

  public static OwnerId ownerOf(JobListing listing) {
    return OwnerId.from(
        listing.getCard().getSignature().getSigner().getMember().getBody().getOwnerKey());
  }

  public static int rankOf(JobListing listing) {
    return listing.getState() == JobListing.State.RUNNING ? 1 : Chain.ENDED;
  }

  /** Returns the job's ID. Throws {@link Malformed} unless a researcher has signed the card. */
  public static Hash verify(JobListing listing, Signatures signatures) {
    JobCard card = listing.getCard();
    Additions.CARD.check(card.getBody().getAdditions());
    Malformed.unless(
        listing.getSerializedSize() <= MAX_LISTING_BYTES
            && signatures.signer(Statements.card(card.getBody()), card.getSignature()).maySubmit(),
        "a listing is not a researcher's");
    return Hash.from(card.getBody().getJobId());
  }

  /** 0 if the line is missing, or is of a running job and ought to be renewed. */
  public int rank(OwnerId owner, Hash id) {
    StoredListing row =
        RecordStore.read(keeperContext.env(), TABLE, key(owner, id), StoredListing.parser());
    int rank = row == null ? 0 : rankOf(row.getListing());
    return row != null && rank != Chain.ENDED && ageMs(row) > retentionMs() / 2 ? 0 : rank;
  }

  /** Calls back once the line is on disk, or at once if its list is full of newer ones. */
  public void put(JobListing listing, Runnable stored) {
    Hash id = verify(listing, keeperContext.signatures());
    OwnerId owner = ownerOf(listing);
    sweep();
    int known = rank(owner, id);
    if (known >= rankOf(listing)) {
      stored.run();
      return;
    }
    Write underWay = writing.get(id);
    if (underWay != null && underWay.rank() >= rankOf(listing)) {
      if (underWay.waiting().size() < MAX_WAITING_PER_WRITE) {
        underWay.waiting().add(stored);
      }
      return;
    }
    if (underWay == null && disk.get(TABLE, key(owner, id)) == null) {
      if (createdMs(listing) < trimmedMs.getOrDefault(owner, Long.MIN_VALUE)) {
        stored.run();
        return;
      } else if (rowsByOwner.getOrDefault(owner, 0) >= MAX_LISTED + MOST_TRIMMED) {
        trim(owner);
      } else if (rows >= MAX_ROWS) {
        trim(Collections.max(rowsByOwner.entrySet(), Map.Entry.comparingByValue()).getKey());
      }
      count(owner, 1);
    }
    Write write = new Write(rankOf(listing), new ArrayList<>(List.of(stored)));
    writing.put(id, write);
    unwritten.put(key(owner, id), listing);
    noteDate(owner, listing);
    StoredListing row =
        StoredListing.newBuilder().setListing(listing).setStoredMs(ages.dateMs()).build();
    disk.write(
        List.of(new Disk.Change(TABLE, key(owner, id), row.toByteString())),
        written -> {
          writing.remove(id, write);
          if (written) {
            unwritten.remove(key(owner, id), listing);
            write.waiting().forEach(Runnable::run);
          }
        });
  }

  public KeepersMessage.ListTell.Builder list(OwnerId owner, ListPart part) {
    ListParts.requireSplits(part.getSplits());
    if (part.hasSinceMs()) {
      sweep();
      if (latestMs[groupOf(owner)] < part.getSinceMs()) {
        return KeepersMessage.ListTell.newBuilder();
      }
    }
    List<ByteString> keys =
        Stream.concat(keysOf(owner).stream(), ofOwner(owner, unwritten.keySet()))
            .distinct()
            .toList();
    var tell =
        KeepersMessage.ListTell.newBuilder().setSplits(ListParts.splitsFor(part, keys.size()));
    if (ListParts.needsMore(part, tell.getSplits())) {
      return tell;
    }
    List<ByteString> wanted =
        keys.stream()
            .filter(key -> ListParts.holds(part, key.substring(Hash.BYTES)))
            .limit(part.hasSinceMs() ? keys.size() : ListParts.mostLines(part))
            .toList();
    List<JobListing> lines = new ArrayList<>();
    wanted.stream().map(unwritten::get).filter(Objects::nonNull).forEach(lines::add);
    readEach(
        wanted.stream().filter(key -> !unwritten.containsKey(key)).toList(),
        (_, row) -> {
          if (row != null && ageMs(row) <= retentionMs()) {
            lines.add(row.getListing());
          }
        });
    return part.hasMatching()
        ? tell.addAllListings(newest(lines, card -> ListParts.isNamed(card, part.getMatching())))
            .addAllListings(newest(lines, card -> ListParts.startsItsId(card, part.getMatching())))
        : tell.addAllListings(lines);
  }

  /** Two, which show whether one is the only one. */
  private static List<JobListing> newest(List<JobListing> lines, Predicate<JobCard.Body> matches) {
    return lines.stream()
        .filter(line -> matches.test(line.getCard().getBody()))
        .sorted(Comparator.comparingLong(line -> -createdMs(line)))
        .limit(2)
        .toList();
  }

  /** Deletes old lines and counts the rest. Only a new line needs that, so it needs no timer. */
  private void sweep() {
    if (keeperContext.nowMs() < nextSweepMs) {
      return;
    }
    nextSweepMs = keeperContext.nowMs() + SWEEP_EVERY_MS;
    rows = 0;
    rowsByOwner.clear();
    trimmedMs.clear();
    List<Disk.Change> deletions = new ArrayList<>();
    readEach(
        disk.keys(TABLE),
        (key, row) -> {
          if (row == null || ages.since(row.getStoredMs()) > retentionMs()) {
            deletions.add(new Disk.Change(TABLE, key, null));
          } else {
            OwnerId owner = OwnerId.from(key.substring(0, Hash.BYTES));
            count(owner, 1);
            noteDate(owner, row.getListing());
          }
        });
    if (!deletions.isEmpty()) {
      disk.write(deletions, _ -> {});
    }
  }

  /** Drops a list's oldest lines, or a name would go on meaning an old job. */
  private void trim(OwnerId owner) {
    List<Map.Entry<ByteString, Long>> lines = new ArrayList<>();
    readEach(
        keysOf(owner),
        (key, row) ->
            lines.add(Map.entry(key, row == null ? Long.MIN_VALUE : createdMs(row.getListing()))));
    lines.sort(Map.Entry.comparingByValue());
    var oldest = lines.subList(0, Math.min(MOST_TRIMMED, Math.ceilDiv(lines.size(), 10)));
    oldest.forEach(line -> trimmedMs.put(owner, line.getValue()));
    count(owner, -oldest.size());
    disk.write(
        oldest.stream().map(line -> new Disk.Change(TABLE, line.getKey(), null)).toList(), _ -> {});
  }

  private List<ByteString> keysOf(OwnerId owner) {
    return ofOwner(owner, disk.keys(TABLE)).toList();
  }

  private static Stream<ByteString> ofOwner(OwnerId owner, Collection<ByteString> keys) {
    ByteString prefix = owner.bytes();
    return keys.stream().filter(it -> it.startsWith(prefix));
  }

  private void noteDate(OwnerId owner, JobListing listing) {
    latestMs[groupOf(owner)] = Math.max(latestMs[groupOf(owner)], createdMs(listing));
  }

  private static int groupOf(OwnerId owner) {
    return Math.floorMod(owner.key().a(), GROUPS);
  }

  private void count(OwnerId owner, int more) {
    rows += more;
    rowsByOwner.merge(owner, more, Integer::sum);
  }

  private static long createdMs(JobListing listing) {
    return listing.getCard().getBody().getCreatedMs();
  }

  private void readEach(
      List<ByteString> keys, BiConsumer<ByteString, @Nullable StoredListing> row) {
    RecordStore.readEach(keeperContext.env(), TABLE, keys, StoredListing.parser(), row);
  }

  private long ageMs(StoredListing row) {
    return keeperContext.wallMs() - row.getStoredMs();
  }

  private long retentionMs() {
    return keeperContext.charter().getRetentionMs();
  }

  private static ByteString key(OwnerId owner, Hash id) {
    return owner.bytes().concat(id.bytes());
  }
}
