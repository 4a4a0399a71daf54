package quarry.core.stealing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.stealing.Workload.Surplus;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Progress;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Ask;
import quarry.wire.StealingMessage.Call;
import quarry.wire.StealingMessage.Claim;
import quarry.wire.StealingMessage.Introduction;
import quarry.wire.StealingMessage.Notice;
import quarry.wire.StealingMessage.Offer;
import quarry.wire.StealingMessage.Pledge;
import quarry.wire.StealingMessage.Usage;
import quarry.wire.StealingMessage.Watch;

/**
 * Finds work for idle cores, and cores for researchers who have too few: over lifelines first, and
 * through three trees of boards behind them. See docs/protocol/stealing.md.
 */
public final class Stealing implements WorkMatcher {
  /** The first tree hears of an idle core or a spare task after this long, the others later. */
  private static final long FIRST_LISTING_MS = 40;

  private static final long LISTING_STAGGER_MS = 120;

  /** By then gossip has taken an address everywhere. */
  private static final long NEW_ADDRESS_MS = 20_000;

  /** A peer that has just started or moved is still learning who is there, so it looks often. */
  private static final long YOUNG_MS = 3_000;

  private static final long YOUNG_LOOK_MS = 200;
  private static final long LOST_LOOK_MS = 40;

  private static final int MAX_REQUESTS_PER_OWNER_S = 2_000;
  private static final int COUNTED_OWNERS = 64;

  private final Env env;
  private final Members members;
  private final Workload workload;
  private final Shares shares;
  private final JobFetches fetches;
  private final WarmPeers warmPeers;
  private final HostSearch hostSearch;
  private final ColdLoans coldLoans;
  private final Thief thief;
  private final Lifelines lifelines;
  private final Pledges pledges;
  private final PledgedCores pledged;
  private final CoreRequests coreRequests;
  private final Victim victim;
  private final ShareRebalancer shareRebalancer;
  private final Boards boards;
  private final List<BoardEntry> listings = new ArrayList<>(BoardPosition.TREES);
  private final Lru<OwnerId, Integer> requests = new Lru<>(COUNTED_OWNERS);
  private long requestsSecond;
  private Member.@Nullable Presence presence;
  private long movedMs;
  private long lookedWallMs;
  private int knownPeers;

  /** Lending calls {@link #changed} back, in the middle of an answer. */
  private boolean lending;

  /** Whether the loan that is arriving is one for which a step pauses. */
  private boolean madeRoom;

  public Stealing(Env env, Members members, Workload workload) {
    this.env = env;
    this.members = members;
    this.workload = workload;
    shares = new Shares(env.clock(), env.trust()::sharesOf);
    lifelines = new Lifelines(env, members);
    warmPeers = new WarmPeers(env, members);
    fetches = new JobFetches(env, members, shares, warmPeers);
    hostSearch = new HostSearch(env, members, warmPeers);
    coldLoans = new ColdLoans(env, members, warmPeers, this::changed);
    thief = new Thief(env, members, workload, lifelines, fetches);
    pledges = new Pledges(env, workload, thief);
    pledged = new PledgedCores(env);
    coreRequests =
        new CoreRequests(env, members, lifelines, fetches, warmPeers, pledged, this::changed);
    shareRebalancer =
        new ShareRebalancer(env, members, workload, shares, fetches, lifelines, warmPeers, thief);
    victim = new Victim(env, members, workload, shares, fetches, lifelines, warmPeers, coldLoans);
    boards = new Boards(env, members);
  }

  public void start() {
    movedMs = env.clock().nowMs();
    Subject subject = new Subject();
    int first = env.random().nextInt(BoardPosition.TREES);
    for (int tree = 0; tree < BoardPosition.TREES; tree++) {
      long delayMs = FIRST_LISTING_MS + LISTING_STAGGER_MS * ((first + tree) % BoardPosition.TREES);
      listings.add(new BoardEntry(env, members, subject, tree, delayMs));
    }
    keepLooking();
  }

  @Override
  public void changed() {
    if (lending) {
      return;
    }
    warmPeers.announce();
    List<Surplus> surplus = pushToPledged();
    coldLoans.changed(surplus);
    List<Demand> running = workload.running();
    running.forEach(step -> fetches.used(step.job()));
    shares.changed(running, surplus);
    thief.seek();
    pledges.changed();
    victim.changed(surplus);
    coreRequests.changed(surplus);
    listings.forEach(BoardEntry::changed);
  }

  @Override
  public boolean claimAsked(PeerId lender) {
    boolean wanted = thief.claimAsked(lender) || pledges.takesPush(lender);
    madeRoom = !wanted && pledges.makesRoom(lender);
    return wanted || madeRoom;
  }

  @Override
  public void borrowed(Identity lender, Job job) {
    if (workload.idleSlots() == 0) {
      fetches.yieldedTo(job);
    }
    fetches.used(job);
    // Its first batch is not to wait for the names of its checkers.
    hostSearch.hosts(job.owner());
    thief.borrowed(lender.peer());
    shareRebalancer.borrowed(lender.peer(), job.owner());
    if (madeRoom) {
      coreRequests.joined(job);
    }
  }

  @Override
  public int pledgingPeers() {
    return pledged.peers();
  }

  @Override
  public boolean isOutrun(Job job) {
    return pledged.outrun(workload.speedOn(job.id()));
  }

  @Override
  public int pledgeTo(PeerId lender, Job job) {
    return pledges.raiseWithResult(lender, job.id());
  }

  @Override
  public void freed(Identity holder, int cores) {
    pledged.freed(holder.peer(), cores);
  }

  @Override
  public void gather(Demand demand) {
    coreRequests.gather(demand);
  }

  @Override
  public int thievesWaiting() {
    return pledged.cores() + victim.thievesWaiting();
  }

  @Override
  public long rank(OwnerId researcher) {
    return shares.rank(researcher);
  }

  @Override
  public boolean isWorthHosting(Demand demand) {
    return workload.admits(demand.researcher(), demand.attainedMicros())
        && coldLoans.allow(env.self().peer(), Long.MIN_VALUE, demand);
  }

  @Override
  public List<PeerId> warmFor(OwnerId researcher) {
    return warmPeers.of(researcher);
  }

  @Override
  public List<PeerId> loadedFor(Job job) {
    boolean isAlone =
        workload.surplus().stream().allMatch(it -> it.demand().job().id().equals(job.id()));
    return warmPeers.withLoaded(job, isAlone && !fetches.divideTheGrid());
  }

  @Override
  public long sendsTo(PeerId peer, Job job) {
    return warmPeers.sendsTo(peer, job, false);
  }

  @Override
  public void hosts(PeerId peer, Job job) {
    warmPeers.hosts(peer, job);
  }

  @Override
  public void refusedBy(PeerId peer, OwnerId researcher) {
    warmPeers.refusedBy(peer, researcher);
  }

  @Override
  public boolean isGridLarge() {
    return members.size() > Lifelines.SMALL_GRID;
  }

  @Override
  public boolean isGridDivided() {
    return fetches.divideTheGrid();
  }

  @Override
  public void needsCheckers(OwnerId researcher) {
    hostSearch.hosts(researcher);
  }

  @Override
  public boolean isHosting(OwnerId researcher) {
    return hostSearch.isHosting(researcher);
  }

  @Override
  public void checksFor(PeerId host, Job job) {
    warmPeers.hosts(host, job);
    if (fetches.divideTheGrid()) {
      lifelines.workedWith(host);
    }
  }

  @Override
  public boolean isOwed(OwnerId researcher) {
    return shares.isOwed(researcher);
  }

  @Override
  public Progress.Rivals.Builder rivalsOf(OwnerId researcher) {
    return Progress.Rivals.newBuilder()
        .setGridCores(shares.isCounted(researcher) ? (int) Math.round(shares.total()) : 0)
        .setResearcherCores(
            (int) Math.round(shares.allCores(researcher) * shares.sharesOf(researcher)));
  }

  @Override
  public int likelyCores(OwnerId researcher) {
    // A researcher who is new here may have the usual share, or all of a grid that was idle.
    return shares.isCounted(researcher)
        ? rivalsOf(researcher).getResearcherCores()
        : (int) Math.max(shares.level(), members.size() - shares.total());
  }

  @Override
  public boolean isRich(OwnerId researcher) {
    return shares.isRich(researcher);
  }

  public void receive(Identity from, StealingMessage message) {
    if (StealingMessages.namesTenants(message.getKindCase()) && env.trust().reliesOn(from)) {
      warmPeers.heard(from.peer(), message.getTenantsList());
    }
    switch (message.getKindCase()) {
      case MOVED -> {}
      case ASK -> asked(from, message.getAsk());
      case WATCH -> watched(from, message.getWatch());
      case SHORTFALL ->
          thief.fellShort(
              from.peer(),
              checkCount(message.getShortfall().getTasks()),
              message.getShortfall().getParked());
      case OFFER -> offered(from, message.getOffer());
      case CLAIM -> claimed(from, message.getClaim());
      case CALL -> called(from, message.getCall());
      case PLEDGE -> pledged(from, message.getPledge());
      case PASS -> victim.passed(from.peer());
      case INTRODUCTION -> introduced(from, message.getIntroduction());
      case REPORT -> {
        boards.reported(from, message.getReport());
        return;
      }
      case NOTICE -> noticed(from.peer(), message.getNotice());
      case WHO_HOSTS -> {
        if (admits(from)) {
          hostSearch.asked(from.peer(), message.getWhoHosts());
        }
      }
      case HOSTS -> hostSearch.answered(from.peer(), message.getHosts());
      case LOST -> {
        if (admits(from)) {
          BoardLocator.answer(env, members, from.peer(), message.getLost());
        }
      }
      case DIRECTIONS -> {
        BoardPosition board = BoardPosition.from(message.getDirections().getBoard());
        listings.get(board.tree()).directed(from.peer(), board, message.getDirections());
      }
      case KIND_NOT_SET -> env.monitor().count("stealing_messages_unknown", 1);
    }
    changed();
    if (thievesWaiting() > victim.tasks()) {
      workload.thievesArrived();
    }
  }

  public void unreachable(PeerId peer) {
    thief.unreachable(peer);
    pledges.unreachable(peer);
    pledged.unreachable(peer);
    victim.passed(peer);
    boards.unreachable(peer);
    listings.forEach(listing -> listing.unreachable(peer));
    changed();
  }

  private void asked(Identity from, Ask ask) {
    checkCount(ask.getTasks());
    OwnerId researcher = ask.getResearcher().isEmpty() ? null : OwnerId.from(ask.getResearcher());
    env.monitor().count("stealing_requests_received", 1);
    if (admits(from)) {
      lending = true;
      try {
        victim.asked(from, ask, researcher);
      } finally {
        lending = false;
      }
    }
  }

  /** Returns what is left. */
  private List<Surplus> pushToPledged() {
    List<Surplus> surplus = workload.surplus();
    int tasks = 0;
    for (Surplus spare : surplus) {
      tasks += spare.tasks();
    }
    lending = true;
    try {
      return pledged.push(tasks, this::push) == 0 ? surplus : workload.surplus();
    } finally {
      lending = false;
    }
  }

  private @Nullable Demand push(Identity to, Room room, @Nullable Hash job) {
    Room there = room.on(to.peer(), members);
    return victim.lend(
        to,
        demand ->
            there.fits(demand)
                && coldLoans.allow(to.peer(), Long.MIN_VALUE, demand)
                && (job == null
                    ? coreRequests.hasGathered(demand.job())
                        || fetches.isWorthFetching(demand, to.peer(), false)
                    : job.equals(demand.job().id())));
  }

  private void called(Identity from, Call call) {
    Hash.from(call.getJobId());
    OwnerId researcher = OwnerId.from(call.getResearcher());
    Malformed.unless(call.getAttainedMicros() >= 0, "a call's numbers are out of range");
    if (admits(from)) {
      pledges.called(
          from.peer(),
          call.getInCircle() && !fetches.mayFetchFor(researcher)
              ? call.toBuilder().clearInCircle().build()
              : call);
    }
  }

  private void pledged(Identity from, Pledge pledge) {
    if (admits(from)) {
      pledged.pledged(from, pledge);
      if (!pledge.getJobId().isEmpty()) {
        coreRequests.answered(Hash.from(pledge.getJobId()));
      }
    }
  }

  private void watched(Identity from, Watch watch) {
    env.monitor().count("stealing_requests_received", 1);
    if (admits(from)) {
      victim.watched(from, watch);
    }
  }

  private void offered(Identity from, Offer offer) {
    if (admits(from)) {
      thief.offered(from.peer(), offer);
    }
  }

  private void claimed(Identity from, Claim claim) {
    OwnerId researcher = OwnerId.from(claim.getResearcher());
    Malformed.unless(
        claim.getCenticores() >= 0 && claim.getOwedMs() >= 0, "a claim's numbers are out of range");
    if (admits(from)) {
      shareRebalancer.claimed(from.peer(), researcher, claim);
    }
  }

  private void introduced(Identity from, Introduction introduction) {
    if (!admits(from)) {
      return;
    }
    if (introduction.hasVictim()) {
      thief.introduced(from.peer(), PeerId.from(introduction.getVictim()), introduction.getOffer());
    } else {
      boards.introduce(from.peer(), introduction);
    }
  }

  private void noticed(PeerId board, Notice notice) {
    int tree = BoardPosition.from(notice.getBoard()).tree();
    Boards.checkNames(notice.getThievesList());
    CoreUsage.check(notice.getUsage(), CoreUsage.MAX_ROWS, Integer.MAX_VALUE);
    if (notice.hasFrom()) {
      boards.noticed(board, notice);
    } else if (listings.get(tree).heard(board, notice)) {
      victim.named(tree, board, notice.getThievesList());
      if (notice.hasUsage()) {
        shares.heard(tree, notice.getUsage());
        shareRebalancer.counted(victim.findsIdlePeers());
        coreRequests.counted(workload.surplus(), shares);
      }
    }
  }

  /** Whether to act on a request or an offer: not on a shunned owner's, nor on a flood. */
  private boolean admits(Identity from) {
    long second = env.clock().nowMs() / 1000;
    if (second != requestsSecond) {
      requestsSecond = second;
      requests.clear();
    }
    if (requests.merge(from.owner(), 1, Integer::sum) > MAX_REQUESTS_PER_OWNER_S) {
      env.monitor().count("stealing_requests_over_quota", 1);
      return false;
    }
    return env.trust().reliesOn(from);
  }

  /** Notices what the member list does not announce: new neighbours and boards, and a move. */
  private void lookAround() {
    long nowMs = env.clock().nowMs();
    Member self = members.find(env.self().peer());
    if (self != null && !self.presence().equals(presence)) {
      presence = self.presence();
      movedMs = nowMs;
    }
    // A peer that has slept has lost its links, though it may announce the same relays.
    boolean hasSlept = env.clock().wallMs() - lookedWallMs > YOUNG_MS;
    lookedWallMs = env.clock().wallMs();
    movedMs = members.settled() && !hasSlept ? movedMs : nowMs;
    boolean young = nowMs < movedMs + YOUNG_MS;
    // A few members more or fewer can move all the boards of a small grid.
    if (young || (members.size() != knownPeers && BoardPosition.bitsFor(knownPeers) <= 1)) {
      listings.forEach(BoardEntry::review);
    }
    knownPeers = members.size();
    lifelines.lookAround();
    changed();
  }

  private void keepLooking() {
    try {
      lookAround();
    } finally {
      if (env.clock().nowMs() < movedMs + YOUNG_MS) {
        env.clock().after(members.settled() ? YOUNG_LOOK_MS : LOST_LOOK_MS, this::keepLooking);
      } else {
        env.clock().atTick(this::keepLooking);
      }
    }
  }

  private static int checkCount(int tasks) {
    Malformed.unless(tasks > 0 && tasks <= Thief.MAX_TASKS_ASKED, "a task count is out of range");
    return tasks;
  }

  private final class Subject implements BoardEntry.Subject {
    @Override
    public long idleSinceMs() {
      return thief.takesAnyJobFromMs();
    }

    @Override
    public long spareSinceMs() {
      return victim.spareSinceMs();
    }

    @Override
    public int thievesWanted() {
      return victim.thievesWanted();
    }

    @Override
    public boolean hasOnlyBackups() {
      return victim.hasOnlyBackups();
    }

    @Override
    public int memoryMib() {
      return victim.memoryMib();
    }

    @Override
    public int cost() {
      return victim.cost();
    }

    @Override
    public int heapMib() {
      return thief.room().heapMib();
    }

    @Override
    public boolean isBusy() {
      return shares.isBusy();
    }

    @Override
    public boolean hasNewResearcher(int tree) {
      return shares.hasNewcomer(tree);
    }

    @Override
    public boolean hasSpareTasks(long researcher) {
      return workload.surplus().stream()
          .anyMatch(it -> it.tasks() > 0 && it.demand().researcher().key().a() == researcher);
    }

    @Override
    public boolean hasNewAddress() {
      return env.clock().nowMs() < movedMs + NEW_ADDRESS_MS;
    }

    @Override
    public Usage usage() {
      return shares.usage(workload.running(), workload.surplus());
    }
  }
}
