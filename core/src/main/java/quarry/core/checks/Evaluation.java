package quarry.core.checks;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.QueuedStep;
import quarry.core.facts.CopyRoom;
import quarry.core.facts.Derivation;
import quarry.core.facts.OwnEvidence;
import quarry.core.facts.RemainingGraph;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.core.kernel.Network;
import quarry.core.kernel.Timings;
import quarry.core.payloads.Payloads;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** A checker's run of one item: the steps that its {@link Derivation} asks for, one at a time. */
final class Evaluation implements QueuedStep.Errand {
  /** The batch that the item is in. */
  interface Within {
    /** Queues a step, which is expected to take at most so long, now or when it is allowed to. */
    void queue(Evaluation evaluation, List<Payload> payloads, long micros);

    void ran(long micros);

    /** Who has run the item before. */
    default List<PeerId> hosts() {
      return List.of();
    }

    /** Whether a step that the same owner asked for has a core. */
    boolean isOwnerServed();

    /** Whether more steps of that owner's have begun than there are slots. */
    default boolean isOwnerCrowding() {
      return false;
    }

    /**
     * Whether a join or a step's result may take so much more of this peer's heap. If not, the
     * batch has been refused.
     */
    default boolean mayHold(long bytes) {
      return true;
    }

    /** Takes the unsigned fact, or null if it could not be found. */
    void found(Evaluation evaluation, @Nullable Fact fact);
  }

  private static final long MAX_CLAIMED_MICROS = 1L << 40;
  private static final long VERTEX_BYTES = 150;

  final CheckItem item;

  /** What its host says that it takes. An audit allows it far more. */
  long claimedMicros;

  long cpuMicros;
  long bytesFetched;
  @Nullable QueuedStep queuedStep;

  /** What this machine could not get, if that is why nothing was found. */
  @Nullable Payload lacks;

  /** Why its worker could not finish a step, if it could not. */
  String trouble = "";

  private final Within batch;
  private final CopyRoom room;
  private final Derivation derivation;
  private StepOrder order = StepOrder.getDefaultInstance();
  private long fuelLeft;
  private long fuelUsed;
  private boolean isRefused;

  /** Throws {@link Malformed} if the item is not sound. */
  Evaluation(Job job, CheckItem item, Signatures signatures, CopyRoom room, Within batch) {
    this.room = room;
    this.item = item;
    this.batch = batch;
    claimedMicros = item.getCpuMicros();
    fuelLeft = fuelOf(item);
    derivation = new Derivation(job, item.getTask(), item.getStepsList(), item.getWitnessesList());
    derivation.limitCopies(room, this::mayHold);
    Items.verify(job, item, signatures).forEach(derivation::know);
  }

  /** For a caller that bounds its time. */
  void liftFuelBound() {
    fuelLeft = MAX_CLAIMED_MICROS * OwnEvidence.MAX_FUEL_PER_MICRO;
  }

  /** The same item, with bounds within which others can repeat this run. */
  CheckItem withTrueBounds() {
    return fuelUsed <= fuelOf(item)
        ? item
        : item.toBuilder()
            .setFuel(fuelUsed)
            .setCpuMicros(Math.max(cpuMicros, fuelUsed / OwnEvidence.MAX_FUEL_PER_MICRO))
            .build();
  }

  private static long fuelOf(CheckItem item) {
    return Math.min(
        item.getFuel(),
        (1 + Math.clamp(item.getCpuMicros(), 0, MAX_CLAIMED_MICROS))
            * OwnEvidence.MAX_FUEL_PER_MICRO);
  }

  void advance() {
    queuedStep = null;
    StepOrder.Builder next;
    try {
      next = derivation.advance();
    } catch (Derivation.TooLarge e) {
      trouble = "its joins need more memory than a checker had free";
      if (!isRefused) {
        batch.found(this, null);
      }
      return;
    } catch (Malformed e) {
      // Only more than f liars can certify a graph that is none, or that copies without end.
      batch.found(this, null);
      return;
    }
    if (next == null) {
      Fact fact = derivation.result();
      // No honest host asks for a graph that it could not pass on, and hashing it takes a copy.
      boolean fits =
          fact == null || RemainingGraph.bytesOf(fact.getGraph()) <= Network.MAX_MESSAGE_BYTES;
      batch.found(this, fits ? fact : null);
    } else {
      order = next.setMaxFuel(fuelLeft).build();
      queue();
    }
  }

  void queue() {
    queuedStep = null;
    // A host that claims too little time gets the express lane only until that is used up.
    long leftMicros = claimedMicros - cpuMicros;
    batch.queue(
        this,
        order.getTask().getPayloadsList(),
        leftMicros < -Timings.EXPRESS_MICROS ? cpuMicros : Math.max(0, leftMicros));
  }

  /** A step is charged when it ends, so an owner could otherwise pile long ones on every core. */
  @Override
  public boolean mayDisplace() {
    return !batch.isOwnerServed();
  }

  /** A step that claims to be quick may be as long as any. */
  @Override
  public boolean mayRunBeside() {
    return !batch.isOwnerCrowding();
  }

  @Override
  public List<PeerId> readers() {
    return batch.hosts();
  }

  boolean isRunning() {
    return queuedStep != null && queuedStep.isRunning();
  }

  @Override
  public void fetched(Payloads.Fetched fetched) {
    bytesFetched += fetched.bytes();
    if (!fetched.missing().isEmpty()) {
      lacks = fetched.missing().getFirst();
      queuedStep = null;
      batch.found(this, null);
    }
  }

  @Override
  public StepOrder start() {
    return order;
  }

  @Override
  public void done(StepReport report) {
    queuedStep = null;
    cpuMicros += report.getCpuMicros();
    fuelLeft -= report.getFuel();
    fuelUsed += report.getFuel();
    trouble = report.getTrouble();
    batch.ran(report.getCpuMicros());
    if (fuelLeft < 0 || !(report.hasOutcome() || report.hasGraph())) {
      batch.found(this, null);
    } else if (mayHold(weightOf(report))) {
      room.paidFor(report.getSerializedSize());
      derivation.stepped(report);
      advance();
    }
  }

  /** A verdict after a refusal would blame the host, and have it run the work again. */
  private boolean mayHold(long bytes) {
    isRefused = !batch.mayHold(bytes);
    return !isRefused;
  }

  /** The derivation keeps what each step has made, and an item may name any number of steps. */
  private static long weightOf(StepReport report) {
    return report.getSerializedSize() + VERTEX_BYTES * report.getGraph().getVerticesCount();
  }
}
