package quarry.core.homes;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import quarry.core.cache.Lru;
import quarry.core.facts.Certified;
import quarry.core.facts.Cost;
import quarry.core.facts.Provenance;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.JobPace;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Members;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.model.Weight;
import quarry.wire.Fact;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.Outcome;
import quarry.wire.StoredLedger;

/**
 * This peer as a home. It keeps each writer's ledger of a task apart, so nobody can change or void
 * another's, and only the task's certified outcome clears them.
 */
public final class Home {
  static final int MAX_LEDGER_BYTES = 2 << 20;
  private static final long MAX_LEDGER_WEIGHT = 16L * MAX_LEDGER_BYTES;
  private static final int MAX_ANSWER_WEIGHT = 32 << 20;
  private static final int MAX_READERS = 256;

  /** Of ledgers that one member's messages make this peer read, in a second. */
  private static final long MAX_BYTES_PER_OWNER = 32 << 20;

  private record Reader(PeerId peer, long sinceMs) {}

  private final Env env;
  private final Provenance provenance;
  private final Payloads payloads;
  private final LedgerStore ledgerStore;
  private final LedgerMover mover;
  private final CheckpointFetcher checkpointFetcher;
  private final ByteQuota byteQuota;

  /** Others' junk may spend it, and must not stop the deposit that then follows. */
  private final ByteQuota searchQuota;

  private final Lru<Hash, Reader> readers = new Lru<>(MAX_READERS);

  public Home(Env env, Members members, Provenance provenance, Payloads payloads) {
    this.env = env;
    this.provenance = provenance;
    this.payloads = payloads;
    ledgerStore = new LedgerStore(env);
    mover = new LedgerMover(env, members, ledgerStore);
    checkpointFetcher = new CheckpointFetcher(env, payloads);
    byteQuota = new ByteQuota(env.clock(), MAX_BYTES_PER_OWNER, Timings.TICK_MS);
    searchQuota = new ByteQuota(env.clock(), MAX_BYTES_PER_OWNER / 4, Timings.TICK_MS);
  }

  public void start() {
    ledgerStore.load();
    mover.keepGoing();
  }

  /** Calls back once what is here would survive a restart, or cannot be made to. */
  public void flush(Runnable done) {
    ledgerStore.flush(done);
  }

  public void deposit(Identity from, HomeMessage.Deposit deposit) {
    if (byteQuota.isSpent(from.owner())) {
      return;
    }
    LedgerStore.Key key = new LedgerStore.Key(Hash.from(deposit.getTaskId()), from.peer());
    Ledger changes =
        withNamedFacts(from, deposit).toBuilder()
            .setWriter(from.peer().bytes())
            .clearState()
            .build();
    StoredLedger old = ledgerStore.get(key);
    Ledger ledger =
        old == null ? changes : merged(old.getLedger(), changes, deposit.getDroppedList());
    long weight = Weight.of(ledger);
    byteQuota.charge(from.owner(), weight);
    if (ledger.getSerializedSize() > MAX_LEDGER_BYTES
        || changes.getSerializedSize() > MAX_LEDGER_BYTES
        || weight > MAX_LEDGER_WEIGHT) {
      return;
    }
    // A backup's ledger may cross the outcome, and nobody would clear it again.
    LedgerStore.Key ending = new LedgerStore.Key(key.taskId(), PeerId.from(deposit.getJobId()));
    long keepMs =
        old == null && ledgerStore.keysOf(key.taskId()).contains(ending)
            ? Timings.ENDING_MS
            : ledgerStore.retentionMs();
    store(
        key,
        row(from, Hash.from(deposit.getJobId()), ledger).setOfRoot(deposit.getOfRoot()),
        keepMs);
    Reader reader = readers.get(key.taskId());
    boolean isFactsAlone =
        changes.getAgeMs() == 0
            && changes.getEntriesList().stream().noneMatch(Ledger.Entry::hasHolder);
    long lateMs = changes.getAgeMs() == 0 ? Timings.LATE_NOTES_MS : Timings.LATE_NEWS_MS;
    if (reader != null
        && (isFactsAlone || !reader.peer().equals(from.peer()))
        && env.clock().nowMs() - reader.sinceMs()
            < (isFactsAlone ? Timings.LATE_FACTS_MS : lateMs)) {
      answer(reader.peer(), found(key.taskId(), List.of(changes)));
    }
  }

  /** Asks the writer for those that are in no ledger of the task. */
  private Ledger withNamedFacts(Identity from, HomeMessage.Deposit deposit) {
    NamedFacts named = new NamedFacts(deposit.getChanges());
    if (named.areAllFound()) {
      return deposit.getChanges();
    }
    for (LedgerStore.Key key : ledgerStore.keysOf(Hash.from(deposit.getTaskId())).reversed()) {
      StoredLedger stored =
          named.areAllFound() || searchQuota.isSpent(from.owner()) ? null : ledgerStore.get(key);
      if (stored != null) {
        searchQuota.charge(from.owner(), Weight.of(stored));
        named.lookIn(stored.getLedger());
      }
    }
    if (!named.areAllFound()) {
      var lacking =
          HomeMessage.Lacking.newBuilder()
              .setTaskId(deposit.getTaskId())
              .setJobId(deposit.getJobId())
              .addAllTasks(named.missing());
      WorkMessages.send(env, from.peer(), HomeMessage.newBuilder().setLacking(lacking));
    }
    return named.resolved();
  }

  /**
   * Its content names its writer, so the copies of several old homes are kept once, and none passes
   * for a holder's own. It keeps its date, or moves would outlast the retention.
   */
  public void takeMoved(Identity from, HomeMessage.Moved moved) {
    if (byteQuota.isSpent(from.owner())) {
      return;
    }
    StoredLedger stored = moved.getStored();
    Ledger ledger = stored.getLedger().toBuilder().clearWriter().clearState().build();
    long weight = Weight.of(ledger);
    byteQuota.charge(from.owner(), weight);
    Malformed.unless(
        ledger.getSerializedSize() <= MAX_LEDGER_BYTES && weight <= MAX_LEDGER_WEIGHT,
        "no home has kept so large a ledger");
    Hash jobId = Hash.from(stored.getJobId());
    Hash name = Hasher.of("moved 1").add(jobId).add(ledger).hash();
    LedgerStore.Key key =
        new LedgerStore.Key(Hash.from(moved.getTaskId()), PeerId.from(name.bytes()));
    if (!ledgerStore.keysOf(key.taskId()).contains(key)) {
      StoredLedger.Builder row =
          row(from, jobId, ledger.toBuilder().setWriter(name.bytes()).build())
              .setOfRoot(stored.getOfRoot())
              .setWrittenMs(Math.clamp(stored.getWrittenMs(), 0, env.clock().wallMs()));
      store(key, row, ledgerStore.retentionMs());
    }
  }

  /**
   * It is kept beside its writer's ledger, which soon goes on to links whose bytes are not here.
   */
  public void checkpoint(Identity from, HomeMessage.Checkpoint checkpoint) {
    Ledger links = checkpoint.getLinks();
    Malformed.unless(links.getStateCount() > 0, "a checkpoint has no state");
    Malformed.unless(links.getSerializedSize() <= MAX_LEDGER_BYTES, "a checkpoint is too large");
    PeerId name = PeerId.from(Hasher.of("checkpoint 1").add(from.peer().key()).hash().bytes());
    LedgerStore.Key key = new LedgerStore.Key(Hash.from(checkpoint.getTaskId()), name);
    checkpointFetcher.fetch(
        from,
        key,
        checkpoint,
        () -> {
          Ledger ledger =
              Ledger.newBuilder()
                  .setWriter(from.peer().bytes())
                  .addAllEntries(links.getEntriesList())
                  .addAllState(links.getStateList())
                  .addAllStock(payloads.stock(links.getStateList()))
                  .build();
          store(
              key, row(from, Hash.from(checkpoint.getJobId()), ledger), ledgerStore.retentionMs());
        });
  }

  /** The outcome is kept in this peer's name, or a liar could drop it and so undo the task. */
  public void end(Identity from, HomeMessage.Ending ending) {
    Job job = Job.verify(ending.getSubmission(), env.trust().signatures());
    Certified fact = Certified.verify(job, ending.getFact(), env.trust().signatures());
    Malformed.unless(fact.fact().hasOutcome(), "an ending has no outcome");
    if (provenance.isDiscredited(job, fact.fact())) {
      return;
    }
    // Anyone can sign a job that asks for fewer votes, so it speaks only for its own ledgers. Those
    // of a large value stay, since its bytes may be lost and are then made again from its parts.
    // So do those of a top join that has failed, for its parts to the right of the failure.
    Outcome end = fact.fact().getOutcome();
    // The lender may die just before its next deposit, and be missed only after its next renewal.
    JobPace pace = JobPace.of(job, Long.MAX_VALUE, env.clock().wallMs());
    long keepMs = Timings.ENDING_MS + 2 * Timings.TICK_MS * (pace.ticks() - 1);
    if (end.getPayloadsCount() == 0 && end.getFailure().getTopParts() == 0) {
      ledgerStore.keysOf(fact.taskId()).stream()
          .filter(key -> ledgerStore.isOfJob(key, job.id().bytes()))
          .forEach(key -> ledgerStore.supersede(key, keepMs));
    }
    Ledger.Builder outcome = Ledger.newBuilder().setWriter(from.peer().bytes());
    outcome
        .addEntriesBuilder()
        .setTask(fact.taskId().a())
        .setFact(fact.fact())
        .setCost(Cost.of(ending.getCost()).wire());
    if (fact.fact().getSerializedSize() <= MAX_LEDGER_BYTES
        && Weight.of(fact.fact()) <= MAX_LEDGER_WEIGHT) {
      LedgerStore.Key key = new LedgerStore.Key(fact.taskId(), PeerId.from(job.id().bytes()));
      store(key, row(from, job.id(), outcome.build()), keepMs);
    }
  }

  public void lookup(Identity from, HomeMessage.Lookup lookup) {
    Hash taskId = Hash.from(lookup.getTaskId());
    if (!lookup.getForClient()) {
      readers.put(taskId, new Reader(from.peer(), env.clock().nowMs()));
    }
    List<Ledger> ledgers = new ArrayList<>();
    // Each holder copies what it has read into its own ledger, so most outcomes are in all of them.
    Set<Fact> shown = new HashSet<>();
    Predicate<Fact> isLeftOut =
        fact -> lookup.getWithoutFacts() || (fact.hasOutcome() && !shown.add(fact));
    long weight = 0;
    long mostWeight = byteQuota.isSpent(from.owner()) ? 0 : MAX_ANSWER_WEIGHT;
    for (LedgerStore.Key key : ledgerStore.keysOf(taskId).reversed()) {
      StoredLedger stored =
          weight < mostWeight && !key.writer().bytes().equals(lookup.getExcept())
              ? ledgerStore.get(key)
              : null;
      if (stored != null && payloads.missingBytes(stored.getLedger().getStateList()) == 0) {
        ledgers.add(without(stored.getLedger(), isLeftOut));
        weight += Weight.of(stored);
      }
    }
    byteQuota.charge(from.owner(), weight);
    answer(from.peer(), found(taskId, ledgers.reversed()).setForClient(lookup.getForClient()));
  }

  private static Ledger without(Ledger ledger, Predicate<Fact> isLeftOut) {
    return ledger.toBuilder()
        .clearEntries()
        .addAllEntries(
            ledger.getEntriesList().stream()
                .filter(it -> !it.hasFact() || !isLeftOut.test(it.getFact()))
                .toList())
        .build();
  }

  private StoredLedger.Builder row(Identity from, Hash jobId, Ledger ledger) {
    return StoredLedger.newBuilder()
        .setLedger(ledger)
        .setJobId(jobId.bytes())
        .setOwnerKey(from.owner().bytes())
        .setWrittenMs(env.clock().wallMs());
  }

  private void store(LedgerStore.Key key, StoredLedger.Builder row, long keepMs) {
    ledgerStore.put(key, row.build(), keepMs);
    mover.keepGoing();
  }

  /** An orphan's note has no age, and leaves the rest of its writer's ledger as it is. */
  private static Ledger merged(Ledger old, Ledger changes, List<Long> dropped) {
    Map<Long, Ledger.Entry> entries = new LinkedHashMap<>();
    old.getEntriesList().forEach(entry -> entries.put(entry.getTask(), entry));
    dropped.forEach(entries::remove);
    changes.getEntriesList().forEach(entry -> entries.put(entry.getTask(), entry));
    Ledger newest = changes.getAgeMs() == 0 ? old : changes;
    return newest.toBuilder()
        .clearEntries()
        .addAllEntries(entries.values())
        .addAllStock(changes.getAgeMs() == 0 ? changes.getStockList() : List.of())
        .build();
  }

  private static HomeMessage.Found.Builder found(Hash taskId, List<Ledger> ledgers) {
    return HomeMessage.Found.newBuilder().setTaskId(taskId.bytes()).addAllLedgers(ledgers);
  }

  private void answer(PeerId to, HomeMessage.Found.Builder found) {
    WorkMessages.send(env, to, HomeMessage.newBuilder().setFound(found));
  }
}
