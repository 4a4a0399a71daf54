package quarry.core.homes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import quarry.core.facts.Certified;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.Stock;

/** Keeps one task's homes up to date with this peer's ledger of it. Each entry is sent once. */
public final class LedgerWriter {
  private static final int HOMES = 3;

  /** All else is found through the root's ledger, so that has more. */
  private static final int ROOT_HOMES = 6;

  private final Env env;
  private final Members members;
  private final Job job;
  private final Hash taskId;
  private Map<Long, Ledger.Entry> sent = Map.of();

  /** The tasks among those whose facts each home has got only by name. */
  private final Map<PeerId, Set<Long>> named = new HashMap<>(0);

  /** The last ledger, without its entries. */
  private Ledger header = Ledger.getDefaultInstance();

  private List<PeerId> homes = List.of();
  private int ticks;

  public LedgerWriter(Env env, Members members, Job job, Hash taskId) {
    this.env = env;
    this.members = members;
    this.job = job;
    this.taskId = taskId;
  }

  /** The steady peers closest to the task's ID, of different owners and campuses. */
  static List<PeerId> homes(Members members, Job job, Hash taskId, int more) {
    return homes(members, taskId, taskId.equals(job.rootId()), more);
  }

  static List<PeerId> homes(Members members, Hash taskId, boolean isRoot, int more) {
    int count = more + (isRoot ? ROOT_HOMES : HOMES);
    return members.closestAcrossCampuses(taskId, count, _ -> true).stream()
        .map(Member::peer)
        .toList();
  }

  /**
   * Sends what has changed, and the whole ledger to a peer that has become a home since.
   *
   * @param isExpectedAt whether a home is likely to have an entry's fact, so that its name will do
   */
  public void update(Ledger ledger, BiPredicate<PeerId, Ledger.Entry> isExpectedAt) {
    Map<Long, Ledger.Entry> entries = new LinkedHashMap<>();
    var all = deposit(ledger.toBuilder().clearEntries());
    var changes = all.clone();
    header = all.getChanges();
    long bytes = ledger.getSerializedSize();
    // Parents come first, so what does not fit is the least of it.
    List<Ledger.Entry> fitting = new ArrayList<>(ledger.getEntriesList());
    while (bytes > Home.MAX_LEDGER_BYTES - Hash.BYTES * 2L && !fitting.isEmpty()) {
      bytes -= fitting.removeLast().getSerializedSize();
    }
    for (Ledger.Entry entry : fitting) {
      entries.put(entry.getTask(), entry);
      if (isNews(entry, sent.getOrDefault(entry.getTask(), Ledger.Entry.getDefaultInstance()))) {
        changes.getChangesBuilder().addEntries(entry);
      }
    }
    boolean hasNews = changes.getChanges().getEntriesCount() > 0;
    // Drops alone are not worth a message, and wait for the next change.
    if (hasNews) {
      sent.keySet().stream()
          .filter(task -> !entries.containsKey(task))
          .forEach(changes::addDropped);
      sent = entries;
    }
    List<PeerId> old = homes;
    if (ticks++ % Timings.REHOME_TICKS == 0 || !homes.stream().allMatch(members::isAlive)) {
      homes = homes(members, job, taskId, 0);
    }
    for (PeerId home : homes) {
      if (!old.contains(home)) {
        all.getChangesBuilder().clearEntries().addAllEntries(fitting);
        send(home, all.clone(), isExpectedAt);
      } else if (hasNews) {
        send(home, changes.clone(), isExpectedAt);
      }
    }
    named.keySet().retainAll(homes);
    named.values().forEach(tasks -> tasks.retainAll(sent.keySet()));
  }

  private void send(
      PeerId home,
      HomeMessage.Deposit.Builder deposit,
      BiPredicate<PeerId, Ledger.Entry> isExpectedAt) {
    Ledger changes = deposit.getChanges();
    for (int i = 0; i < changes.getEntriesCount(); i++) {
      Ledger.Entry entry = changes.getEntries(i);
      if (isExpectedAt.test(home, entry)) {
        named.computeIfAbsent(home, _ -> new HashSet<>()).add(entry.getTask());
        deposit.getChangesBuilder().setEntries(i, NamedFacts.naming(entry));
      }
    }
    WorkMessages.send(env, home, HomeMessage.newBuilder().setDeposit(deposit));
  }

  /** Sends a home the facts that were only named to it, and that it lacks. It gets each once. */
  public void lacking(PeerId home, List<Long> tasks) {
    Set<Long> owed = named.getOrDefault(home, new HashSet<>(0));
    Ledger.Builder changes = header.toBuilder();
    for (long task : tasks) {
      if (owed.remove(task)) {
        changes.addEntries(Objects.requireNonNull(sent.get(task)));
      }
    }
    if (changes.getEntriesCount() > 0) {
      env.monitor().count("homes_facts_lacking", changes.getEntriesCount());
      WorkMessages.send(env, home, HomeMessage.newBuilder().setDeposit(deposit(changes)));
    }
  }

  /** A span is only for the profile, and is not worth sending its fact again. */
  private static boolean isNews(Ledger.Entry entry, Ledger.Entry before) {
    return entry.hasFact() ? !entry.getFact().equals(before.getFact()) : !entry.equals(before);
  }

  /** A home that could not be reached may have missed something, and is sent everything again. */
  public void unreachable(PeerId peer) {
    if (homes.contains(peer)) {
      homes = homes.stream().filter(home -> !home.equals(peer)).toList();
      ticks = 0;
    }
  }

  /** Adds an orphan's entries to the ledgers of its lender's task, which is this one. */
  public void note(List<Ledger.Entry> entries, List<Stock> stock) {
    var note = deposit(Ledger.newBuilder().addAllEntries(entries).addAllStock(stock));
    tellHomes(HomeMessage.newBuilder().setDeposit(note));
  }

  /**
   * Frees what all holders of the task have stored, which only a certificate can show to be stale.
   */
  public void end(Certified outcome) {
    var ending =
        HomeMessage.Ending.newBuilder()
            .setSubmission(job.submission())
            .setFact(outcome.fact())
            .setCost(outcome.cost().wire());
    tellHomes(HomeMessage.newBuilder().setEnding(ending));
  }

  private void tellHomes(HomeMessage.Builder message) {
    homes(members, job, taskId, 0).forEach(home -> WorkMessages.send(env, home, message));
  }

  private HomeMessage.Deposit.Builder deposit(Ledger.Builder changes) {
    return HomeMessage.Deposit.newBuilder()
        .setTaskId(taskId.bytes())
        .setJobId(job.id().bytes())
        .setOfRoot(taskId.equals(job.rootId()))
        .setChanges(changes);
  }
}
