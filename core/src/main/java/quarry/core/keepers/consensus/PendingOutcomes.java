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
import quarry.wire.Motion;
import quarry.wire.Payload;
import quarry.wire.Proposal;

/**
 * Holds an outcome back from the committee's business until its value is on this keeper's disk, so
 * that the first quorum to vote for it can serve it. A keeper that cannot get the value may still
 * follow such a quorum, or its lock would stop the committee for good.
 *
 * <p>A vote binds a keeper to the value, so it casts none until a quorum says that it has the value
 * too. Until then it may give the room to another job.
 */
final class PendingOutcomes {
  private static final long RETRY_MS = 2_000;

  /** Long enough for another job's next try. */
  private static final long GIVE_WAY_MS = 3 * RETRY_MS;

  /** An outcome of this age may have outlived a conviction that a whole quorum slept through. */
  private static final long STALE_MS = 30_000;

  /** Long enough for a peer that is back in the grid to pull the bulletins that it has missed. */
  private static final long NEWS_MS = 8_000;

  private static final long QUARANTINE_POLL_MS = 100;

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
  private final Map<Integer, Proposal> quarantined = new TreeMap<>();

  private final Map<Integer, Proposal> waiting = new TreeMap<>();

  /** By their senders' seats: stale outcomes that wait until {@link #hasNewsAtMs}. */
  private final Map<Integer, Proposal> stale = new TreeMap<>();

  private long hasNewsAtMs = Long.MAX_VALUE;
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
    List<Payload> payloads = Chain.payloadsOf(proposal.getMotion());
    if (payloads.isEmpty()) {
      admitStored(seat, proposal);
    } else if (valuePins.has(chain.id(), payloads)) {
      Motions.requireEnding(chain, proposal);
      hold(seat, proposal);
    } else if (!fetchingFor.get(seat)) {
      Motions.requireEnding(chain, proposal);
      fetchingFor.set(seat);
      fetch(seat, proposal);
    } else {
      Motions.requireEnding(chain, proposal);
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

  /** A keeper that slept through a conviction may bring an outcome that others know to be void. */
  private void admitStored(int seat, Proposal proposal) {
    Motion motion = proposal.getMotion();
    if (motion.hasOutcome() && keeperContext.roots().isInQuarantine(chain.id())) {
      Motions.requireEnding(chain, proposal);
      if (quarantined.isEmpty()) {
        keeperContext.env().clock().after(QUARANTINE_POLL_MS, this::admitQuarantined);
      }
      quarantined.put(seat, proposal);
      return;
    }
    boolean isDiscredited =
        motion.hasOutcome()
            && keeperContext.roots().isDiscredited(chain.job(), motion.getOutcome());
    admission.admit(seat, proposal, !isDiscredited && !waitsForNews(seat, proposal));
  }

  /** A seat waits only once, so that a false date cannot hold the end up for longer. */
  private boolean waitsForNews(int seat, Proposal proposal) {
    Motion motion = proposal.getMotion();
    if (!motion.hasOutcome()
        || keeperContext.wallMs() - STALE_MS < motion.getAccount().getEndedMs()
        || keeperContext.nowMs() >= hasNewsAtMs) {
      return false;
    }
    Motions.requireEnding(chain, proposal);
    if (stale.isEmpty()) {
      hasNewsAtMs = keeperContext.nowMs() + NEWS_MS;
      keeperContext.env().clock().after(NEWS_MS, this::admitStale);
    }
    stale.put(seat, proposal);
    return true;
  }

  /** Their proposers may have missed a dispute that this keeper is still waiting for. */
  private void admitQuarantined() {
    Map<Integer, Proposal> due = new TreeMap<>(quarantined);
    quarantined.clear();
    due.forEach((seat, proposal) -> {
      if (!closed) {
        admitStored(seat, proposal);
      }
    });
  }

  private void admitStale() {
    hasNewsAtMs = Long.MIN_VALUE;
    stale.forEach((seat, proposal) -> {
      if (!closed) {
        admitStored(seat, proposal);
      }
    });
    stale.clear();
  }
}
