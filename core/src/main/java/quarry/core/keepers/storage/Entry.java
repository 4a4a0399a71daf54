package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.NoRoom;
import quarry.core.keepers.storage.KeeperLimits.Load;
import quarry.model.Hash;
import quarry.wire.Progress;
import quarry.wire.RecordNote;

/** What the {@link RecordStore} keeps in memory of one record at one rank. */
public final class Entry {
  private static final int ENDED_HEAP_BYTES = 512;
  private static final int RUNNING_HEAP_BYTES = 16 << 10;
  public final Hash id;
  public final OwnerId owner;
  public final int rank;
  public final int copies;
  public final int recordBytes;

  /** With the blobs, if it keeps them. */
  public final long bytes;

  public final boolean keepsBlobs;

  /** No token that is still fresh at this time was made before the entry. */
  public final long pinnedUntilMs;

  /** Unix milliseconds: when this peer's token in the first committee lapses, or 0. */
  public final long owedUntilMs;

  /** The code and inputs of an ended job, which count in {@link #bytes} and may be others' too. */
  List<RecordStore.Data> data = List.of();

  /** Until this one is written, a restart would find a record that needs the job's files. */
  public boolean replacesKeptFiles;

  public long sinceMs;
  public ByteString nextToken;
  public boolean durable;

  /** A try to store the record, its value or its blobs has failed, and none has succeeded since. */
  public boolean failed;

  public boolean fetchingBlobs;

  /**
   * A new job taken past the limits. It gets no receipt until a quorum holds it, so that it can be
   * dropped again: half-saved jobs must not fill the keepers and keep each other out.
   */
  public boolean onTrial;

  /** This peer has seen as many keepers hold the job as its acknowledgement needs. */
  public boolean wasSaved;

  /** The furthest report of a running job that this peer has shown. A crash can set them back. */
  public Progress shown = Progress.getDefaultInstance();

  /** For how long its value has lacked room, through hand-overs. */
  public NoRoom noRoom = new NoRoom();

  /** It has no quorum, and nothing runs for it here. Only the store changes this. */
  boolean isIdle;

  /** A client has asked for the job's result in this run. */
  public boolean isAskedFor;

  /** Its keeper has found no quorum in this run, and does not wait for one to have it run. */
  public boolean goesOnAlone;

  /** It is being saved for an invitation to the next committee. */
  public boolean accepting;

  /** This peer's seat in the record's last committee, if it learned the record in this run. */
  public int seat = -1;

  /** Present while the job runs, and until its end is written. */
  public @Nullable Chain chain;

  // Who has confirmed this rank, and when to ask again. They belong to Repair.
  public final Confirmations holders = new Confirmations();
  public final Confirmations listers = new Confirmations();
  public long awaitedUntilMs = Long.MIN_VALUE;
  public long refreshMs = Long.MIN_VALUE;
  public long retryMs = Long.MIN_VALUE;
  public int retries;

  /** No other peer has the result. */
  public final Shortage lastCopy = new Shortage();

  /** The others' copies would not outlast the charter's crashes. */
  public final Shortage fewCopies = new Shortage();

  /** Those who have told this peer, as it left, that they have dropped a later record. */
  public Set<PeerId> superseders = Set.of();

  /** Those who have no copy, and whose dates agree with this peer's that its retention is over. */
  public Set<PeerId> expirers = Set.of();

  /** A digest of the peers that the last visit found unconfirmed. */
  public long targets;

  Entry(RecordNote note, long pinnedUntilMs) {
    id = Hash.from(note.getListing().getCard().getBody().getJobId());
    owner = JobListIndex.ownerOf(note.getListing());
    rank = note.getRank();
    copies = note.getCopies();
    bytes = note.getBytes();
    recordBytes = note.getRecordBytes();
    keepsBlobs = note.getKeepsBlobs();
    owedUntilMs = note.getOwedUntilMs();
    sinceMs = note.getSinceMs();
    nextToken = note.getNextToken();
    this.pinnedUntilMs = pinnedUntilMs;
  }

  public void noteSuperseded(PeerId by) {
    superseders = with(superseders, by);
  }

  public void noteExpired(PeerId by) {
    expirers = with(expirers, by);
  }

  private static Set<PeerId> with(Set<PeerId> peers, PeerId more) {
    return peers.size() < KeeperContext.REACH
        ? Stream.concat(peers.stream(), Stream.of(more)).collect(Collectors.toSet())
        : peers;
  }

  public boolean hasEnded() {
    return rank == Chain.ENDED;
  }

  /** Whether this peer has given a receipt for the next committee, or is about to. */
  public boolean isPromised() {
    return accepting || !nextToken.isEmpty();
  }

  /** Roughly what it takes in memory. */
  long heapBytes() {
    return hasEnded() ? ENDED_HEAP_BYTES : RUNNING_HEAP_BYTES + recordBytes;
  }

  Load load() {
    return new Load(hasEnded() ? 0 : 1, 1, bytes);
  }
}
