package quarry.core.keepers.consensus;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.keepers.storage.ValuePins;
import quarry.core.work.OutcomeGate.Verdict;
import quarry.wire.Payload;
import quarry.wire.Proposal;

/**
 * Holds an outcome back from the committee's business until the gate lets it pass, and its value is
 * on this keeper's disk, so that the first quorum to vote for it can serve it. A keeper that cannot
 * get the value may still follow such a quorum, or its lock would stop the committee for good.
 *
 * <p>A vote binds a keeper to the value, so it casts none until a quorum says that it has the value
 * too. Until then it may give the room to another job.
 */
final class PendingOutcomes {
  private static final long RETRY_MS = 2_000;

  /** Long enough for another job's next try. */
  private static final long GIVE_WAY_MS = 3 * RETRY_MS;

  /** Takes a valid motion, and whether this keeper may vote for it as far as its outcome goes. */
  interface Admission {
    void admit(int seat, Proposal proposal, boolean stored);
  }

  private final KeeperContext keeperContext;
  private final ValuePins valuePins;
  private final Chain chain;
  private final Admission admission;

  /** Each seat may keep one fetch going. */
  private final BitSet fetchingFor = new BitSet();

  /** What those seats have sent since. It takes turns, as the first value may be lost for good. */
  private final Map<Integer, Proposal> nextFor = new TreeMap<>();

  /** The other seats that say they have the value. */
  private final BitSet holders = new BitSet();

  /** By their senders' seats: outcomes whose value is here, and not yet with a quorum. */
  private final Map<Integer, Proposal> waiting = new TreeMap<>();

  /** By their senders' seats: outcomes on which the gate has yet to give its last word. */
  private final Map<Integer, Proposal> atGate = new TreeMap<>();

  private final Runnable onVerdict = this::receiveAgain;
  private ByteString held = ByteString.EMPTY;
  private long unstoredBytes;
  private long givesWayUntilMs = Long.MIN_VALUE;
  private boolean bound;
  private boolean closed;

  /** {@code loose} says whether this keeper is sure that no vote rests on a value that it has. */
  PendingOutcomes(
      KeeperContext keeperContext,
      ValuePins valuePins,
      Chain chain,
      boolean loose,
      Admission admission) {
    this.keeperContext = keeperContext;
    this.valuePins = valuePins;
    this.chain = chain;
    this.admission = admission;
    bound = !loose && valuePins.keeps(chain.id());
  }

  void close() {
    closed = true;
  }

  /** The size of the job's value, if the last try found no room for it; else 0. */
  long unstoredBytes() {
    return unstoredBytes;
  }

  /** The hash of an outcome whose value is here, if it has payloads; else empty. */
  ByteString held() {
    return held;
  }

  /** The size of the job's value, if it is here and may still be let go; else 0. */
  long waitingBytes() {
    return waiting.isEmpty() ? 0 : ValuePins.bytesOf(valuePins.keptFor(chain.id()));
  }

  boolean isBound() {
    return bound;
  }

  /** Notes whether another keeper has the value. */
  void heard(int seat, boolean holds) {
    holders.set(seat, holds);
    admitWaiting();
  }

  /** Lets a waiting value go, and tries again later. */
  void giveWay() {
    unstoredBytes = waitingBytes();
    givesWayUntilMs = keeperContext.nowMs() + GIVE_WAY_MS;
    held = ByteString.EMPTY;
    valuePins.release(chain.id());
    Map<Integer, Proposal> again = new TreeMap<>(waiting);
    waiting.clear();
    again.forEach(this::receive);
  }

  /**
   * Admits it at once if it can. Throws {@link quarry.model.Malformed} if it is no valid motion.
   */
  void receive(int seat, Proposal proposal) {
    if (proposal.getMotion().hasOutcome()) {
      Motions.requireEnding(chain, proposal);
    }
    Verdict verdict = judge(seat, proposal);
    if (verdict == Verdict.VOID) {
      admission.admit(seat, proposal, false);
    } else if (verdict != Verdict.WAIT) {
      store(seat, proposal);
    }
  }

  private void store(int seat, Proposal proposal) {
    List<Payload> payloads = Chain.payloadsOf(proposal.getMotion());
    if (payloads.isEmpty()) {
      admitStored(seat, proposal);
    } else if (valuePins.has(chain.id(), payloads)) {
      hold(seat, proposal);
    } else if (!fetchingFor.get(seat)) {
      fetchingFor.set(seat);
      fetch(seat, proposal);
    } else {
      nextFor.put(seat, proposal);
    }
  }

  private void fetch(int seat, Proposal proposal) {
    if (closed) {
      return;
    } else if (keeperContext.nowMs() < givesWayUntilMs) {
      fetchLater(seat, proposal);
      return;
    }
    List<PeerId> keepers = chain.committee().peers();
    List<Payload> payloads = Chain.payloadsOf(proposal.getMotion()).stream().distinct().toList();
    valuePins.put(
        chain.job(),
        payloads,
        ValuePins.Purpose.ENDING,
        keeperContext.sources(keepers.get(seat), keepers),
        stored -> {
          long bytes = ValuePins.bytesOf(payloads);
          unstoredBytes = stored || valuePins.hasRoom(chain.job(), bytes) ? 0 : bytes;
          if (stored && !closed) {
            fetchingFor.clear(seat);
            nextFor.remove(seat);
            hold(seat, proposal);
          } else if (!closed) {
            Proposal next = nextFor.replace(seat, proposal);
            fetchLater(seat, next != null ? next : proposal);
            admission.admit(seat, proposal, false);
          }
        });
  }

  private void fetchLater(int seat, Proposal proposal) {
    keeperContext.env().clock().after(RETRY_MS, () -> fetch(seat, proposal));
  }

  private void hold(int seat, Proposal proposal) {
    held = Statements.motion(proposal.getMotion()).bytes();
    waiting.put(seat, proposal);
    admitWaiting();
    if (!bound) {
      admission.admit(seat, proposal, false);
    }
  }

  private void admitWaiting() {
    bound |= !waiting.isEmpty() && holders.cardinality() + 1 >= chain.committee().shape().quorum();
    if (bound) {
      Map<Integer, Proposal> admitted = new TreeMap<>(waiting);
      waiting.clear();
      admitted.forEach(this::admitStored);
    }
  }

  /** The gate may have heard more while the value was on its way. */
  private void admitStored(int seat, Proposal proposal) {
    Verdict verdict = judge(seat, proposal);
    if (verdict != Verdict.WAIT) {
      admission.admit(seat, proposal, verdict == Verdict.VOTE);
    }
  }

  private Verdict judge(int seat, Proposal proposal) {
    if (!proposal.getMotion().hasOutcome()) {
      return Verdict.VOTE;
    }
    Verdict verdict = keeperContext.gate().judge(chain.id(), proposal.getMotion(), onVerdict);
    if (verdict == Verdict.WAIT || verdict == Verdict.SHOW) {
      atGate.put(seat, proposal);
    }
    return verdict;
  }

  private void receiveAgain() {
    Map<Integer, Proposal> due = new TreeMap<>(atGate);
    atGate.clear();
    due.forEach((seat, proposal) -> {
      if (!closed) {
        receive(seat, proposal);
      }
    });
  }
}
