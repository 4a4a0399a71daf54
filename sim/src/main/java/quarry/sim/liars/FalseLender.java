package quarry.sim.liars;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.Warrants;
import quarry.model.Cuts;
import quarry.model.Hash;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * A member who works honestly, and also lends a needless task to every thief for whom it has no
 * true one. It learns of jobs by borrowing from them.
 */
public final class FalseLender {
  public enum Way {
    /** Lends tasks of years, and shows no warrant. */
    INVENTS,
    /** The same, with warrants that it gets for a true loan of its own, and a false trail. */
    INVENTS_UNDER_A_LOAN,
    /**
     * Lends a true part of the task that it has borrowed last, or else that, with true warrants
     * while it gets any.
     */
    COPIES,
    /** Lends the job's root, as if it were a keeper. */
    COPIES_THE_ROOT,
    /** Lends nothing needless, and signs no warrant for those who borrow from it. */
    WITHHOLDS
  }

  private static final Task ENDLESS = JobSpec.of(Shape.BINARY, 1 << 30, 200).root();
  private static final long RENEW_MS = 1_000;
  private static final LoanMessage.Terms TERMS =
      LoanMessage.Terms.newBuilder().setCertify(true).build();

  private record Borrowed(PeerId lender, LoanMessage.Lend lend, Job job, StepReport step) {
    Task firstPart() {
      return step.getGraph().getVerticesList().stream()
          .filter(it -> it.getKind() == Vertex.Kind.SPAWN)
          .map(Vertex::getTask)
          .findFirst()
          .orElse(lend.getTask());
    }
  }

  private record Lent(PeerId thief, LoanMessage.Renew.Entry renewal, Borrowed under) {}

  private final Grid grid;
  private final Way way;
  private final Lru<Long, Lent> loans = new Lru<>(200);
  private final Map<Long, LoanMessage.Demand> passed = new HashMap<>();
  private @Nullable Env env;
  private @Nullable Borrowed borrowed;
  private int lies;

  /** Call this before the host starts. */
  public FalseLender(Grid grid, Host host, Way way) {
    this.grid = grid;
    this.way = way;
    host.markDishonest();
    host.overhear(this::hear);
    host.machine()
        .wrap(real -> {
          env = real;
          real.clock().after(RENEW_MS, this::renew);
          return real.withNetwork(this::send);
        });
  }

  public int lies() {
    return lies;
  }

  private void send(PeerId to, Message truth) {
    LoanMessage loan = truth.getWork().getLoan();
    if (way == Way.WITHHOLDS && loan.getWarrant().getNumber() != 0) {
      lies++;
    } else if (way != Way.WITHHOLDS
        && borrowed != null
        && truth.getStealing().hasShortfall()
        && !to.equals(env().self().peer())) {
      lend(to, borrowed);
    } else {
      env().network().send(to, truth);
    }
  }

  private void lend(PeerId thief, Borrowed under) {
    Job job = under.job();
    long ticket = ++lies;
    Task task =
        switch (way) {
          case COPIES -> under.firstPart();
          case COPIES_THE_ROOT -> job.body().getRoot();
          default -> ENDLESS.toBuilder().setDepth(1000 + 100 * (lies % 900)).build();
        };
    var renewal = LoanMessage.Renew.Entry.newBuilder().setTicket(ticket).setTerms(TERMS);
    renewal.setJob(job.id().a()).setTaskId(job.taskId(task).bytes());
    loans.put(ticket, new Lent(thief, renewal.build(), under));
    var lend = LoanMessage.Lend.newBuilder().setTicket(ticket).setTerms(TERMS).setTask(task);
    say(thief, LoanMessage.newBuilder().setLend(lend.setSubmission(job.submission())));
  }

  private void hear(Identity from, Message message) {
    LoanMessage loan = message.getWork().getLoan();
    if (loan.hasLend() && !from.peer().equals(env().self().peer()) && !isOwnLie(loan.getLend())) {
      Job job = Job.verify(loan.getLend().getSubmission(), env().trust().signatures());
      borrowed = new Borrowed(from.peer(), loan.getLend(), job, StepReport.getDefaultInstance());
      if (way == Way.COPIES) {
        var order = StepOrder.newBuilder().setTask(loan.getLend().getTask()).setCut(Cuts.after(1));
        borrowed =
            new Borrowed(
                from.peer(),
                loan.getLend(),
                job,
                grid.engine()
                    .step(job, order.setMaxFuel(Long.MAX_VALUE).build(), 1, Long.MAX_VALUE)
                    .report());
      }
    } else if (way == Way.INVENTS_UNDER_A_LOAN || way == Way.COPIES) {
      if (loan.hasDemand()) {
        passUp(from, loan.getDemand());
      } else if (passed.containsKey(loan.getWarrant().getNumber())) {
        passDown(loan.getWarrant());
      }
    }
  }

  private static boolean isOwnLie(LoanMessage.Lend lend) {
    return lend.getTask().getDepth() > 1000;
  }

  private void passUp(Identity holder, LoanMessage.Demand demand) {
    Lent lent = loans.get(demand.getTicket());
    if (lent == null) {
      return;
    }
    // An invented task may shelter under any true loan, and the latest is likeliest to be open.
    Borrowed under = way == Way.COPIES ? lent.under() : Objects.requireNonNull(borrowed);
    if (demand.getHops() == 0) {
      // Its honest half counts upwards.
      long number = -1L - passed.size();
      passed.put(number, demand);
      var up = demand.toBuilder().setTicket(under.lend().getTicket()).setNumber(number).setHops(1);
      up.setTaskId(lent.renewal().getTaskId()).setHolder(holder.peer().bytes());
      say(under.lender(), LoanMessage.newBuilder().setDemand(up));
    } else {
      countersign(holder, lent, demand);
    }
  }

  /** It is the sponsor of all that its victims lend on. */
  private void countersign(Identity victim, Lent lent, LoanMessage.Demand demand) {
    var digest =
        Warrants.digest(
            lent.under().job(),
            Hash.from(lent.renewal().getTaskId()),
            Hash.from(demand.getTaskId()),
            PeerId.from(demand.getHolder()),
            demand.getNonce());
    var warrant =
        LoanMessage.Warrant.newBuilder()
            .setTicket(demand.getTicket())
            .setNumber(demand.getNumber())
            .setSignature(env().signer().sign(digest));
    say(victim.peer(), LoanMessage.newBuilder().setWarrant(warrant));
  }

  private void passDown(LoanMessage.Warrant warrant) {
    LoanMessage.Demand demand = Objects.requireNonNull(passed.get(warrant.getNumber()));
    Lent lent = loans.get(demand.getTicket());
    if (lent == null) {
      return;
    }
    var down = warrant.toBuilder().setTicket(demand.getTicket()).clearNumber();
    if (way == Way.COPIES && demand.getMaxTrailBytes() > 0) {
      down.addTrailBuilder().setTask(lent.under().lend().getTask()).setStep(lent.under().step());
    } else if (demand.getMaxTrailBytes() > 0) {
      // A long step, which an audit may put off.
      var link = down.addTrailBuilder().setTask(Objects.requireNonNull(borrowed).lend().getTask());
      link.getStepBuilder().setCpuMicros(10_000_000).setFuel(Long.MAX_VALUE).setCut(Cuts.after(1));
    }
    say(lent.thief(), LoanMessage.newBuilder().setWarrant(down));
  }

  private void renew() {
    for (Lent lent : List.copyOf(loans.values())) {
      var renew = LoanMessage.Renew.newBuilder().addEntries(lent.renewal());
      say(lent.thief(), LoanMessage.newBuilder().setRenew(renew));
    }
    env().clock().after(RENEW_MS, this::renew);
  }

  private void say(PeerId to, LoanMessage.Builder message) {
    WorkMessages.send(env(), to, message);
  }

  private Env env() {
    return Objects.requireNonNull(env);
  }
}
