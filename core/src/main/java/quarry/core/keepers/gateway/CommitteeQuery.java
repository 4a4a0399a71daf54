package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.keepers.consensus.ConsensusReplica;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Statements;
import quarry.core.keepers.seats.GatewayReplies;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Ballot;
import quarry.wire.JobRecord;
import quarry.wire.KeepersMessage;
import quarry.wire.KeepersMessage.Ask;
import quarry.wire.KeepersMessage.Tell;
import quarry.wire.Progress;
import quarry.wire.Refusal;
import quarry.wire.Stand;

/**
 * A gateway follows a job's chain to its latest committee, and collects what that says. It starts
 * from the peers closest to the job's place, which hold the job or know who does.
 */
public abstract class CommitteeQuery {
  /** Under the client's patience with one gateway. */
  public static final long LIMIT_MS = 1_700;

  static final long LONGEST_MS = 14_000;

  private static final long ROUND_MS = 800;
  private static final long ROUNDS_PER_WATCH = GatewayReplies.WATCH_MS / ROUND_MS - 1;

  final KeeperContext context;
  final GatewayRequest call;
  final Hash id;

  /** By seat, of the latest committee. */
  final Map<Integer, Tell> serving = new TreeMap<>();

  /** Its other seats that have answered. */
  final Map<Integer, Tell> catchingUp = new TreeMap<>();

  final Set<PeerId> asked = new LinkedHashSet<>();
  final Map<PeerId, Integer> ranks = new HashMap<>();
  final Set<PeerId> refusers = new HashSet<>();
  @Nullable Chain chain;
  Refusal refusal = Refusal.getDefaultInstance();

  /** Whether it asks only twice, and then to renew watches. In a crowd, repeats delay answers. */
  boolean isPatient;

  private final Set<PeerId> pulled = new HashSet<>();
  private final Set<Integer> seatsHeard = new HashSet<>();
  private int rounds;

  private int nextPullRound;

  CommitteeQuery(KeeperContext context, GatewayRequest call, Hash id, @Nullable Chain chain) {
    this.context = context;
    this.call = call;
    this.id = id;
    this.chain = chain;
  }

  /** Adds to the question for a peer, once the job's record is known. */
  abstract void complete(Ask.Builder ask, Chain chain, PeerId peer);

  /** Takes in what a holder of the job says. Returns whether to ask it again at once. */
  boolean hear(Chain chain, PeerId from, Tell tell) {
    return false;
  }

  /** Answers the call if enough is known. */
  abstract void conclude();

  /** How many keepers must answer, and so how many are asked at first. */
  int audience(FaultTolerance shape) {
    return Integer.MAX_VALUE;
  }

  /** A committee that is known is asked alone at first: it is nearly always the right one. */
  final void round() {
    FaultTolerance shape =
        chain == null ? FaultTolerance.of(context.charter(), 0) : chain.committee().shape();
    boolean widens = rounds > 0 && serving.size() < Math.min(audience(shape), shape.quorum());
    Set<PeerId> targets = new LinkedHashSet<>();
    if (chain != null) {
      targets.addAll(widens ? chain.committee().peers() : audienceOf(chain.committee()));
    }
    if (chain == null || widens) {
      // A job that none of the closest know may be with those beyond them that had room.
      int count =
          chain == null && rounds == 1
              ? KeeperContext.REACH
              : FaultTolerance.of(context.charter(), 0).size() + FirstCommitteeSearch.SPARES;
      targets.addAll(
          KeeperContext.peers(
              context.closest(id.a(), widens ? count : Math.min(count, audience(shape)))));
    }
    if (rounds % ROUNDS_PER_WATCH != 0) {
      targets.removeIf(this::isWatching);
    }
    if (!isPatient || rounds == 1 || rounds % ROUNDS_PER_WATCH == 0) {
      targets.forEach(peer -> ask(peer, false));
    }
    rounds++;
    call.after(ROUND_MS, this::round);
  }

  /** This peer goes first, and then those that have been asked anyway. */
  private List<PeerId> audienceOf(Committee committee) {
    return committee.peers().stream()
        .sorted(
            Comparator.comparingInt(
                peer -> peer.equals(context.self()) ? 0 : asked.contains(peer) ? 1 : 2))
        .limit(audience(committee.shape()))
        .toList();
  }

  /** Such a keeper tells of any change unasked. */
  private boolean isWatching(PeerId peer) {
    return chain != null
        && !hasMoreToAsk()
        && serving.containsKey(chain.committee().seatOf(peer))
        && ranks.getOrDefault(peer, 0) == rank();
  }

  final void receive(PeerId from, Tell tell) {
    if (!asked.contains(from)) {
      return;
    }
    if (tell.hasRecord()) {
      learn(tell.getRecord());
    }
    ranks.put(from, tell.getRank());
    if (tell.getRank() > rank() && rounds >= nextPullRound && pulled.add(from)) {
      // Each pull gets twice as long as the last, as a large result may be on its way.
      nextPullRound = rounds + (2 << Math.min(pulled.size() - 1, 3));
      ask(from, true);
    }
    int seat = chain == null ? -1 : chain.committee().seatOf(from);
    if (chain != null && seat >= 0) {
      note(chain, seat, tell);
    }
    if (chain != null && tell.getRank() > 0 && hear(chain, from, tell)) {
      ask(from, false);
    }
    conclude();
  }

  /** Whether more peers than may lie say that they have a later record. */
  final boolean isBehind() {
    long ahead = ranks.values().stream().filter(rank -> rank > rank()).count();
    return ahead > context.charter().getLyingKeepers();
  }

  /** The keepers that have said nothing, though the member list has them as alive. */
  final List<PeerId> awaited(Committee committee) {
    return committee.peers().stream()
        .filter(it -> committee.seatOf(it) >= 0)
        .filter(it -> !seatsHeard.contains(committee.seatOf(it)) && context.members().isAlive(it))
        .toList();
  }

  final List<Ballot> receipts() {
    List<Ballot> receipts = new ArrayList<>();
    serving.forEach((seat, tell) -> receipts.add(ConsensusReplica.ballot(seat, tell.getReceipt())));
    return receipts;
  }

  /** The furthest report that cannot be a liar's boast. Most keepers hear seldom of the work. */
  final Progress progress() {
    List<Progress> reports =
        (serving.isEmpty() ? catchingUp : serving)
            .values().stream()
                .filter(Tell::hasProgress)
                .map(Tell::getProgress)
                .sorted(
                    Comparator.comparingLong(CommitteeQuery::workOf)
                        .thenComparingLong(Progress::getMsSinceProgress)
                        .reversed())
                .toList();
    if (reports.isEmpty()) {
      return Progress.getDefaultInstance();
    }
    Progress furthest =
        reports.get(Math.min(context.charter().getLyingKeepers(), reports.size() - 1));
    Progress freshest =
        reports.stream().filter(it -> !it.getIsLagging()).findFirst().orElse(furthest);
    return furthest.toBuilder()
        .setWaitReason(reasonFor(furthest, freshest, reports))
        .setMsSinceProgress(freshest.getMsSinceProgress())
        .build();
  }

  /** The figures that are shown may stand still although the freshest keeper sees no wait. */
  private static String reasonFor(Progress shown, Progress freshest, List<Progress> reports) {
    if (!freshest.getWaitReason().isEmpty()) {
      return freshest.getWaitReason();
    }
    // While a close keeper sees progress, the figures that are shown are seldom far behind.
    long limitMs =
        Timings.EXPLAIN_MS + (freshest.getIsLagging() ? -Timings.TICK_MS : Timings.TICK_MS);
    boolean mayLag =
        reports.stream()
            .anyMatch(it ->
                Math.abs(workOf(it) - workOf(shown)) < Timings.LEAST_PROGRESS_MICROS
                    && it.getMsSinceProgress() >= limitMs);
    // One keeper may take regained work for progress, where another knows of the wait.
    return reports.stream()
        .filter(it -> !it.getIsLagging() && it.getMsSinceProgress() >= limitMs)
        .map(Progress::getWaitReason)
        .filter(reason -> !reason.isEmpty())
        .findFirst()
        .orElse(
            mayLag
                ? "some of its keepers have had no news of it lately, so these figures may lag"
                : "");
  }

  private static long workOf(Progress report) {
    return report.getCpuMicros() + report.getCheckCpuMicros();
  }

  private void note(Chain known, int seat, Tell tell) {
    Committee committee = known.committee();
    ByteString receipt = tell.getReceipt();
    seatsHeard.add(seat);
    if (!receipt.isEmpty() && tell.getRank() == rank()) {
      committee.verify(seat, Statements.receipt(id, known.epoch(), committee.token(seat)), receipt);
      serving.put(seat, tell);
      catchingUp.remove(seat);
    } else if (tell.getStatus() != Stand.Status.VOTING
        && tell.getRank() == rank()
        && !serving.containsKey(seat)) {
      catchingUp.put(seat, tell);
    }
    if (tell.hasRefusal()) {
      refusal = tell.getRefusal();
      refusers.add(committee.peers().get(seat));
    }
  }

  private void learn(JobRecord record) {
    Chain longer =
        chain == null ? Chain.verify(record, context.signatures()) : chain.extend(record);
    Malformed.unless(longer.id().equals(id), "a peer sent another job's record");
    if (longer.rank() == rank()) {
      return;
    }
    boolean first = chain == null;
    chain = longer;
    serving.clear();
    catchingUp.clear();
    seatsHeard.clear();
    nextPullRound = 0;
    pulled.clear();
    for (PeerId keeper : longer.hasEnded() ? List.<PeerId>of() : audienceOf(longer.committee())) {
      if (!first || !asked.contains(keeper) || ranks.containsKey(keeper) || hasMoreToAsk()) {
        ask(keeper, false);
      }
    }
  }

  /** Whether the question to a keeper differs from the one to a stranger. */
  abstract boolean hasMoreToAsk();

  private void ask(PeerId peer, boolean pull) {
    Ask.Builder ask = Ask.newBuilder().setJobId(id.bytes()).setKnownRank(rank()).setPull(pull);
    if (chain != null) {
      complete(ask, chain, peer);
    }
    asked.add(peer);
    context.send(peer, KeepersMessage.newBuilder().setAsk(ask));
  }

  private int rank() {
    return chain == null ? 0 : chain.rank();
  }
}
