package quarry.core.stealing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.stealing.Workload.Surplus;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Ask;
import quarry.wire.StealingMessage.Claim;

/**
 * Moves busy cores from researchers who have many to those who have few, and from a researcher's
 * later jobs to their first.
 *
 * <p>Every peer sees the same census, a second or two late. If all acted on it at once the shares
 * would swing, so each acts only by chance, and otherwise keeps to the order that it has.
 */
final class ShareRebalancer {

  /** A core changes sides only for a gain of this ratio: it costs a warm-up. */
  private static final double WORTH_RATIO = 1.15;

  /** The chance of a local change of turn at each census, for a gain of 100%. */
  private static final double TURN_CHANCE = 0.05;

  /**
   * Where shares are small, each peer must act sooner: the chance is so many cores over a share.
   */
  private static final double SMALL_SHARE_TURN_CORES = 3.3;

  /** Claims at each census for each e-fold of debt; more where a share is only a few cores. */
  private static final double CLAIMS_PER_DEBT = 0.3;

  private static final double SMALL_SHARE_CLAIMS = 6;

  /**
   * The pace rises by its first value in each so long that a debt lasts, up to a limit. Short loans
   * give their cores back, and would otherwise hold a job at half its share.
   */
  private static final double URGING_MS = 2_000;

  private static final double MOST_URGENCY = 4;

  /**
   * Strangers fetch a job that has hosts only for a share that misses its mark by so many cores,
   * for so long.
   */
  private static final double ROUGH_CORES = 1.5;

  private static final long HOSTS_FIRST_MS = 10_000;

  /** Strangers grant most claims, and at the full pace the shares would swing. */
  private static final double STRANGERS_PART = 0.25;

  /**
   * A busy peer starts a worker for a researcher who has missed the core time of so many, for each
   * peer that has one already and could serve them instead.
   */
  private static final int OWED_STARTS = 15;

  private static final int MAX_CLAIMS = 8;
  private static final long CLAIM_GAP_MS = 100;

  /** The chance of leaving a rich researcher at each census, for each e-fold above the mark. */
  private static final double LEAVE_CHANCE = 1;

  /** A loan cannot be lent on before its first step, so it goes only where a core frees soon. */
  static final long SOON_MS = 150;

  /** A claim is a researcher's, and gets none of the favours of a small job. */
  private static final long LARGE_JOB_MICROS = Long.MAX_VALUE / 64;

  /** A busy peer grants at most one claim in this time. */
  private static final long GRANT_GAP_MS = 250;

  private final Env env;
  private final Members members;
  private final Workload workload;
  private final Shares shares;
  private final JobFetches fetches;
  private final Lifelines lifelines;
  private final WarmPeers warmPeers;
  private final Thief thief;

  private @Nullable PeerId askedForPoorer;
  private long grantedMs;
  private long claimedMs;

  ShareRebalancer(
      Env env,
      Members members,
      Workload workload,
      Shares shares,
      JobFetches fetches,
      Lifelines lifelines,
      WarmPeers warmPeers,
      Thief thief) {
    this.warmPeers = warmPeers;
    this.lifelines = lifelines;
    this.fetches = fetches;
    this.env = env;
    this.members = members;
    this.workload = workload;
    this.shares = shares;
    this.thief = thief;
    grantedMs = env.clock().nowMs() - GRANT_GAP_MS;
    claimedMs = env.clock().nowMs() - CLAIM_GAP_MS;
  }

  /** A new census has come. No busy core is claimed while idle ones can be had. */
  void counted(boolean findsIdlePeers) {
    if (env.clock().nowMs() < claimedMs + CLAIM_GAP_MS) {
      return;
    }
    claimedMs = env.clock().nowMs();
    List<Surplus> surplus =
        workload.surplus().stream()
            .filter(spare -> shares.isCounted(spare.demand().researcher()))
            .sorted(Comparator.comparing(Surplus::demand, shares.poorestFirst()))
            .toList();
    List<Demand> running = workload.running();
    surplus.stream()
        .filter(spare -> spare.tasks() > 0)
        .findFirst()
        .ifPresent(poorest -> reconsider(poorest.demand(), running));
    leaveTheRich(
        running.stream()
            .mapToDouble(demand -> shares.allCores(demand.researcher()))
            .max()
            .orElse(0));
    int budget = findsIdlePeers ? 0 : MAX_CLAIMS;
    Set<OwnerId> served = new HashSet<>();
    for (Surplus spare : surplus) {
      if (served.add(spare.demand().researcher())) {
        boolean runsHere =
            running.stream()
                .anyMatch(other ->
                    other.researcher().equals(spare.demand().researcher())
                        && other.turn() <= spare.demand().turn());
        budget -= claim(spare, runsHere, budget);
      }
    }
  }

  void claimed(PeerId lender, OwnerId researcher, Claim claim) {
    double cores =
        Math.max(claim.getCenticores() / 100.0, shares.gridCores(researcher, claim.getTurn()));
    boolean yields =
        grantedMs + GRANT_GAP_MS <= env.clock().nowMs()
            && (workload.waitMs() <= SOON_MS + claim.getOwedMs() / 8
                || workload.yieldsTo(researcher, 0, LARGE_JOB_MICROS))
            && outweighs(cores);
    if ((yields || thief.hasUnclaimedSlot())
        && workload.admits(researcher, LARGE_JOB_MICROS)
        && isWorthServing(researcher, cores, claim.getOwedMs())
        && thief.askWhileBusy(
            lender,
            Ask.newBuilder()
                .setResearcher(researcher.bytes())
                .addAllOnlyFor(
                    (thief.hasUnclaimedSlot() && !claim.getBackup())
                            || fetches.mayFetchFor(researcher)
                        ? List.of()
                        : fetches.preferredJobs())
                .setBackups(claim.getBackup()))) {
      grantedMs = env.clock().nowMs();
      shares.favour(researcher);
      env.monitor().count("stealing_claims_granted", 1);
    }
  }

  void borrowed(PeerId lender, OwnerId researcher) {
    if (lender.equals(askedForPoorer)) {
      askedForPoorer = null;
      shares.favour(researcher);
    }
  }

  private boolean isWorthServing(OwnerId researcher, double cores, long owedMs) {
    long startsMs = OWED_STARTS * env.workers().tenants().startMs();
    if (startsMs == 0 || warmPeers.has(env.self().peer(), researcher)) {
      return true;
    }
    int warm = warmPeers.of(researcher).size();
    // Those peers cannot relieve a researcher here who has more cores than all of them.
    int instead = richest(workload.running()) > 1 + warm ? 0 : warm;
    return Math.max(0, shares.level() - cores) * owedMs >= startsMs * Math.max(1, instead);
  }

  /** Random claims seldom hit the last few percent of the grid that a flooder holds. */
  private void leaveTheRich(double cores) {
    double level = shares.level();
    double mark = Shares.RICH_ABOVE * level + 1;
    if (level <= 0
        || cores <= mark
        || env.random().nextDouble() >= LEAVE_CHANCE * StrictMath.log(cores / mark)
        || workload.waitMs() > SOON_MS
        // The request would hold an idle core, which may be pledged.
        || workload.idleSlots() > 0
        || !outweighs(level)) {
      return;
    }
    boolean mayFetch =
        !fetches.divideTheGrid() || (cores > mark + ROUGH_CORES && fetches.mayFetchForAnyone());
    Ask.Builder ask =
        Ask.newBuilder()
            .addAllOnlyFor(mayFetch ? List.of() : fetches.preferredJobs())
            .setBelowCenticores((int) (100 * level));
    thief.idleMs().ifPresent(ask::setIdleMs);
    Optional<PeerId> lender =
        mayFetch
            ? members.sample(1, _ -> true).stream().map(Member::peer).findFirst()
            : lifelines.anyColleague();
    if (lender.isPresent() && thief.askWhileBusy(lender.get(), ask)) {
      askedForPoorer = lender.get();
    }
  }

  /** By chance, lets a researcher whose tasks wait here go before those who run. */
  private void reconsider(Demand poorest, List<Demand> running) {
    double cores = shares.gridCores(poorest);
    double gain = (richest(running) - worth(cores)) / (cores + 0.1);
    // Few others can act in the place of a machine that is itself about as large as a share.
    double chance =
        Math.max(
                TURN_CHANCE,
                fetches.divideTheGrid() ? SMALL_SHARE_TURN_CORES / (1 + shares.level()) : 0)
            + (running.size() - 1) / (4 * (1 + cores));
    if (env.trust().inForce().getSharesCount() > 0) {
      // The many peers of a large share would together give a small one far more than it lacks.
      gain =
          Math.min(1, gain)
              / running.stream().mapToInt(it -> shares.sharesOf(it.researcher())).max().orElse(1);
    }
    if (gain > 0 && env.random().nextDouble() < gain * chance) {
      shares.favour(poorest.researcher());
    }
  }

  /**
   * Offers random peers the tasks of a researcher who is owed cores, and says how many. The pace
   * follows the logarithm of the debt: fast from afar, and slow near the mark.
   */
  private int claim(Surplus spare, boolean runsHere, int most) {
    double cores = shares.gridCores(spare.demand());
    double level = shares.level();
    boolean owed = cores < Shares.OWED_BELOW * level;
    long owedMs = shares.owedMs(spare.demand().researcher(), owed);
    // Peers that only hold some of the tasks can far outnumber those that run them.
    if (!owed || (!runsHere && cores >= level / 2)) {
      return 0;
    }
    double debt = StrictMath.log(level / Math.max(cores, Math.min(0.5, level / 4)));
    double urgency = Math.min(MOST_URGENCY, 1 + (double) owedMs / URGING_MS);
    double due = urgency * debt * (CLAIMS_PER_DEBT + SMALL_SHARE_CLAIMS / (1 + level));
    int count = Math.min(most, (int) (due + env.random().nextDouble()));
    Claim.Builder claim =
        Claim.newBuilder()
            .setResearcher(spare.demand().researcher().bytes())
            .setCenticores((int) (100 * cores))
            .setOwedMs(Math.clamp(owedMs, 0, Integer.MAX_VALUE))
            .setTurn(spare.demand().turn())
            .setBackup(spare.tasks() == 0);
    boolean isNeedy =
        spare.tasks() > 0
            && owedMs >= HOSTS_FIRST_MS
            && (cores == 0 || cores + ROUGH_CORES < Shares.OWED_BELOW * level);
    for (PeerId peer :
        count == 0 ? List.<PeerId>of() : drawClaimed(spare, count, urgency, isNeedy)) {
      env.monitor().count("stealing_claims_sent", 1);
      StealingMessages.send(env, peer, StealingMessage.newBuilder().setClaim(claim));
    }
    return count;
  }

  /** Those who have a worker for the job, and strangers unless those will do. */
  private List<PeerId> drawClaimed(Surplus spare, int count, double urgency, boolean isNeedy) {
    Demand demand = spare.demand();
    List<PeerId> warm = new ArrayList<>(warmPeers.of(demand.researcher()));
    Collections.shuffle(warm, env.random());
    double part =
        !fetches.divideTheGrid() || fetches.standsStill(demand)
            ? 1
            : isNeedy || (spare.tasks() > 0 && fetches.lacksHosts(demand))
                ? STRANGERS_PART / urgency
                : 0;
    int asked = (int) (part * count + env.random().nextDouble());
    List<Member> strangers = members.sampleWith(demand.job().runtime(), asked, _ -> true);
    return Stream.concat(warm.stream().limit(count), strangers.stream().map(Member::peer))
        .distinct()
        .toList();
  }

  /** Whether a researcher with so many cores deserves one from here, before any who waits here. */
  private boolean outweighs(double cores) {
    return richest(workload.running()) > worth(cores)
        && workload.surplus().stream()
            .noneMatch(spare -> spare.tasks() > 0 && shares.gridCores(spare.demand()) <= cores);
  }

  private double richest(List<Demand> running) {
    return running.stream().mapToDouble(shares::gridCores).max().orElse(0);
  }

  private static double worth(double cores) {
    return WORTH_RATIO * cores + 0.1;
  }
}
