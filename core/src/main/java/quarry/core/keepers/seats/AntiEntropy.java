package quarry.core.keepers.seats;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.storage.Admission;
import quarry.core.keepers.storage.Entry;
import quarry.core.keepers.storage.JobListIndex;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.RecordStore;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.KeepersMessage.Holding;
import quarry.wire.KeepersMessage.Inventory;
import quarry.wire.KeepersMessage.Item;

/** Two peers compare the ranks of their records, and the one that is behind pulls a copy. */
public final class AntiEntropy {
  private static final int MAX_ITEMS = 1_024;

  private static final int MAX_RESTARTED = 1_024;
  private static final long PULL_MS = 900;
  private static final long MAX_PULL_MS = 60_000;

  /** No more than this is asked for in one message, so that a newcomer is filled by degrees. */
  private static final long MAX_PULLED_KIBIBYTES = 4 << 10;

  /** Clocks differ, so a claim that a job ended later counts only if it is this much later. */
  private static final long WORTH_WRITING_MS = 3_600_000;

  private record Pull(PeerId from, int heldRank, long untilMs) {}

  private final KeeperContext keeperContext;
  private final RecordStore recordStore;
  private final JobListIndex jobListIndex;
  private final Admission admission;
  private final SeatManager seatManager;
  private final BiConsumer<PeerId, Hash> listed;
  private final Consumer<Hash> declined;

  private final Lru<Hash, Pull> pulls = new Lru<>(4 * MAX_ITEMS);
  private final PullQueue queue;
  private final Set<PeerId> restarted = new HashSet<>();

  /**
   * Tells {@code listed} of each peer that says it has a job in its owner's list, and {@code
   * declined} of each job that a peer turns out not to hold whole.
   */
  public AntiEntropy(
      KeeperContext keeperContext,
      RecordStore recordStore,
      JobListIndex jobListIndex,
      Admission admission,
      SeatManager seatManager,
      BiConsumer<PeerId, Hash> listed,
      Consumer<Hash> declined) {
    this.declined = declined;
    this.admission = admission;
    this.keeperContext = keeperContext;
    this.recordStore = recordStore;
    this.jobListIndex = jobListIndex;
    this.seatManager = seatManager;
    this.listed = listed;
    queue =
        new PullQueue(
            keeperContext.env().clock(), this::request, (to, items) -> send(to, items, true));
  }

  Item recordItem(Entry entry) {
    return Item.newBuilder()
        .setHolding(admission.isLeaving() ? Holding.NONE : seatManager.vouchedFor(entry))
        .setJobId(entry.id.bytes())
        .setRank(entry.rank)
        .setKibibytes(entry.recordBytes >> 10)
        .setEndedMs(entry.hasEnded() ? entry.sinceMs : 0)
        .setKeepsFiles(entry.hasEnded() && entry.keepsBlobs)
        .setWantsOutcome(seatManager.strandedOutcomes.wants(entry))
        .build();
  }

  static Item listingItem(Entry entry) {
    return Item.newBuilder()
        .setJobId(entry.id.bytes())
        .setOwnerKey(entry.owner.bytes())
        .setRank(listingRank(entry))
        .build();
  }

  /** An empty inventory says that its sender has restarted. */
  public void greet(PeerId to) {
    send(to, List.of(), false);
  }

  /** The peers that have greeted this one since the last call. */
  Set<PeerId> takeRestarted() {
    Set<PeerId> taken = new HashSet<>(restarted);
    restarted.clear();
    return taken;
  }

  void offer(PeerId to, List<Item> items) {
    for (int at = 0; at < items.size(); at += MAX_ITEMS) {
      send(to, items.subList(at, Math.min(items.size(), at + MAX_ITEMS)), false);
    }
  }

  /** A committee's message showed that the sender holds the job at this rank. */
  public void compare(PeerId peer, Hash id, int theirRank) {
    Item theirs =
        Item.newBuilder()
            .setJobId(id.bytes())
            .setRank(theirRank)
            .setHolding(Holding.SAVING)
            .build();
    Item answer = answerRecord(peer, theirs, true, false);
    if (answer != null) {
      send(peer, List.of(answer), answer.getWanted());
    }
    queue.goOn(peer);
  }

  public void receive(PeerId from, Inventory inventory) {
    Malformed.unless(inventory.getItemsCount() <= MAX_ITEMS, "an inventory is too long");
    if (inventory.getItemsCount() == 0
        && !recordStore.entries().isEmpty()
        && restarted.size() < MAX_RESTARTED) {
      restarted.add(from);
    }
    boolean isFresh = !admission.isLeavingForGood() || inventory.getEcho() == admission.challenge();
    List<Item> answers = new ArrayList<>();
    Set<Hash> copied = new HashSet<>();
    long pulledKibibytes = 0;
    long sentKibibytes = 0;
    for (Item item : inventory.getItemsList()) {
      Entry entry = recordStore.find(Hash.from(item.getJobId()));
      boolean isListing = !item.getOwnerKey().isEmpty();
      Item answer = null;
      if (item.getWanted()) {
        if (entry != null && isListing) {
          keeperContext.send(
              from, KeepersMessage.newBuilder().setListing(recordStore.listing(entry)));
        } else if (entry != null && sentKibibytes <= MAX_PULLED_KIBIBYTES && copied.add(entry.id)) {
          sentKibibytes += entry.recordBytes >> 10;
          copy(from, entry);
        }
      } else if (item.getSuperseded()) {
        if (entry != null && entry.rank == item.getRank() && admission.isLeaving()) {
          entry.noteSuperseded(from);
        }
      } else if (!isListing) {
        answer = answerRecord(from, item, pulledKibibytes <= MAX_PULLED_KIBIBYTES, isFresh);
      } else if (!inventory.getIsReply()) {
        answer = answerListing(from, item);
      } else {
        listed.accept(from, Hash.from(item.getJobId()));
        if (entry != null && item.getRank() >= listingRank(entry)) {
          entry.listers.note(from, Holding.WHOLE, keeperContext.members());
        }
      }
      if (answer != null && (answer.getWanted() || !inventory.getIsReply())) {
        pulledKibibytes += answer.getWanted() ? Integer.toUnsignedLong(item.getKibibytes()) : 0;
        answers.add(answer);
      }
    }
    if (!answers.isEmpty()) {
      send(from, answers, true, inventory.getChallenge());
    }
    queue.goOn(from);
  }

  public void receive(PeerId from, KeepersMessage.Copy copy) {
    JobRecord record = copy.getRecord();
    seatManager.learn(record, from, copy.getEndedMs());
    Hash id = Job.idOf(record.getSubmission().getBody());
    if (recordStore.find(id) == null) {
      send(from, List.of(refusal(id, Chain.rank(record))), true);
    }
    queue.arrived(from, id.bytes(), false);
  }

  public void receive(PeerId from, JobListing listing) {
    jobListIndex.put(
        listing,
        () -> {
          Item stored =
              Item.newBuilder()
                  .setJobId(listing.getCard().getBody().getJobId())
                  .setOwnerKey(JobListIndex.ownerOf(listing).bytes())
                  .setRank(JobListIndex.rankOf(listing))
                  .build();
          send(from, List.of(stored), true);
        });
    queue.arrived(from, listing.getCard().getBody().getJobId(), true);
  }

  private @Nullable Item answerRecord(PeerId from, Item theirs, boolean mayPull, boolean isFresh) {
    Hash id = Hash.from(theirs.getJobId());
    Entry entry = recordStore.find(id);
    if (entry == null && hasExpired(theirs)) {
      return expiry(id);
    }
    if (entry != null && entry.hasEnded() && theirs.getExpired()) {
      long leftMs = recordStore.leftMs(entry);
      if (leftMs < 0 && redates(entry)) {
        return null;
      } else if (leftMs < 0) {
        entry.noteExpired(from);
      } else if (leftMs
          < Math.min(2 * WORTH_WRITING_MS, keeperContext.charter().getRetentionMs() / 10)) {
        // The holders' dates of an end differ a little, which is not worth a new copy.
        return null;
      }
    }
    if (theirs.getHolding() == Holding.NONE && recordStore.isSuperseded(id, theirs.getRank())) {
      return refusal(id, theirs.getRank()).toBuilder().setSuperseded(true).build();
    }
    if (theirs.getRank() > recordStore.rank(id)) {
      if (entry == null && (!recordStore.isWritable() || admission.isLeaving())) {
        return theirs.getHolding() == Holding.SAVING ? null : refusal(id, theirs.getRank());
      } else if (entry == null && theirs.getRank() == Chain.ENDED) {
        queue.add(from, theirs);
        return null;
      }
      return mayPull && !seatManager.hasDropped(id, theirs.getRank()) ? pull(from, theirs) : null;
    }
    if (entry == null) {
      return null;
    }
    Item ours = recordItem(entry);
    if (theirs.getRank() < entry.rank) {
      return ours;
    }
    if ((isFresh || theirs.getHolding() == Holding.NONE)
        && entry.holders.note(from, theirs.getHolding(), keeperContext.members())
        && theirs.getHolding() != Holding.WHOLE) {
      declined.accept(id);
    }
    extendLife(entry, theirs.getEndedMs());
    if (theirs.getWantsOutcome()) {
      seatManager.strandedOutcomes.send(from, entry);
    }
    if (theirs.getKeepsFiles() && entry.hasEnded() && !entry.keepsBlobs) {
      passOnDrop(from, entry);
    }
    return ours.getHolding() == Holding.SAVING ? null : ours;
  }

  /** The peer was away when the owner said that the job's files may go. */
  private void passOnDrop(PeerId to, Entry entry) {
    JobRecord record = recordStore.record(entry);
    if (record.hasFilesDropped()) {
      KeepersMessage.Builder message = KeepersMessage.newBuilder();
      message.getDropFilesBuilder().setJobId(entry.id.bytes()).setWord(record.getFilesDropped());
      keeperContext.send(to, message);
    }
  }

  /**
   * Holders that have seen little of a result's retention pass go on keeping it, so newcomers must
   * be able to take their places. Its date moves on by the time that was skipped.
   */
  private boolean redates(Entry entry) {
    long seenMs = Math.max(0, recordStore.ages.since(entry.sinceMs));
    long endedMs = recordStore.ages.dateMs() - seenMs;
    long retentionMs = keeperContext.charter().getRetentionMs();
    if (!entry.durable
        || seenMs >= retentionMs
        || endedMs - entry.sinceMs < retentionMs / 2
        || entry.holders.saying(Holding.WHOLE::equals).size() < keeperContext.survivors()) {
      return false;
    }
    recordStore.redate(entry, endedMs);
    declined.accept(entry.id);
    return true;
  }

  private static Item refusal(Hash id, int rank) {
    return Item.newBuilder().setJobId(id.bytes()).setRank(rank).setHolding(Holding.NONE).build();
  }

  static Item expiry(Hash id) {
    return refusal(id, Chain.ENDED).toBuilder().setExpired(true).build();
  }

  /** Each new copy is kept for a while, so newcomers could hand such a record round for ever. */
  private boolean hasExpired(Item item) {
    return item.getRank() == Chain.ENDED
        && item.getEndedMs() < keeperContext.wallMs() - keeperContext.charter().getRetentionMs();
  }

  /** Many offer the same record at once. One is asked, and another if that one does not send it. */
  private @Nullable Item pull(PeerId from, Item theirs) {
    Hash id = Hash.from(theirs.getJobId());
    Pull last = pulls.get(id);
    long nowMs = keeperContext.nowMs();
    if (last != null
        && last.heldRank() == recordStore.rank(id)
        && nowMs < last.untilMs() + (last.from().equals(from) ? 5 * PULL_MS : 0)) {
      return null;
    }
    long untilMs = nowMs + patienceMs(Integer.toUnsignedLong(theirs.getKibibytes()));
    pulls.put(id, new Pull(from, recordStore.rank(id), untilMs));
    return Item.newBuilder().setJobId(theirs.getJobId()).setWanted(true).build();
  }

  static long patienceMs(long kibibytes) {
    return PULL_MS + Math.min(MAX_PULL_MS, kibibytes);
  }

  /** For an item whose turn in the queue has come. */
  private @Nullable Item request(PeerId from, Item offered) {
    if (!offered.getOwnerKey().isEmpty()) {
      return Optional.of(compareListing(offered)).filter(Item::getWanted).orElse(null);
    }
    Hash id = Hash.from(offered.getJobId());
    return recordStore.rank(id) < Chain.ENDED && !seatManager.hasDropped(id, Chain.ENDED)
        ? pull(from, offered)
        : null;
  }

  private @Nullable Item answerListing(PeerId from, Item theirs) {
    Item answer = compareListing(theirs);
    if (answer.getWanted() && theirs.getRank() == Chain.ENDED) {
      queue.add(from, theirs);
      return null;
    }
    return answer;
  }

  private Item compareListing(Item theirs) {
    int rank = jobListIndex.rank(OwnerId.from(theirs.getOwnerKey()), Hash.from(theirs.getJobId()));
    return theirs.toBuilder().setRank(rank).setWanted(rank < theirs.getRank()).build();
  }

  /** The latest claim of when the job ended wins, so that a liar cannot cut its retention short. */
  private void extendLife(Entry entry, long claimedMs) {
    long endedMs = Math.min(claimedMs, keeperContext.wallMs());
    if (entry.hasEnded() && entry.durable && endedMs > entry.sinceMs + WORTH_WRITING_MS) {
      entry.sinceMs = endedMs;
      recordStore.writeNote(entry, _ -> {});
    }
  }

  private void copy(PeerId to, Entry entry) {
    keeperContext.env().monitor().count("keepers_copies_sent", 1);
    keeperContext.send(
        to,
        KeepersMessage.newBuilder()
            .setCopy(
                KeepersMessage.Copy.newBuilder()
                    .setRecord(recordStore.record(entry))
                    .setEndedMs(entry.sinceMs)));
  }

  private void send(PeerId to, List<Item> items, boolean isReply) {
    send(to, items, isReply, 0);
  }

  private void send(PeerId to, List<Item> items, boolean isReply, long echo) {
    Inventory.Builder inventory = Inventory.newBuilder().setIsReply(isReply).addAllItems(items);
    inventory.setChallenge(admission.challenge()).setEcho(echo);
    keeperContext.send(to, KeepersMessage.newBuilder().setInventory(inventory));
  }

  private static int listingRank(Entry entry) {
    return entry.hasEnded() ? Chain.ENDED : 1;
  }
}
