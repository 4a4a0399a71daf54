package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Blobs;
import quarry.core.checks.BatchAuditor;
import quarry.core.checks.Certifier;
import quarry.core.checks.Checker;
import quarry.core.checks.SelfTest;
import quarry.core.checks.VoteThreshold;
import quarry.core.cores.InputFetcher;
import quarry.core.cores.JobQueue;
import quarry.core.cores.LastTries;
import quarry.core.cores.LoadedJobs;
import quarry.core.cores.LongSteps;
import quarry.core.cores.NoCoreReasons;
import quarry.core.cores.Scheduler;
import quarry.core.facts.Defences;
import quarry.core.facts.FactStore;
import quarry.core.facts.LieProofs;
import quarry.core.facts.Provenance;
import quarry.core.homes.CheckpointWriter;
import quarry.core.homes.Home;
import quarry.core.homes.LedgerLookups;
import quarry.core.homes.LedgerPeeks;
import quarry.core.homes.OrphanedCheckDeposits;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.FollowedClock;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.Lender;
import quarry.core.mail.Clerk;
import quarry.core.members.Bulletins;
import quarry.core.members.Eligibility;
import quarry.core.members.Members;
import quarry.core.payloads.Payloads;
import quarry.core.placement.JobContext;
import quarry.core.stealing.Demand;
import quarry.core.stealing.WorkMatcher;
import quarry.core.stealing.Workload;
import quarry.core.tiles.TilingWorkers;
import quarry.model.Hash;
import quarry.wire.CheckMessage;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.MailMessage;
import quarry.wire.SpecimenMessage;
import quarry.wire.WorkMessage;

/**
 * Wires the work core together: this peer as holder, lender, home and checker. Every event, be it a
 * message, a timer or a step's report, changes state and then ends in {@link #settle}. Only a
 * routine message that has changed no job does not.
 */
public final class Work {
  /** One question about an end goes to each of the job's keepers. */
  private static final int REPEATS_PER_END = 8;

  private static final int LEAST_REPEATS = 32;

  /** Time alone changes which step should have a core, so no settling holds for longer. */
  private static final long SETTLED_MS = 50;

  private final Env env;
  private final CpuMeter meter;
  private final Scheduler scheduler;
  private final LieProofs lies;
  private final Provenance provenance;
  private final Certifier certifier;
  private final Checker checker;
  private final BatchAuditor batchAuditor;
  private final SelfTest selfTest;
  private final Lender lender;
  private final Home home;
  private final CheckpointWriter checkpoints;
  private final LedgerLookups ledgerLookups;
  private final PartScreen partScreen;
  private final LedgerPeeks glances;
  private final Holdings holdings;
  private final Handover handover;
  private final Pause pause;
  private final WorkerNotes notes;
  private final Sponsor sponsor;
  private final Quarantines quarantines;
  private final Clerk clerk;
  private final OutcomeGate gate;
  private final KeptRoots roots;
  private final Offers offers;
  private final Map<Hash, Job> maybeEnded = new LinkedHashMap<>();
  private @Nullable WorkMatcher finder;
  private @Nullable KeeperRecords keepers;
  private long awakeAtMs;
  private long settledMs = Long.MIN_VALUE;
  private boolean ticking;
  private boolean waking;
  private boolean settling;

  public Work(
      Env plain,
      Members members,
      Bulletins bulletins,
      Blobs blobs,
      Payloads payloads,
      Defences defences) {
    meter = new CpuMeter(plain, new MeterRoutes());
    Env metered = meter.metered();
    env =
        metered
            .withClock(new FollowedClock(plain.clock(), this::settle))
            .withWorkers(
                new TilingWorkers(
                    new LastTries(new LongSteps(metered.workers(), plain.clock()), plain.clock()),
                    plain.clock()));
    Eligibility standing = new Eligibility(env, members);
    lies = new LieProofs(plain, bulletins);
    provenance = new Provenance(standing, lies, defences);
    VoteThreshold scrutiny = new VoteThreshold(env, lies, defences);
    scheduler = new Scheduler(env, payloads, this::settle);
    LoadedJobs library = new LoadedJobs(plain, blobs, this::settle);
    certifier =
        new Certifier(env, standing, scheduler, library, payloads, scrutiny, lies, defences);
    checker =
        new Checker(
            env,
            scheduler,
            library,
            certifier,
            new OrphanedCheckDeposits(env, members)::offer,
            this::stopIfEnded);
    batchAuditor = new BatchAuditor(env, certifier.mail, library, checker);
    selfTest = new SelfTest(bulletins, certifier, provenance, this::doubt);
    if (defences.specimens()) {
      certifier.onProof(selfTest::publish);
    }
    lender = new Lender(env, standing);
    home = new Home(plain, members, provenance, payloads);
    checkpoints = new CheckpointWriter(plain, members);
    ledgerLookups = new LedgerLookups(env, members);
    partScreen = new PartScreen(plain, certifier.mail, selfTest);
    glances = new LedgerPeeks(plain, members, provenance, partScreen);
    var services =
        new JobContext.Services(
            env,
            standing,
            scheduler,
            payloads,
            lender,
            ledgerLookups,
            checkpoints,
            certifier.foldedItems(),
            scrutiny,
            () -> finder().thievesWaiting(),
            () -> finder().pledgingPeers(),
            job -> finder().isOutrun(job));
    holdings =
        new Holdings(
            services, library, job -> new JobShare(services, certifier, selfTest, provenance, job));
    handover = new Handover(env, holdings);
    pause = new Pause(env.clock(), scheduler.slots(), checker, handover);
    notes = new WorkerNotes(env);
    sponsor = new Sponsor(env, lender, holdings, standing, this::keepers);
    StartupDetector arrivals = new StartupDetector(env.clock(), members);
    quarantines =
        new Quarantines(
            env,
            selfTest,
            provenance,
            new DisputeStore(plain, lies),
            id -> keepers().holdsEndOf(id),
            certifier.outbox);
    clerk = new Clerk(plain, members, certifier.mail);
    gate = new OutcomeGate(env.clock(), quarantines);
    roots =
        new KeptRoots(
            env.monitor(),
            (job, jobGate) ->
                new KeptRoot(
                    services,
                    provenance,
                    jobGate,
                    quarantines.of(job.id().bytes()).orElseThrow(),
                    this::wouldHost,
                    arrivals,
                    job),
            gate,
            this::wake);
    offers = new Offers(services, holdings, roots, certifier, library, this::wake);
    lies.onShun(() -> env.clock().after(0, this::doubt));
  }

  public Workload workload() {
    return offers;
  }

  public Roots roots() {
    return roots;
  }

  public OutcomeGate gate() {
    return gate;
  }

  public LieProofs lies() {
    return lies;
  }

  public Provenance provenance() {
    return provenance;
  }

  public void start(WorkMatcher finder, KeeperRecords keepers, int slots) {
    this.keepers = keepers;
    this.finder = finder;
    scheduler.rankBy(finder::rank);
    holdings.census = finder::rivalsOf;
    keepers.readCoresFrom(finder::likelyCores);
    certifier.drawFrom(finder);
    certifier.mail.lookUpBy(keepers::findKeepers, keepers::benchOf);
    scheduler.slots().weighBy(finder::isRich, finder::isOwed);
    scheduler.throttleBy(certifier::isFarAhead);
    scheduler.slots().setCount(slots);
    home.start();
    quarantines.inbox.start();
    env.workers().onNote(notes::send);
  }

  /** With no slots, running steps stop at once, and {@link Pause} gives the work up. */
  public void setSlots(int slots) {
    pause.setSlots(slots);
    settle();
  }

  public NoCoreReasons obstacles() {
    return scheduler.obstacles();
  }

  public void fetchInputsBy(Function<Job, InputFetcher> fetcher) {
    scheduler.fetchInputsBy(fetcher);
  }

  public void receive(Identity from, WorkMessage message) {
    long changes = scheduler.changes();
    try {
      meter.hear(from.peer(), message);
      switch (message.getKindCase()) {
        case LOAN -> receive(from, message.getLoan());
        case HOME -> receive(from, message.getHome());
        case CHECK -> receive(from, message.getCheck());
        case DISCORD ->
            Optional.ofNullable(roots.of(Hash.from(message.getDiscord().getJobId())))
                .ifPresent(root -> root.hear(message.getDiscord()));
        case AUDIT_NOTICE ->
            quarantines
                .of(message.getAuditNotice().getJobId())
                .ifPresent(it -> it.hear(from, message.getAuditNotice()));
        case SPECIMEN -> receive(from, message.getSpecimen());
        case MAIL -> receive(from, message.getMail());
        case ITEM -> certifier.foldedItems().receive(from, message.getItem());
        case KIND_NOT_SET -> ignoreUnknown();
      }
    } finally {
      if (isRoutine(message) && scheduler.changes() == changes && isStillSettled()) {
        lender.flush();
        noticeSleep();
      } else {
        settle();
      }
    }
  }

  /**
   * Only while every core is at work. A search for work or for checkers goes by the millisecond.
   */
  private boolean isStillSettled() {
    return holdings.results.isEmpty()
        && scheduler.slots().hasSteps()
        && scheduler.idleSlots() == 0
        && env.clock().nowMs() < settledMs + SETTLED_MS;
  }

  /** Whether it is of a kind that comes all the time, and seldom concerns a core or a thief. */
  private static boolean isRoutine(WorkMessage message) {
    return switch (message.getKindCase()) {
      case HOME -> !message.getHome().hasFound() && !message.getHome().hasFetched();
      case LOAN ->
          message.getLoan().hasRenew()
              || (message.getLoan().hasReport()
                  && Lender.areAllHeld(message.getLoan().getReport()));
      default -> false;
    };
  }

  public void unreachable(PeerId peer) {
    holdings.all().forEach(holding -> holding.unreachable(peer));
    lender.unreachable(peer);
    ledgerLookups.unreachable(peer);
    checkpoints.unreachable(peer);
    certifier.unreachable(peer);
    settle();
  }

  public LedgerPeeks glances() {
    return glances;
  }

  public void leave(Runnable done) {
    pause.leave();
    settle();
    env.clock().after(holdings.shares().isEmpty() ? 0 : Timings.LEAVE_MS, () -> home.flush(done));
  }

  /** After {@link #leave}: calls back once homes have the states of the chains that ran here. */
  public void whenStatesCopied(Runnable done) {
    checkpoints.whenCopied(done);
  }

  private void receive(Identity from, LoanMessage message) {
    switch (message.getKindCase()) {
      case LEND -> holdings.borrow(from, message.getLend(), finder());
      case RENEW -> holdings.renew(from, message.getRenew());
      case RELEASE -> holdings.release(from, message.getRelease());
      case NOTE -> notes.receive(from, message.getNote());
      case LEADS -> holdings.hear(from, message.getLeads());
      case DEMAND -> sponsor.demanded(from, message.getDemand());
      case WARRANT -> sponsor.answered(from, message.getWarrant());
      case TAKE_OVER -> handover.takeOver(from, message.getTakeOver());
      case REPORT -> lender.reported(from, message.getReport());
      case RESULT -> returned(from, message.getResult());
      case RESULTS -> message.getResults().getResultsList().forEach(it -> returned(from, it));
      case GIVE_BACK -> lender.givenBack(from, message.getGiveBack());
      case ROOT ->
          Optional.ofNullable(roots.of(Hash.from(message.getRoot().getJobId())))
              .ifPresent(root -> root.receive(from, message.getRoot()));
      case KIND_NOT_SET -> ignoreUnknown();
    }
  }

  private void returned(Identity from, LoanMessage.Result result) {
    lender.returned(from, result);
    if (result.getFreedCores() > 0) {
      finder().freed(from, result.getFreedCores());
    }
  }

  private void receive(Identity from, HomeMessage message) {
    switch (message.getKindCase()) {
      case DEPOSIT -> home.deposit(from, message.getDeposit());
      case ENDING -> home.end(from, message.getEnding());
      case CHECKPOINT -> home.checkpoint(from, message.getCheckpoint());
      case MOVED -> home.takeMoved(from, message.getMoved());
      case FETCHED -> checkpoints.answered(from.peer(), message.getFetched());
      case LACKING -> holdings.lacking(from.peer(), message.getLacking());
      case LOOKUP -> home.lookup(from, message.getLookup());
      case FOUND -> {
        if (message.getFound().getForClient()) {
          glances.found(from.peer(), message.getFound());
        } else {
          ledgerLookups.found(from, message.getFound());
        }
      }
      case KIND_NOT_SET -> ignoreUnknown();
    }
  }

  private void receive(Identity from, CheckMessage message) {
    switch (message.getKindCase()) {
      case WAIT_MS, OUTBID, REFUSE, VERDICT, STILL_WANTED, TOO_OLD ->
          certifier.receive(from, message);
      case SHOW -> batchAuditor.receive(from, message);
      case KIND_NOT_SET -> ignoreUnknown();
      default -> checker.receive(from, message);
    }
  }

  private void receive(Identity from, SpecimenMessage message) {
    ByteString keptJob = Quarantine.jobOf(message);
    partScreen.hear(from.peer(), message);
    if (message.hasWantDisputes()) {
      WorkMessages.send(
          env, from.peer(), quarantines.disputesFor(from.peer(), message.getWantDisputes()));
    } else if (keptJob == null) {
      selfTest.receive(from, message);
    } else {
      quarantines.of(keptJob).ifPresent(it -> it.hear(from, message));
    }
  }

  private void receive(Identity from, MailMessage message) {
    switch (message.getKindCase()) {
      case LETTER -> clerk.take(from, message.getLetter());
      case RETRACTION -> clerk.take(from, message.getRetraction());
      case BUNDLE -> quarantines.inbox.receive(from, message.getBundle());
      case RECEIPT -> clerk.receive(from.peer(), message.getReceipt());
      case RECEIPTS -> certifier.outbox.receive(message.getReceipts());
      case KIND_NOT_SET -> ignoreUnknown();
    }
  }

  /** A later release may send kinds that this one can do without. */
  private void ignoreUnknown() {
    env.monitor().count("work_messages_unknown", 1);
  }

  /** Sends what is due, fills the cores, and tells the search for work what is left. */
  private void settle() {
    if (settling) {
      return;
    }
    settling = true;
    settledMs = env.clock().nowMs();
    try {
      List<JobShare> shares = List.copyOf(holdings.shares());
      shares.forEach(JobShare::settle);
      lender.flush();
      scheduler.fill();
      holdings.results.flush(finder());
      finder().changed();
      shares.forEach(share -> share.placement.feed());
    } finally {
      settling = false;
    }
    // A peer with nothing in hand has no timer.
    boolean isIdle = holdings.shares().isEmpty() && lender.isIdle() && roots.all().isEmpty();
    if (!ticking && !(isIdle && maybeEnded.isEmpty())) {
      ticking = true;
      awakeAtMs = env.clock().wallMs();
      env.clock().atTick(this::tick);
    }
    noticeSleep();
  }

  /** A peer that has slept would go on running and lending jobs that have ended meanwhile. */
  private void noticeSleep() {
    // Since the last event, not the last tick, which a backlog also makes late.
    long stillMs = env.clock().wallMs() - awakeAtMs;
    awakeAtMs += stillMs;
    if (ticking && stillMs > Timings.LOST_TICKS * Timings.TICK_MS) {
      Stream.concat(
              holdings.shares().stream().map(it -> it.job), roots.all().stream().map(KeptRoot::job))
          .forEach(job -> maybeEnded.putIfAbsent(job.id(), job));
      askAfterEnds();
    }
  }

  /** A few at a time: a starved peer also seems to have slept, and must not get busier for it. */
  private void askAfterEnds() {
    for (Job job : maybeEnded.values().stream().limit(repeats() / REPEATS_PER_END).toList()) {
      maybeEnded.remove(job.id());
      stopIfEnded(job);
    }
  }

  /** The seats' questions go first, since hand-overs and ends wait for them. */
  private int repeats() {
    return Math.max(LEAST_REPEATS, keepers().spareRepeats());
  }

  /** For changes made from inside another protocol, which must not be called back at once. */
  private void wake() {
    if (!waking) {
      waking = true;
      env.clock().after(0, () -> waking = false);
    }
  }

  /** For when those who would pass on the job's end may be asleep, or this peer may have been. */
  private void stopIfEnded(Job job) {
    keepers()
        .ifEnded(
            job,
            end -> {
              holdings.endedJobs.put(job.id(), true);
              JobShare share = holdings.shareOf(job);
              if (share != null) {
                if (end.getOutcome().getOutcome().hasValue()) {
                  share.holdings.values().forEach(Holding::overtaken);
                }
                List.copyOf(share.holdings.values()).forEach(holding -> holding.end(false));
              }
              checker.drop(job, end.hasOutcome());
              wake();
            });
  }

  private void doubt() {
    checker.abandon(env.trust()::shuns);
    certifier.doubt();
    holdings.all().forEach(holding -> holding.share.placement.doubt(holding.root));
  }

  private void tick() {
    try {
      certifier.tick();
      askAfterEnds();
      noticeSleep();
    } finally {
      // The settling that follows each timer sets the next.
      ticking = false;
    }
    for (JobShare share : List.copyOf(holdings.shares())) {
      env.monitor().guard(() -> tick(share));
    }
    FactStore.trim(holdings.shares().stream().map(share -> share.jobContext.store()).toList());
    lender.tick();
    roots.tick(repeats());
  }

  private void tick(JobShare share) {
    share.tick();
    if (share.holdings.values().stream().anyMatch(Holding::doubtsItsJob)) {
      stopIfEnded(share.job);
    }
    boolean yields = scheduler.slots().yieldsTo(share.jobContext.jobQueue());
    if (holdings.isAccepting()
        && (yields || hasCore(share))
        && share.job.reliesOn(env.self(), env.trust())) {
      share.placement.takeBackOverdue(!yields);
    }
  }

  private boolean wouldHost(JobQueue root) {
    return holdings.isAccepting()
        && !(finder().isGridLarge() && roots.leavesToThieves(root.job(), holdings.all()))
        && (offers.idleSlots() > 0 || !roots.isHeldBack(root.job()))
        && (scheduler.isWarm(root.job().owner()) || !hasWaitingLoan())
        && finder().isWorthHosting(new Demand(root.job(), root.attainedMicros()));
  }

  /** Roots that need a start are taken one at a time. Its own loans take a moment to arrive. */
  private boolean hasWaitingLoan() {
    return holdings.unstarted() > 0
        || lender.unconfirmedAt(env.self().peer()).anyMatch(it -> holdings.byTicket(it) == null);
  }

  private boolean hasCore(JobShare share) {
    return scheduler.slots().running().contains(share.jobContext.jobQueue());
  }

  private KeeperRecords keepers() {
    return Objects.requireNonNull(keepers, "the work core has not been started");
  }

  private WorkMatcher finder() {
    return Objects.requireNonNull(finder, "the work core has not been started");
  }

  private final class MeterRoutes implements CpuMeter.Routes {
    @Override
    public @Nullable JobShare shareOf(long job) {
      return holdings.shareOf(job);
    }

    @Override
    public boolean checksFor(PeerId host, long job) {
      return checker.checksFor(host, job);
    }

    @Override
    public @Nullable KeptRoot keptRoot(Hash job) {
      return roots.of(job);
    }
  }
}
