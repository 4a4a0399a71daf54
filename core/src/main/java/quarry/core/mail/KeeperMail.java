package quarry.core.mail;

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
  static final int GUESSES = 16;

  /** Most seats outlast a hand-over, and pass what they are told on to heirs. */
  private static final long FRESH_MS = 60_000;

  private static final long RETRY_MS = 5_000;
  private static final int MAX_JOBS = 256;

  /** Finds the seats of a job's latest committee. */
  public interface Lookup {
    /** {@code done} runs once, in a later event, and gets none if no record was found. */
    void find(Hash jobId, Consumer<List<PeerId>> done);
  }

  /** A committee's size, and how many of it must know a thing to keep the others from deciding. */
  public record Bench(int seats, int quorum) {}

  /** Says how a job's committee is made up. */
  public interface Benches {
    Bench of(Job job, int alwaysOnKeepers);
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
  private Benches benches = (_, _) -> new Bench(GUESSES, GUESSES);

  public KeeperMail(Clock clock, Members members) {
    this.clock = clock;
    this.members = members;
  }

  public void lookUpBy(Lookup lookup, Benches benches) {
    this.lookup = lookup;
    this.benches = benches;
  }

  /** The likeliest first. For word that keepers ask for if they miss it. */
  public List<PeerId> guesses(Job job) {
    return likeliest(job.id()).stream().map(Member::peer).toList();
  }

  List<Member> likeliest(Hash jobId) {
    return members.surest(Job.keepersKey(jobId.a()), GUESSES);
  }

  Bench benchOf(Job job, List<Member> likeliest) {
    return benches.of(job, (int) likeliest.stream().filter(Member::isAlwaysOn).count());
  }

  /** None unless they have lately been looked up. */
  List<PeerId> seatsIfKnown(Hash jobId) {
    Seats known = byJob.get(jobId);
    return known == null ? List.of() : known.peers;
  }

  /** Gives the action the guesses at once, and then the keepers that were not among them. */
  public void tell(Job job, Consumer<PeerId> action) {
    List<PeerId> guesses = guesses(job);
    guesses.forEach(action);
    missedBy(guesses, job.id(), missed -> missed.forEach(action));
  }

  /** Gives the keepers that are not among the guesses, once, and maybe at once. */
  public void missedBy(List<PeerId> guesses, Hash jobId, Consumer<List<PeerId>> done) {
    if (guesses.size() >= members.size()) {
      done.accept(List.of());
      return;
    }
    Consumer<List<PeerId>> told =
        peers -> done.accept(peers.stream().filter(it -> !guesses.contains(it)).toList());
    Seats known = byJob.get(jobId);
    if (known != null && known.waiting != null) {
      known.waiting.add(told);
    } else if (known != null) {
      told.accept(known.peers);
    } else {
      Seats seats = new Seats();
      byJob.put(jobId, seats);
      List<Consumer<List<PeerId>>> waiting = new ArrayList<>(List.of(told));
      seats.waiting = waiting;
      lookup.find(
          jobId,
          found -> {
            seats.waiting = null;
            seats.peers = found;
            clock.after(found.isEmpty() ? RETRY_MS : FRESH_MS, () -> byJob.remove(jobId, seats));
            waiting.forEach(it -> it.accept(seats.peers));
          });
    }
  }
}
