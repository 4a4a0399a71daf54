package quarry.core.checks;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;

/**
 * Addresses a job's keepers for a peer that has only its submission. A guess from today's list of
 * members is at hand, and mostly right. But a seat stays where it is when closer machines come, so
 * the job's record is looked up too.
 */
public final class KeeperMail {
  /** Twice a usual committee, since the list has changed since the keepers were picked. */
  private static final int GUESSES = 16;

  /** Most seats outlast a hand-over, and pass what they are told on to heirs. */
  private static final long FRESH_MS = 60_000;

  private static final long RETRY_MS = 5_000;
  private static final int MAX_JOBS = 256;

  /** Finds the seats of a job's latest committee. */
  public interface Lookup {
    /** {@code done} runs once, in a later event, and gets none if no record was found. */
    void find(Hash jobId, Consumer<List<PeerId>> done);
  }

  private static final class Seats {
    List<PeerId> peers = List.of();

    /** Null unless a lookup is under way. */
    @Nullable List<Consumer<List<PeerId>>> waiting;
  }

  private final Clock clock;
  private final Members members;
  private final Lru<Hash, Seats> byJob = new Lru<>(MAX_JOBS);
  private Lookup lookup = (_, _) -> {};

  KeeperMail(Clock clock, Members members) {
    this.clock = clock;
    this.members = members;
  }

  public void lookUpBy(Lookup lookup) {
    this.lookup = lookup;
  }

  /** The likeliest first. For word that keepers ask for if they miss it. */
  public List<PeerId> guesses(Job job) {
    return members.surest(Job.keepersKey(job.id().a()), GUESSES).stream()
        .map(Member::peer)
        .toList();
  }

  /** Gives the action the guesses at once, and then the keepers that were not among them. */
  void tell(Job job, Consumer<PeerId> action) {
    List<PeerId> guesses = guesses(job);
    guesses.forEach(action);
    missedBy(guesses, job, missed -> missed.forEach(action));
  }

  /** Gives the keepers that are not among the guesses, once, and maybe at once. */
  public void missedBy(List<PeerId> guesses, Job job, Consumer<List<PeerId>> done) {
    if (guesses.size() >= members.size()) {
      done.accept(List.of());
      return;
    }
    Consumer<List<PeerId>> told =
        peers -> done.accept(peers.stream().filter(it -> !guesses.contains(it)).toList());
    Seats known = byJob.get(job.id());
    if (known != null && known.waiting != null) {
      known.waiting.add(told);
    } else if (known != null) {
      told.accept(known.peers);
    } else {
      Seats seats = new Seats();
      byJob.put(job.id(), seats);
      List<Consumer<List<PeerId>>> waiting = new ArrayList<>(List.of(told));
      seats.waiting = waiting;
      lookup.find(
          job.id(),
          found -> {
            seats.waiting = null;
            seats.peers = found;
            clock.after(found.isEmpty() ? RETRY_MS : FRESH_MS, () -> byJob.remove(job.id(), seats));
            waiting.forEach(it -> it.accept(seats.peers));
          });
    }
  }
}
