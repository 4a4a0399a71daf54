package quarry.core.payloads;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.core.members.Members;
import quarry.core.payloads.Entry.Purpose;
import quarry.core.transfer.Fetch;
import quarry.core.transfer.Transfers;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.wire.Message;
import quarry.wire.Part;
import quarry.wire.Payload;
import quarry.wire.Stock;
import quarry.wire.TransferMessage;

/** Holds payloads, fetches them from those said to have them, and serves them. */
public final class PayloadStore implements Payloads {
  /** How many holders of one payload a stock names. */
  private static final int STOCK_HOLDERS = 3;

  /** A call for so few files is for a step that waits, and goes ahead of a copy of thousands. */
  private static final int MAX_HURRIED = 16;

  private final Env env;
  private final Members members;
  private final Cache cache;
  private final CachedParts parts;
  private final Transfers transfers;
  private final Needs needs;
  private final List<Pins> pins = new ArrayList<>();
  private Predicate<Hash> isSpare = _ -> false;

  public PayloadStore(Env env, Members members) {
    this.env = env;
    this.members = members;
    cache = new Cache(env, this::stopFetching, lost -> pins.forEach(table -> table.lost(lost)));
    needs = new Needs(env, members, cache);
    parts = new CachedParts(cache, env.payloadDisk(), new WriteWatch(env.clock()));
    transfers =
        new Transfers(
            env, members, parts, message -> Message.newBuilder().setPayloads(message).build());
  }

  /** These jobs' bytes are spare copies, which together take at most half of a full link. */
  public void countAsSpare(Predicate<Hash> jobs) {
    isSpare = jobs;
  }

  /** Takes up what an earlier process left on the disk. */
  public void start() {
    cache.start();
    pins.forEach(Pins::start);
  }

  /** Pins for files, which that table records. Call it before {@link #start}. */
  public Pins pins(String table) {
    pins.add(new Pins(env, table, this::holdFiles, this::isHere));
    return pins.getLast();
  }

  /** The same for values. */
  public Pins valuePins(String table) {
    pins.addFirst(
        new Pins(env, table, (job, value) -> new Claim(job, value, Purpose.RESULT), this::isHere));
    return pins.getFirst();
  }

  /** Those for values come first. */
  public List<Pins> allPins() {
    return List.copyOf(pins);
  }

  /** Deletes the files that nothing holds. */
  public void evictSpareFiles() {
    cache.evictSpareFiles();
  }

  /** What files and results may take together, of the owner's limit and of the drive. */
  public long limitBytes() {
    return cache.limitBytes();
  }

  /** Of the files that are held as results too. */
  public long resultFileBytes() {
    return cache.resultFileBytes();
  }

  /** Of the other files that are held, and are here or on their way. */
  public long heldFileBytes() {
    return cache.claimedFileBytes();
  }

  public void receive(Identity from, TransferMessage message) {
    if (!message.hasNeed()) {
      transfers.receive(from, message);
    } else if (env.trust().reliesOn(from) && !isSelf(from.peer())) {
      needs.hear(from, message.getNeed());
    }
  }

  public void unreachable(PeerId peer) {
    transfers.unreachable(peer);
  }

  @Override
  public long missingBytes(List<Payload> payloads) {
    return payloads.stream()
        .distinct()
        .filter(payload -> !isHere(payload))
        .mapToLong(payload -> Math.clamp(payload.getSize(), 1, PayloadHash.MAX_BYTES))
        .sum();
  }

  @Override
  public long bytesAt(PeerId peer, List<Payload> payloads) {
    long bytes = 0;
    for (Payload payload : payloads) {
      Entry entry = cache.find(payload);
      if (entry != null && (isSelf(peer) ? entry.here : entry.holders.contains(peer))) {
        bytes += payload.getSize();
      }
    }
    return bytes;
  }

  @Override
  public Hold fetch(Job job, List<Payload> payloads, Consumer<Fetched> done) {
    return fetch(job.id(), payloads, List.of(), done);
  }

  @Override
  public Hold fetchTold(
      Hash job, List<Payload> payloads, PeerId teller, List<Stock> stock, Consumer<Fetched> done) {
    heard(job, payloads, teller, stock);
    return fetch(job, payloads, List.of(), done);
  }

  /** For a caller that knows who should have them, the likeliest first. */
  public Hold fetch(
      Hash job, List<Payload> payloads, List<PeerId> sources, Consumer<Fetched> done) {
    return fetch(new Claim(job, payloads, Purpose.WORK), payloads, sources, done);
  }

  /** The same for the value of a job that has ended, which files do not keep out. */
  public Hold fetchResult(
      Hash job, List<Payload> value, List<PeerId> sources, Consumer<Fetched> done) {
    return fetch(new Claim(job, value, Purpose.RESULT), value, sources, done);
  }

  @Override
  public Hold fetchFiles(
      Hash job, List<Payload> files, List<PeerId> sources, Consumer<Fetched> done) {
    return fetchFiles(job, job, files, sources, done);
  }

  /** The same, in a crowd with only those who give it this name, in place of the job's. */
  public Hold fetchFiles(
      Hash job, Hash crowd, List<Payload> files, List<PeerId> sources, Consumer<Fetched> done) {
    Claim claim = new Claim(job, files, Purpose.FILE);
    claim.crowd = crowd;
    return fetch(claim, files, sources, done);
  }

  private Hold fetch(
      Claim claim, List<Payload> payloads, List<PeerId> sources, Consumer<Fetched> done) {
    claim.fetch(payloads, sources, done);
    return claim;
  }

  /** Whether its requests for files in that crowd have lately brought nothing. */
  public boolean areFilesStuck(Hash crowd) {
    return transfers.areFilesStuck(crowd);
  }

  /** Gives the fetches of these that are under way more sources. */
  public void addSources(List<Payload> payloads, List<PeerId> sources) {
    for (Payload payload : payloads) {
      Entry entry = cache.find(payload);
      if (entry != null && entry.arrival != null) {
        requireNonNull(entry.arrival.fetch).addSources(sources);
      }
    }
  }

  /** Whether the disk can give this part now. */
  public boolean has(Part part) {
    return parts.has(part);
  }

  @Override
  public Hold hold(Job job, List<Payload> payloads) {
    return hold(job.id(), payloads);
  }

  public Hold hold(Hash job, List<Payload> payloads) {
    return new Claim(job, payloads, Purpose.WORK);
  }

  @Override
  public Hold holdFiles(Hash job, List<Payload> files) {
    return new Claim(job, files, Purpose.FILE);
  }

  @Override
  public void put(Hash job, Payload file, ByteString bytes, Consumer<Written> done) {
    Claim claim = new Claim(job, List.of(file), Purpose.FILE);
    Consumer<Written> end =
        written -> {
          done.accept(written);
          claim.release();
        };
    if (claim.entries.isEmpty() || Parts.count(file) > 1) {
      env.clock().after(0, () -> end.accept(Written.FALSE));
    } else if (isHere(file) || cache.hasRoomFor(claim.entries.getFirst())) {
      env.payloadDisk().put(file, bytes, end);
    } else {
      env.clock().after(0, () -> end.accept(Written.FULL));
    }
  }

  @Override
  public void read(Payload payload, Consumer<@Nullable ByteString> done) {
    if (isHere(payload) && Parts.count(payload) == 1) {
      parts.read(Parts.of(payload, 0), done);
    } else {
      env.clock().after(0, () -> done.accept(null));
    }
  }

  @Override
  public boolean lackedRoomFor(List<Payload> payloads) {
    return payloads.stream()
        .map(cache::find)
        .anyMatch(entry -> entry != null && !entry.here && entry.lackedRoom);
  }

  @Override
  public boolean isOverfullWith(Job job) {
    return env.clock().nowMs() < cache.interestOf(job.id()).overfullUntilMs;
  }

  @Override
  public void need(Job job, Collection<Payload> payloads) {
    needs.own(job.id(), payloads);
  }

  @Override
  public void tellNeeds(Job job) {
    needs.tell(job.id());
  }

  @Override
  public void heard(Job job, List<Payload> payloads, PeerId teller, List<Stock> stock) {
    heard(job.id(), payloads, teller, stock);
  }

  private void heard(Hash job, List<Payload> payloads, PeerId teller, List<Stock> stock) {
    if (payloads.isEmpty()) {
      return;
    }
    Map<Long, List<PeerId>> named = new HashMap<>();
    for (Stock one : stock) {
      if (one.getPeer().size() == Hash.BYTES) {
        PeerId holder = PeerId.from(one.getPeer());
        for (long prefix : one.getPayloadsList()) {
          List<PeerId> holders = named.computeIfAbsent(prefix, _ -> new ArrayList<>(2));
          if (holders.size() < STOCK_HOLDERS) {
            holders.add(holder);
          }
        }
      }
    }
    forEachNamed(
        job,
        payloads,
        entry -> {
          entry.teller = isSelf(teller) ? entry.teller : teller;
          for (PeerId holder : named.getOrDefault(prefixOf(entry.payload), List.of())) {
            if (!isSelf(holder) && holder.equals(teller)) {
              entry.heldBy(holder);
            } else if (!isSelf(holder)) {
              entry.saidToBeHeldBy(holder);
            }
          }
          offerSources(entry);
        });
  }

  @Override
  public void heldBy(Job job, List<Payload> payloads, PeerId holder) {
    if (!payloads.isEmpty() && !isSelf(holder)) {
      forEachNamed(
          job.id(),
          payloads,
          entry -> {
            entry.heldBy(holder);
            offerSources(entry);
          });
    }
  }

  @Override
  public List<Stock> stock(List<Payload> payloads) {
    Map<PeerId, Stock.Builder> stock = new LinkedHashMap<>();
    for (Payload payload : payloads.stream().distinct().toList()) {
      Entry entry = cache.find(payload);
      if (entry != null) {
        List<PeerId> holders = new ArrayList<>(entry.holders);
        holders.sort(Comparator.comparing(holder -> !members.isAlive(holder)));
        if (entry.here) {
          holders.addFirst(env.self().peer());
        }
        for (PeerId holder : holders.subList(0, Math.min(STOCK_HOLDERS, holders.size()))) {
          stock
              .computeIfAbsent(holder, _ -> Stock.newBuilder().setPeer(holder.bytes()))
              .addPayloads(prefixOf(payload));
        }
      }
    }
    return stock.values().stream().map(Stock.Builder::build).toList();
  }

  private void forEachNamed(Hash job, List<Payload> payloads, Consumer<Entry> action) {
    Interest interest = cache.interestOf(job);
    payloads.stream()
        .filter(PayloadHash::isSound)
        .distinct()
        .forEach(payload -> action.accept(cache.named(payload, interest)));
  }

  private boolean isSelf(PeerId peer) {
    return peer.equals(env.self().peer());
  }

  public boolean isHere(Payload payload) {
    Entry entry = cache.find(payload);
    return entry != null && entry.here;
  }

  private static long prefixOf(Payload payload) {
    return Hash.from(payload.getHash()).a();
  }

  private void offerSources(Entry entry) {
    if (entry.arrival != null && entry.arrival.fetch != null) {
      entry.arrival.fetch.addSources(entry.sources());
    }
  }

  private void await(Claim waiter, Entry entry, List<PeerId> sources) {
    if (entry.arrival == null && !cache.hasRoomFor(entry)) {
      env.monitor().count("payloads_without_room", 1);
      entry.lackedRoom = true;
      waiter.run();
      return;
    }
    Entry.Arrival arrival = entry.arrival != null ? entry.arrival : begin(waiter, entry);
    arrival.waiters.add(waiter);
    requireNonNull(arrival.fetch)
        .addSources(Stream.concat(sources.stream(), entry.sources().stream()).toList());
  }

  private Entry.Arrival begin(Claim claim, Entry entry) {
    Entry.Arrival arrival = new Entry.Arrival();
    cache.change(entry, () -> entry.arrival = arrival);
    Consumer<Fetch.End> done =
        end -> {
          entry.lackedRoom = end == Fetch.End.FULL;
          settle(entry, arrival, end == Fetch.End.STORED);
        };
    List<Part> all = Parts.of(entry.payload);
    arrival.fetch =
        entry.isFile()
            ? transfers.fetchFile(claim.crowd, all, isSpare.test(claim.job), done)
            : transfers.fetchValue(entry.payload, all, isSpare.test(claim.job), done);
    return arrival;
  }

  /** Nobody waits for it any more, or it has come some other way. */
  private void stopFetching(Entry entry) {
    Entry.Arrival arrival = entry.arrival;
    if (arrival != null) {
      requireNonNull(arrival.fetch).cancel();
      settle(entry, arrival, false);
    }
  }

  private void settle(Entry entry, Entry.Arrival arrival, boolean stored) {
    cache.change(entry, () -> entry.arrival = null);
    if (stored) {
      cache.arrived(entry);
    } else if (!entry.here) {
      cache.discard(entry);
    }
    arrival.waiters.forEach(Runnable::run);
  }

  /** One caller's hold, and its fetch if it asked for one. */
  private final class Claim implements Hold, Runnable {
    private final List<Entry> entries = new ArrayList<>();
    private final Hash job;
    private final Purpose purpose;
    private final @Nullable Interest interest;
    private Hash crowd;
    private Runnable report = () -> {};
    private int awaited;
    private boolean released;

    Claim(Hash job, List<Payload> payloads, Purpose purpose) {
      this.job = job;
      crowd = job;
      this.purpose = purpose;
      interest = payloads.isEmpty() ? null : cache.interestOf(job);
      if (interest != null) {
        interest.holds++;
        forEachNamed(
            job,
            payloads,
            entry -> {
              cache.change(entry, () -> entry.hold(purpose, 1));
              entries.add(entry);
            });
      }
    }

    void fetch(List<Payload> payloads, List<PeerId> sources, Consumer<Fetched> done) {
      List<Entry> wanted = entries.stream().filter(entry -> !entry.here).toList();
      report =
          () -> {
            List<Payload> missing =
                payloads.stream().distinct().filter(payload -> !isHere(payload)).toList();
            if (!missing.isEmpty()) {
              env.monitor().count("payloads_missing", missing.size());
            }
            long bytes =
                wanted.stream().mapToLong(entry -> entry.here ? entry.payload.getSize() : 0).sum();
            done.accept(new Fetched(missing, bytes));
          };
      awaited = wanted.size() + 1;
      // Others are told who holds a value. A job's files are all in the same few places.
      entries.stream()
          .filter(entry -> !entry.isFile())
          .forEach(entry -> sources.reversed().forEach(entry::heldBy));
      wanted.forEach(entry -> await(this, entry, sources));
      for (Entry entry : wanted.size() <= MAX_HURRIED ? wanted.reversed() : List.<Entry>of()) {
        if (entry.arrival != null) {
          requireNonNull(entry.arrival.fetch).hurry();
        }
      }
      run();
    }

    /** One of its payloads has come, or will not. */
    @Override
    public void run() {
      if (--awaited == 0) {
        env.clock().after(0, () -> report.run());
      }
    }

    @Override
    public void release() {
      report = () -> {};
      if (released || interest == null) {
        return;
      }
      released = true;
      interest.holds--;
      interest.heardMs = env.clock().nowMs();
      for (Entry entry : entries) {
        Entry.Arrival arrival = entry.arrival;
        if (arrival != null && arrival.waiters.remove(this) && arrival.waiters.isEmpty()) {
          stopFetching(entry);
        }
        cache.change(entry, () -> entry.hold(purpose, -1));
      }
      cache.trim();
    }
  }
}
