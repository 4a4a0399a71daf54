package quarry.core.homes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.facts.Certified;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.JobPace;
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
  private final Map<PeerId, Map<Long, Ledger.Entry>> sent = new HashMap<>(0);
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
    int count = more + (taskId.equals(job.rootId()) ? ROOT_HOMES : HOMES);
    return members.closestAcrossCampuses(taskId, count, _ -> true).stream()
        .map(Member::peer)
        .toList();
  }

  /**
   * Sends what has changed, and the whole ledger to a peer that has become a home since. Facts are
   * nearly all of its bytes, so an outcome that the job can spare goes only to the first home.
   */
  public void update(Ledger ledger, JobPace pace) {
    long bytes = ledger.getSerializedSize();
    // Parents come first, so what does not fit is the least of it.
    List<Ledger.Entry> fitting = new ArrayList<>(ledger.getEntriesList());
    while (bytes > Home.MAX_LEDGER_BYTES - Hash.BYTES * 2L && !fitting.isEmpty()) {
      bytes -= fitting.removeLast().getSerializedSize();
    }
    List<Ledger.Entry> dear = fitting.stream().filter(it -> !isCheap(it, pace)).toList();
    if (ticks++ % Timings.REHOME_TICKS == 0 || !homes.stream().allMatch(members::isAlive)) {
      homes = homes(members, job, taskId, 0);
      sent.keySet().retainAll(homes);
    }
    Ledger header = ledger.toBuilder().clearEntries().build();
    homes.forEach(home -> update(home, header, home.equals(homes.getFirst()) ? fitting : dear));
  }

  /** A graph is never, since all that is below it is found through it. */
  private static boolean isCheap(Ledger.Entry entry, JobPace pace) {
    return entry.getFact().hasOutcome()
        && entry.getCost().getCpuMicros() / 1000 < (pace.ticks() - 1) * Timings.TICK_MS;
  }

  private void update(PeerId home, Ledger header, List<Ledger.Entry> entries) {
    Map<Long, Ledger.Entry> before = sent.getOrDefault(home, Map.of());
    Map<Long, Ledger.Entry> now = new LinkedHashMap<>();
    var changes = deposit(header.toBuilder());
    for (Ledger.Entry entry : entries) {
      now.put(entry.getTask(), entry);
      if (isNews(entry, before.getOrDefault(entry.getTask(), Ledger.Entry.getDefaultInstance()))) {
        changes.getChangesBuilder().addEntries(entry);
      }
    }
    // Drops alone are not worth a message, and wait for the next change.
    if (changes.getChanges().getEntriesCount() > 0 || !sent.containsKey(home)) {
      before.keySet().stream().filter(task -> !now.containsKey(task)).forEach(changes::addDropped);
      sent.put(home, now);
      WorkMessages.send(env, home, HomeMessage.newBuilder().setDeposit(changes));
    }
  }

  /** A span is only for the profile, and is not worth sending its fact again. */
  private static boolean isNews(Ledger.Entry entry, Ledger.Entry before) {
    return entry.hasFact() ? !entry.getFact().equals(before.getFact()) : !entry.equals(before);
  }

  /** A home that could not be reached may have missed something, and is sent everything again. */
  public void unreachable(PeerId peer) {
    if (sent.remove(peer) != null) {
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
        .setChanges(changes);
  }
}
