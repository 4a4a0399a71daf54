package quarry.core.work;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.checks.FoldedItems;
import quarry.core.cores.LoadedJobs;
import quarry.core.graph.Node;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.Invariant;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.placement.JobContext;
import quarry.core.stealing.Demand;
import quarry.core.stealing.WorkMatcher;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.Progress;
import quarry.wire.Task;

/** This peer as a holder: it takes loans, and passes their lenders' messages on. */
final class Holdings {
  private static final int MAX_HOLDINGS = 20_000;
  private static final int MAX_EARLIER = 16;
  private static final int MAX_ENDED_JOBS = 4096;
  private static final int MAX_UNSTARTED_PER_SLOT = 4;

  private final JobContext.Services services;
  private final Env env;
  private final LoadedJobs loadedJobs;
  private final Function<Job, JobShare> newShare;

  /** By the first eight bytes of the job's ID. */
  private final Map<Long, JobShare> shares = new LinkedHashMap<>();

  private final Map<Long, Holding> byTicket = new HashMap<>();

  /** Loans whose code is on its way, each with the loans that it is to take over. */
  private final Map<Holding, List<LoanMessage.Ticket>> loading = new HashMap<>();

  /** Loans that have not had their first step started. */
  private final Set<Holding> arriving = new LinkedHashSet<>();

  final Lru<Hash, Boolean> endedJobs = new Lru<>(MAX_ENDED_JOBS);
  final ResultOutbox results;
  final LenderRecords lenders;
  private final LoanUsage borrowed = new LoanUsage();

  /** Each may cost a dial to a peer of the lender's choice. A lender that is ignored asks again. */
  private final ByteQuota takeOvers;

  /** The cores at work in the grid, and those of a researcher. */
  Function<OwnerId, Progress.Rivals.Builder> census = _ -> Progress.Rivals.newBuilder();

  private int count;

  Holdings(JobContext.Services services, LoadedJobs loadedJobs, Function<Job, JobShare> newShare) {
    this.services = services;
    this.loadedJobs = loadedJobs;
    this.newShare = newShare;
    env = services.env();
    results = new ResultOutbox(env);
    lenders = new LenderRecords(env);
    takeOvers = new ByteQuota(env.clock(), MAX_EARLIER, Timings.TICK_MS);
    env.monitor()
        .watchInvariants(
            this::checkInvariants,
            () -> count + shares.values().stream().mapToInt(it -> it.graph.size()).sum());
  }

  Collection<JobShare> shares() {
    return shares.values();
  }

  @Nullable JobShare shareOf(Job job) {
    return shareOf(job.id());
  }

  /** By the first eight bytes of the job's ID. */
  @Nullable JobShare shareOf(long job) {
    return shares.get(job);
  }

  @Nullable JobShare shareOf(Hash job) {
    JobShare share = shares.get(job.a());
    return share != null && share.job.id().equals(job) ? share : null;
  }

  List<Holding> all() {
    return shares.values().stream().flatMap(share -> share.holdings.values().stream()).toList();
  }

  @Nullable Holding byTicket(long ticket) {
    return byTicket.get(ticket);
  }

  int unstarted() {
    arriving.removeIf(it ->
        !(loading.containsKey(it)
            || it.share.placement.isReading(it.node())
            || it.share.placement.isUnstarted(it.node())));
    return arriving.size();
  }

  boolean isAccepting() {
    return unstarted() < MAX_UNSTARTED_PER_SLOT * services.scheduler().slots().count()
        && count < MAX_HOLDINGS;
  }

  void borrow(Identity lender, LoanMessage.Lend lend, WorkMatcher workMatcher) {
    Job job = loadedJobs.admit(lend.getSubmission());
    Malformed.unless(lend.getEarlierCount() <= MAX_EARLIER, "a loan backs up too many others");
    lend.getEarlierList().forEach(ticket -> PeerId.from(ticket.getHolder()));
    checkTerms(lend.getTerms());
    if (lend.hasOrigin()) {
      FoldedItems.check(lend.getOrigin());
    }
    if (job != null) {
      dropFalseRoot(job, lend);
    }
    JobShare share = job == null ? null : shares.get(job.id().a());
    Holding held =
        job == null || share == null ? null : share.holdings.get(job.taskId(lend.getTask()));
    if (job != null
        && share != null
        && share.placement.isLentTo(job.taskId(lend.getTask()), lender.peer())) {
      // Each would wait for the other.
      refuse(lender, lend);
      return;
    } else if (held != null) {
      heedRepair(held.share, lend);
      heedUnserved(held, lend);
      if (claim(held, lender, lend.getTicket(), lend.getTerms())
          && lend.getEarlierCount() > 0
          && !takeOvers.isSpent(lender.owner())
          && held.claims.mayMerge(lender.owner(), lend.getTicket())) {
        takeOvers.charge(lender.owner(), lend.getEarlierCount());
        if (lend.getAfterSplit()) {
          held.share.placement.expectRivals();
        }
        merge(held, lend.getEarlierList());
      }
      return;
    } else if (lend.getMerging()) {
      // The task is on its way here, or has just left. The lender's renewals will show which.
      return;
    }
    // Without its member list a newcomer finds neither homes nor holders, and would start afresh.
    boolean blind = lend.getAgeMs() != 0 && !services.standing().members().knowsWhoIsOnDuty();
    boolean welcome =
        lender.peer().equals(env.self().peer())
            ? job != null && lend.getTask().equals(job.body().getRoot())
            : workMatcher.claimAsked(lender.peer())
                && borrowed.hasRoomFor(lender.owner(), MAX_HOLDINGS - count);
    if (job == null
        || endedJobs.containsKey(job.id())
        || !welcome
        || blind
        || !isAccepting()
        || !env.trust().reliesOn(lender)
        || services.standing().distrusts(lender.owner())
        || byTicket.containsKey(lend.getTicket())
        || (share != null && !share.job.id().equals(job.id()))) {
      refuse(lender, lend);
    } else {
      take(
          lender,
          shares.computeIfAbsent(job.id().a(), _ -> newShare.apply(job)),
          lend,
          workMatcher);
    }
  }

  void renew(Identity lender, LoanMessage.Renew renew) {
    Malformed.unless(renew.getEntriesCount() <= 4 * MAX_HOLDINGS, "too many loans are renewed");
    var report = LoanMessage.Report.newBuilder();
    for (LoanMessage.Renew.Entry entry : renew.getEntriesList()) {
      checkTerms(entry.getTerms());
      JobShare share = shares.get(entry.getJob());
      Holding holding = share == null ? null : share.holdings.get(Hash.from(entry.getTaskId()));
      if (holding != null && claim(holding, lender, entry.getTicket(), entry.getTerms())) {
        report.addEntries(holding.report(entry.getTicket()));
      } else {
        report.addEntriesBuilder().setTicket(entry.getTicket());
      }
    }
    WorkMessages.send(env, lender.peer(), LoanMessage.newBuilder().setReport(report));
  }

  void hear(Identity from, LoanMessage.Leads leads) {
    JobShare share = shares.get(leads.getJob());
    if (share != null && share.job.reliesOn(from, env.trust())) {
      share.jobContext.jobQueue().leads().hear(from.peer(), leads.getLeadsList());
    }
  }

  void lacking(PeerId home, HomeMessage.Lacking lacking) {
    JobShare share = shareOf(Hash.from(lacking.getJobId()));
    Holding holding = share == null ? null : share.holdings.get(Hash.from(lacking.getTaskId()));
    if (holding != null) {
      holding.depositor.lacking(home, lacking.getTasksList());
    }
  }

  void release(Identity from, LoanMessage.Release release) {
    for (long ticket : release.getTicketsList()) {
      Holding holding = byTicket.get(ticket);
      if (holding != null && !holding.claims.isAnothers(ticket, from.peer())) {
        holding.release(ticket, release);
      }
    }
  }

  Holding open(JobShare share, Task task, boolean oneStep, long inheritedMs) {
    Holding holding = new Holding(this, share, task, oneStep, inheritedMs);
    share.holdings.put(holding.node().id(), holding);
    count++;
    return holding;
  }

  void forget(long ticket) {
    byTicket.remove(ticket);
  }

  void ended(Holding holding) {
    JobShare share = holding.share;
    share.holdings.remove(holding.node().id());
    if (loading.remove(holding) != null && needsPlace(holding.node())) {
      // A task here has come to wait for it meanwhile, and took it to have a place.
      share.graph.redo(holding.node());
    }
    arriving.remove(holding);
    borrowed.remove(holding);
    count--;
    if (share.holdings.isEmpty()) {
      shares.remove(share.job.id().a());
      services.scheduler().close(share.jobContext.jobQueue());
      for (; share.libraryUses > 0; share.libraryUses--) {
        loadedJobs.close(share.job);
      }
    }
  }

  /** A copy may be far behind, and would set the job back if it took the true holder over. */
  private void dropFalseRoot(Job job, LoanMessage.Lend lend) {
    JobShare share = lend.getMerging() || lend.getEarlierCount() == 0 ? null : shareOf(job);
    Holding root = share == null ? null : share.holdings.get(job.taskId(lend.getTask()));
    if (root != null
        && root.isJobRoot()
        && root.warrant.isLacking()
        && !root.claims.has(lend.getTicket())) {
      root.giveBack(LoanMessage.GiveBack.newBuilder());
      root.end(true);
    }
  }

  private void merge(Holding held, List<LoanMessage.Ticket> earlier) {
    List<LoanMessage.Ticket> waiting = loading.get(held);
    if (waiting == null) {
      held.share.placement.merge(held.node(), earlier, held.depositor.ageMs());
    } else if (waiting.size() < MAX_EARLIER) {
      waiting.addAll(earlier);
    }
  }

  private void refuse(Identity lender, LoanMessage.Lend lend) {
    var back = LoanMessage.GiveBack.newBuilder().setTicket(lend.getTicket());
    WorkMessages.send(env, lender.peer(), LoanMessage.newBuilder().setGiveBack(back));
  }

  private boolean claim(Holding holding, Identity lender, long ticket, LoanMessage.Terms terms) {
    boolean claimed =
        byTicket.getOrDefault(ticket, holding) == holding && holding.renew(lender, ticket, terms);
    if (claimed) {
      byTicket.put(ticket, holding);
    }
    return claimed;
  }

  private void take(
      Identity lender, JobShare share, LoanMessage.Lend lend, WorkMatcher workMatcher) {
    JobContext jobContext = share.jobContext;
    jobContext.times().heard(Integer.toUnsignedLong(lend.getLongestStepMs()));
    jobContext.suspects().hear(lend.getSuspectsList());

    jobContext.jobQueue().leads().hear(lender.peer(), lend.getLeadsList());
    if (lend.getExhaustive()) {
      share.graph.search().assumeExhaustive();
    }
    services
        .payloads()
        .heard(share.job, lend.getTask().getPayloadsList(), lender.peer(), lend.getStockList());
    heedRepair(share, lend);
    boolean isNew = share.graph.find(share.job.taskId(lend.getTask())) == null;
    long ageMs = Math.clamp(lend.getAgeMs(), 0, Integer.MAX_VALUE);
    Holding holding = open(share, lend.getTask(), lend.getOnTheSide(), ageMs);
    holding.root.setOnTheSide(lend.getOnTheSide());
    holding.root.setDecisive(lend.getDecisive());
    holding.root.setTroubled(lend.getTroubled());
    lend.getEarlierList().forEach(ticket -> holding.root.setPredecessor(ticket.getHolder()));
    if (!holding.isJobRoot()) {
      workMatcher.hosts(lender.peer(), share.job);
    }
    borrowed.add(holding, lender, lend);
    heedUnserved(holding, lend);
    claim(holding, lender, lend.getTicket(), lend.getTerms());
    holding.depositor.setOrigin(lend.getTerms().getLenderTaskId(), lend.getTrailList());
    if (isNew) {
      loading.put(holding, new ArrayList<>(lend.getEarlierList()));
    }
    // Until then its core is free for other loans.
    holding.warrant.whenFitToStart(
        lender,
        () -> {
          workMatcher.borrowed(lender, share.job);
          if (isNew) {
            load(holding, lender, lend, workMatcher);
          }
        });
  }

  private void load(
      Holding holding, Identity lender, LoanMessage.Lend lend, WorkMatcher workMatcher) {
    JobShare share = holding.share;
    arriving.add(holding);
    if (share.hasCode) {
      start(holding, lend, workMatcher, true);
    } else {
      share.libraryUses++;
      loadedJobs.open(
          share.job, lender.peer(), hasCode -> start(holding, lend, workMatcher, hasCode));
    }
  }

  private void start(
      Holding holding, LoanMessage.Lend lend, WorkMatcher workMatcher, boolean hasCode) {
    JobShare share = holding.share;
    share.hasCode |= hasCode;
    List<LoanMessage.Ticket> earlier = loading.remove(holding);
    if (earlier == null || !needsPlace(holding.node())) {
      return;
    } else if (!hasCode) {
      services.scheduler().cramp(share.jobContext.jobQueue());
      holding.fail(
          LoanMessage.GiveBack.newBuilder()
              .setLacksPayloads(true)
              .setTrouble("its code or inputs could not be fetched or stored"));
      return;
    } else if (lend.hasOrigin()) {
      share.jobContext.store().addOrigin(holding.node().id(), lend.getOrigin());
      share.placement.resume(holding.node(), earlier, holding.depositor.ageMs());
    } else if (lend.getAgeMs() != 0 || !earlier.isEmpty()) {
      share.placement.resume(holding.node(), earlier, holding.depositor.ageMs());
    } else {
      share.placement.place(holding.node());
    }
    if (holding.isJobRoot() && lend.getEarlierCount() == 0) {
      workMatcher.gather(new Demand(share.job, share.jobContext.jobQueue().attainedMicros()));
    }
    holding.watchStart();
  }

  /** While a loan waits to start, a parent here may come to share its task, and find its fact. */
  private static boolean needsPlace(Node node) {
    return !node.isDropped() && node.outcome() == null && !node.isOpen();
  }

  private static void heedRepair(JobShare share, LoanMessage.Lend lend) {
    if (lend.hasOrigin() && share.jobContext.store().beginRepair()) {
      List.copyOf(share.holdings.values()).forEach(it -> share.placement.doubt(it.root));
    }
  }

  private static void heedUnserved(Holding holding, LoanMessage.Lend lend) {
    if (lend.getUnservedCount() > 0 && holding.isJobRoot()) {
      holding.delivery.ask();
    }
  }

  private static void checkTerms(LoanMessage.Terms terms) {
    int size = terms.getLenderTaskId().size();
    Malformed.unless(size == 0 || size == Hash.BYTES, "a lender's task is not named by its ID");
    Malformed.unless(terms.getServed().size() <= Hash.BYTES, "a seat serves no peer");
  }

  private void checkInvariants() {
    int held = 0;
    for (JobShare share : shares.values()) {
      Invariant.holds(!share.holdings.isEmpty(), "a job goes with its last task");
      held += share.holdings.size();
      share.holdings.values().forEach(holding -> holding.waits.checkInvariants());
    }
    Invariant.holds(held == count, "held tasks are counted");
    Invariant.holds(
        byTicket.values().stream().noneMatch(Holding::isEnded), "a ticket goes with its task");
  }
}
