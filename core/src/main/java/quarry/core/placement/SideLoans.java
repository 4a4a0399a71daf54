package quarry.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.loans.BackupDeadline;
import quarry.core.loans.LendableTask;
import quarry.core.loans.Loan;
import quarry.core.loans.TaskLoans;
import quarry.model.Hash;
import quarry.wire.LoanMessage;

/**
 * Work for members who are barred only on hearsay, and so may be honest. Such a member runs one
 * step of a task that stays ready here, as if it were not lent. Nothing waits for it, and nothing
 * that it says counts but a certified fact. See journal/bugs/slander-keeps-a-peer-from-work.md.
 */
public final class SideLoans {
  /** A sponsor signs for only a few holders of one task, and the true ones need their share. */
  private static final int MAX_PER_TASK = 2;

  private final JobContext jobContext;
  private final StealableTasks shelf;

  /** Ended ones stay, so that no more peers get the task. */
  private final Map<Place, List<SideLoan>> loans = new HashMap<>(0);

  public SideLoans(Placement placement) {
    jobContext = placement.jobContext;
    shelf = placement.shelf;
  }

  /** Gives a barred thief a step, if it may have one, and says whether it did. */
  public boolean lend(PeerId thief) {
    return jobContext.suspects().barsOnHearsay(thief) && lend(shelf.onOffer(), thief);
  }

  /**
   * Thieves take the {@code ready} tasks from one end and this peer from the other, so the middle
   * one is the least likely to run twice.
   */
  private boolean lend(List<Place> ready, PeerId thief) {
    Place place =
        IntStream.range(0, ready.size())
            .boxed()
            .sorted(Comparator.comparingInt(i -> Math.abs(i - ready.size() / 2)))
            .map(ready::get)
            .filter(it -> isPlain(it) && mayHave(it, thief))
            .min(Comparator.comparingLong(it -> of(it).stream().filter(SideLoan::isOpen).count()))
            .orElse(null);
    if (place == null) {
      return false;
    }
    SideLoan loan = ownersLoan(place, thief);
    if (loan == null) {
      loan = new SideLoan(place, thief);
      loans.computeIfAbsent(place, _ -> new ArrayList<>(1)).add(loan);
      place.whenWithdrawn = () -> close(place);
    }
    jobContext.env().monitor().count("loans_on_the_side", 1);
    loan.lending.lend(thief, List.of());
    return true;
  }

  private void close(Place place) {
    of(place).forEach(it -> it.lending.close(false));
    loans.remove(place);
  }

  private List<SideLoan> of(Place place) {
    return loans.getOrDefault(place, List.of());
  }

  private boolean mayHave(Place place, PeerId thief) {
    SideLoan known = ownersLoan(place, thief);
    return known == null
        ? of(place).size() < MAX_PER_TASK
        : known.holder.equals(thief) && !known.isOpen() && !known.hasFailed;
  }

  private @Nullable SideLoan ownersLoan(Place place, PeerId peer) {
    var standing = jobContext.services().standing();
    return of(place).stream()
        .filter(it -> standing.ownerOf(it.holder) == standing.ownerOf(peer))
        .findFirst()
        .orElse(null);
  }

  /** Whether nobody has begun it, so that any graph is as good as another. */
  private static boolean isPlain(Place place) {
    return place.state == Place.State.READY
        && place.loans.isEmpty()
        && place.unread.isEmpty()
        && place.cut == null
        && place.origin == null
        && !place.retries.any()
        && !place.node.isOpen()
        && !place.node.task().getTile()
        && !place.node.task().getSeat();
  }

  private final class SideLoan implements LendableTask {
    private final Place place;
    private final PeerId holder;
    private final TaskLoans lending;

    /** Whether another try of that peer's would most likely end as the last did. */
    private boolean hasFailed;

    SideLoan(Place place, PeerId holder) {
      this.place = place;
      this.holder = holder;
      lending = jobContext.services().lender().lending(this);
    }

    boolean isOpen() {
      return !lending.loans().isEmpty();
    }

    @Override
    public Job job() {
      return jobContext.job();
    }

    @Override
    public Hash taskId() {
      return place.node.id();
    }

    @Override
    public LoanMessage.Terms terms() {
      return place.loans.terms().toBuilder()
          .setCertify(true)
          .setUnhurried(false)
          .setRenewalTicks(renewalTicks())
          .build();
    }

    @Override
    public LoanMessage.Lend.Builder offer() {
      return place.loans.offer().setOnTheSide(true);
    }

    @Override
    public boolean mayBeLentOn() {
      return false;
    }

    @Override
    public boolean isParked() {
      return false;
    }

    @Override
    public BackupDeadline.Pace pace() {
      return new BackupDeadline.Pace(0, 0, 0);
    }

    /** Once the task has been begun, another graph would void the work below it. */
    @Override
    public boolean certified(Loan loan, Certified fact, LoanMessage.Result result) {
      if (!jobContext.store().isUsable(fact) || !(fact.fact().hasOutcome() || isPlain(place))) {
        hasFailed = true;
        return false;
      }
      jobContext.env().monitor().count("loans_on_the_side_used", 1);
      if (fact.fact().hasOutcome()) {
        place.loans.lending().overtakenBy(fact.fact().getOutcome());
      }
      return place.loans.certified(loan, fact, result);
    }

    @Override
    public void vacated(Loan loan, LoanMessage.@Nullable GiveBack back) {
      hasFailed |= back != null && !back.getTrouble().isEmpty();
    }

    @Override
    public void due(BackupDeadline.Due due) {}

    @Override
    public void hinted(Loan loan, LoanMessage.Result result) {}

    @Override
    public void unserved() {}

    @Override
    public void misled(PeerId peer) {}
  }
}
