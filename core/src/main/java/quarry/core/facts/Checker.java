package quarry.core.facts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Cores;
import quarry.core.cores.Library;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Lru;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.Vote;

/** Runs other peers' work again, and votes on what it finds. It never waits for anyone or lends. */
public final class Checker implements Cores.Source {
  private static final int MAX_BATCHES_PER_OWNER = 16;
  private static final int MAX_BATCHES_PER_SLOT = 32;
  private static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final int MAX_ITEMS = 4096;

  /**
   * Checks go before other work, so one owner's get at most one part in so many of the time, after
   * a first burst. In a small grid each owner needs a larger part.
   */
  private static final int PARTS_PER_OWNER = 8;

  private static final long MAX_DEBT_MS = 20_000;

  /** One long step may run a debt up, but no further than this. */
  private static final long DEBT_CAP_MS = 400_000;

  /** An honest batch is at most one long step and a little more, so it is never stopped halfway. */
  private static final long GRACE_MICROS = 3_000_000;

  private record Key(PeerId requester, long inquiry) {}

  private final Env env;
  private final Cores cores;
  private final Library library;
  private final Certifier certifier;
  private final Map<Key, Batch> batches = new LinkedHashMap<>();

  /** When each owner's recent checks will have come down to its part of this peer's time. */
  private final Lru<OwnerId, Long> paidOffMs = new Lru<>(64);

  public Checker(Env env, Cores cores, Library library, Certifier certifier) {
    this.env = env;
    this.cores = cores;
    this.library = library;
    this.certifier = certifier;
  }

  public void receive(Identity from, CheckMessage message) {
    Key key = new Key(from.peer(), message.getInquiry());
    switch (message.getKindCase()) {
      case ASK -> bid(from, key, message.getAsk());
      case REQUEST -> accept(from, key, message.getRequest());
      case WITHDRAW -> {
        Batch batch = batches.get(key);
        if (batch != null) {
          close(batch);
        }
      }
      default -> throw new Malformed("not a message for a checker");
    }
  }

  /** How many accepted checks have not begun. */
  public int waiting() {
    int waiting = 0;
    for (Batch batch : batches.values()) {
      waiting += batch.started < batch.evaluations.size() && !mustWait(batch) ? 1 : 0;
    }
    return waiting;
  }

  /** Gives up the checks of these requesters in jobs of these researchers. */
  public void abandon(BiPredicate<OwnerId, Person> requesters) {
    for (Batch batch : List.copyOf(batches.values())) {
      if (requesters.test(batch.owner, batch.job.researcher())) {
        refuse(batch);
      }
    }
  }

  /** Starts a check for the smallest job that may jump the queue. */
  public boolean startSmall() {
    return start(
        batch -> cores.jumpsQueue(batch.job, batch.attainedMicros()), Batch::attainedMicros);
  }

  @Override
  public boolean startNext(boolean expressOnly) {
    // Whichever would end first had it started on arrival: short ones overtake, and none starves.
    return start(
        batch -> !expressOnly || batch.microsLeft <= Cores.EXPRESS_MICROS,
        batch -> batch.arrivedMs + batch.microsLeft / 1000);
  }

  private boolean start(Predicate<Batch> eligible, ToLongFunction<Batch> order) {
    Batch next = null;
    for (Batch batch : batches.values()) {
      if (batch.canStart()
          && !mustWait(batch)
          && eligible.test(batch)
          && (next == null || order.applyAsLong(batch) < order.applyAsLong(next))) {
        next = batch;
      }
    }
    if (next != null) {
      startItem(next);
    }
    return next != null;
  }

  private boolean isGreedy(OwnerId owner) {
    Long untilMs = paidOffMs.get(owner);
    return untilMs != null && untilMs - env.clock().nowMs() > MAX_DEBT_MS;
  }

  private boolean mustWait(Batch batch) {
    return isGreedy(batch.owner)
        && (batch.started == 0 || batch.usedMicros - batch.longestMicros > GRACE_MICROS);
  }

  /** Says whether the batch may keep its core. */
  private boolean charge(Batch batch, long micros) {
    OwnerId owner = batch.owner;
    batch.usedMicros += micros;
    batch.longestMicros = Math.max(batch.longestMicros, micros);
    long nowMs = env.clock().nowMs();
    int parts = Math.clamp(certifier.gridSize() / 4, 1, PARTS_PER_OWNER);
    long costMs = micros * parts / 1000 / Math.max(1, cores.slots());
    long untilMs = Math.max(nowMs, paidOffMs.getOrDefault(owner, nowMs)) + costMs;
    paidOffMs.put(owner, Math.min(untilMs, nowMs + DEBT_CAP_MS));
    if (isGreedy(owner)) {
      cores.after(Math.min(untilMs - nowMs, DEBT_CAP_MS) - MAX_DEBT_MS + 1, () -> {});
    }
    return !mustWait(batch);
  }

  private void bid(Identity from, Key key, CheckMessage.Ask ask) {
    if (!hasRoomFor(from, 0)) {
      reply(key, CheckMessage.newBuilder().setRefuse(true));
      return;
    }
    boolean express = ask.getMicros() <= Cores.EXPRESS_MICROS && cores.expressIsFree();
    boolean jumps =
        cores.wouldJumpQueue(OwnerId.from(ask.getResearcher()), ask.getAttainedMicros());
    long waitMs = Math.min(waitMs(), express || jumps ? 1 : Integer.MAX_VALUE);
    reply(key, CheckMessage.newBuilder().setWaitMs((int) waitMs));
  }

  private long waitMs() {
    long waitMs = cores.waitMs();
    if (batches.size() >= cores.slots()) {
      for (Batch batch : batches.values()) {
        waitMs += mustWait(batch) ? 0 : batch.microsLeft / 1000 / Math.max(1, cores.slots());
      }
    }
    return waitMs;
  }

  boolean hasRoomFor(Identity from, long bytes) {
    int owned = 0;
    int active = 0;
    long queuedBytes = bytes;
    for (Batch batch : batches.values()) {
      owned += batch.owner.equals(from.owner()) ? 1 : 0;
      active += mustWait(batch) ? 0 : 1;
      queuedBytes += batch.request.getSerializedSize();
    }
    return env.trust().reliesOn(from)
        && owned < MAX_BATCHES_PER_OWNER
        && !isGreedy(from.owner())
        && active < MAX_BATCHES_PER_SLOT * cores.slots()
        && queuedBytes <= MAX_QUEUED_BYTES;
  }

  private void accept(Identity from, Key key, CheckMessage.Request request) {
    if (batches.containsKey(key)) {
      return;
    }
    int count = request.getEntriesCount();
    Malformed.unless(count > 0 && count <= MAX_ITEMS, "a check has no items, or too many");
    Job job = library.admit(request.getSubmission());
    if (job == null
        || !job.reliesOn(from, env.trust())
        || bidIsStale(job, request)
        || !hasRoomFor(from, request.getSerializedSize())) {
      reply(key, CheckMessage.newBuilder().setRefuse(true));
      return;
    }
    Batch batch = new Batch(key, from.owner(), job, request);
    for (CheckMessage.Request.Entry entry : request.getEntriesList()) {
      batch.claims.add(Facts.claimOf(from, job, entry, env.trust().signatures()));
      batch.evaluations.add(
          new Evaluation(
              env,
              cores,
              job,
              batch.attainedMicros(),
              entry.getItem(),
              micros -> charge(batch, micros)));
      batch.microsLeft += Math.min(entry.getItem().getCpuMicros(), Integer.MAX_VALUE);
    }
    batch.arrivedMs = env.clock().nowMs();
    batches.put(key, batch);
    library.open(
        job,
        from.peer(),
        ready -> {
          batch.ready = ready;
          if (!ready && isOpen(batch)) {
            refuse(batch);
          }
        });
  }

  /** Whether other work has come since this peer said how soon it could start. */
  private boolean bidIsStale(Job job, CheckMessage.Request request) {
    return request.hasMaxWaitMs()
        && waitMs() > request.getMaxWaitMs()
        && !cores.jumpsQueue(job, request.getAttainedMicros());
  }

  private void startItem(Batch batch) {
    if (!batch.paused.isEmpty()) {
      batch.paused.removeFirst().resume();
      return;
    }
    int index = batch.started++;
    CheckItem item = batch.request.getEntries(index).getItem();
    Evaluation evaluation = batch.evaluations.get(index);
    if (item.getOneStep() && batch.started < batch.found.length) {
      evaluation.leaveFuelFor(batch.request.getEntries(batch.started).getItem());
    }
    evaluation.start(
        fact -> {
          batch.found[index] = fact;
          batch.microsLeft -= Math.min(item.getCpuMicros(), Integer.MAX_VALUE);
          if (++batch.finished == batch.found.length) {
            vote(batch);
          } else if (item.getOneStep()
              && !mustWait(batch)
              && batch.canStart()
              && cores.free() > 0) {
            // The next item is often the task that this step has begun.
            startItem(batch);
          }
        },
        () -> batch.paused.add(evaluation));
  }

  private void vote(Batch batch) {
    close(batch);
    List<Facts.Claim> claims = new ArrayList<>();
    for (int i = 0; i < batch.found.length; i++) {
      Fact fact = batch.found[i];
      if (fact != null) {
        claims.add(Facts.Claim.of(fact, batch.claims.get(i).basis(), env.self().peer()));
      }
    }
    ArrayDeque<Vote> votes =
        new ArrayDeque<>(claims.isEmpty() ? List.of() : Facts.sign(claims, env.signer()));
    CheckMessage.Verdict.Builder verdict = CheckMessage.Verdict.newBuilder();
    for (int i = 0; i < batch.found.length; i++) {
      long micros = batch.evaluations.get(i).cpuMicros();
      env.monitor().count("checks_cpu_micros", micros);
      var entry = CheckMessage.Verdict.Entry.newBuilder().setCpuMicros(micros);
      Fact fact = batch.found[i];
      if (fact != null) {
        entry.setVote(votes.removeFirst());
        Facts.Claim theirs = batch.claims.get(i);
        if (!theirs.mask().equals(Facts.mask(Facts.answer(fact), batch.key.requester()))) {
          entry.setDissent(fact);
          dispute(batch, i, fact);
        }
      }
      verdict.addEntries(entry);
    }
    reply(batch.key, CheckMessage.newBuilder().setVerdict(verdict));
  }

  /** A lying host would never call a panel against itself, so its checker does, once a batch. */
  private void dispute(Batch batch, int index, Fact found) {
    if (!batch.request.getDispute() && !batch.disputed) {
      batch.disputed = true;
      CheckMessage.Request.Entry entry = batch.request.getEntries(index);
      Hash mask = batch.claims.get(index).mask();
      certifier.dispute(batch.job, entry.getItem(), found, mask, entry.getVote());
    }
  }

  private boolean isOpen(Batch batch) {
    return batch.equals(batches.get(batch.key));
  }

  private void refuse(Batch batch) {
    close(batch);
    reply(batch.key, CheckMessage.newBuilder().setRefuse(true));
  }

  private void close(Batch batch) {
    batches.remove(batch.key);
    batch.evaluations.forEach(Evaluation::cancel);
    library.close(batch.job);
  }

  private void reply(Key key, CheckMessage.Builder message) {
    Certifier.send(env, key.requester(), message.setInquiry(key.inquiry()));
  }

  /** One request. */
  private static final class Batch {
    final Key key;
    final OwnerId owner;
    final Job job;
    final CheckMessage.Request request;
    final List<Facts.Claim> claims = new ArrayList<>();
    final List<Evaluation> evaluations = new ArrayList<>();
    final ArrayDeque<Evaluation> paused = new ArrayDeque<>(0);
    final @Nullable Fact[] found;
    long arrivedMs;
    long usedMicros;
    long longestMicros;
    long microsLeft;
    int started;
    int finished;
    boolean ready;
    boolean disputed;

    Batch(Key key, OwnerId owner, Job job, CheckMessage.Request request) {
      this.key = key;
      this.owner = owner;
      this.job = job;
      this.request = request;
      found = new Fact[request.getEntriesCount()];
    }

    long attainedMicros() {
      return request.getAttainedMicros();
    }

    boolean canStart() {
      return ready && (started < evaluations.size() || !paused.isEmpty());
    }
  }
}
