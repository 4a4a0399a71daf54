package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.cores.JobQueue;
import quarry.core.cores.LoadedJobs;
import quarry.core.cores.QueuedStep;
import quarry.core.cores.Scheduler;
import quarry.core.cores.Slots;
import quarry.core.facts.CopyRoom;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Heap;
import quarry.core.kernel.JobPace;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.stealing.WorkMatcher;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.Weight;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.Payload;
import quarry.wire.Vote;

/** Runs other peers' work again, and votes on what it finds. It never waits for anyone or lends. */
public final class Checker {

  private static final int ASKS_PER_DOUBT = 5;
  private static final int BYTES_PER_MICRO = 10;

  /** An honest batch is at most one long step and a little more, so it is never stopped halfway. */
  private static final long GRACE_MICROS = 10 * Timings.BATCH_MICROS;

  /** A dissent on an item this short always calls a panel, and on a longer one only by chance. */
  private static final long CHEAP_MICROS = 1_000_000;

  /** What the joins of all batches may take. It is more than one item's can. */
  private static final long MAX_JOIN_BYTES = 160 << 20;

  /** A batch's joins may take this much, whatever the others' do. */
  private static final long ASSURED_JOIN_BYTES = 256 << 10;

  private static final int MAX_REMEMBERED_BYTES = 1 << 20;

  /** Hears of each answer on which this peer agrees with its host, with both votes. */
  public interface Listener {
    void agreed(Job job, PeerId host, CheckItem item, Fact fact);
  }

  /** Hears how an audit goes. */
  interface Auditor {
    /** It has found another answer than the host's, and calls a panel. */
    void dissented();

    /** Said once, when it has ended, with the panel that it called, or was given up. */
    void over(boolean isContradicted);
  }

  /** Only an audit has an auditor. */
  private record Key(PeerId requester, OwnerId owner, long inquiry, @Nullable Auditor auditor) {
    boolean isAudit() {
      return auditor != null;
    }

    void over(boolean isContradicted) {
      if (auditor != null) {
        auditor.over(isContradicted);
      }
    }
  }

  private record Answer(Fact fact, long cpuMicros) {}

  private final Env env;
  private final Scheduler scheduler;
  private final Slots slots;
  private final LoadedJobs loadedJobs;
  private final Certifier certifier;
  private final CheckQuotas checkQuotas;
  private final OutsideFetches outsideFetches;
  private final LongCheckSteps longCheckSteps;
  private final MemoryHeavyChecks memoryHeavyChecks;
  private final SpareCheckCapacity spareCheckCapacity;
  private final Backlog<Batch> backlog;
  private final Listener listener;
  private final Consumer<Job> forsaken;
  private final Map<Key, Batch> batches = new LinkedHashMap<>();

  /** What long items came to, by task and basis. A liar may put one to all, who all call panels. */
  private final Lru<List<Hash>, Answer> longAnswers = new Lru<>(8);

  /**
   * {@code forsaken} hears now and then of a job with a check here whose host has gone, or with an
   * audit, which no host withdraws.
   */
  public Checker(
      Env env,
      Scheduler scheduler,
      LoadedJobs loadedJobs,
      Certifier certifier,
      Listener listener,
      Consumer<Job> forsaken) {
    this.listener = listener;
    this.forsaken = forsaken;
    this.env = env;
    this.scheduler = scheduler;
    this.loadedJobs = loadedJobs;
    this.certifier = certifier;
    slots = scheduler.slots();
    backlog = new Backlog<>(slots, batches.values());
    checkQuotas = new CheckQuotas(env.clock(), certifier.standing.members(), slots);
    outsideFetches = new OutsideFetches(env.clock());
    longCheckSteps = new LongCheckSteps(env.clock(), scheduler, checkQuotas);
    memoryHeavyChecks = new MemoryHeavyChecks(env, scheduler);
    spareCheckCapacity = new SpareCheckCapacity(env, scheduler, checkQuotas);
  }

  public void receive(Identity from, CheckMessage message) {
    Key key = new Key(from.peer(), from.owner(), message.getInquiry(), null);
    switch (message.getKindCase()) {
      case ASK -> bid(from, key, message.getAsk());
      case REQUEST -> accept(from, key, message.getRequest());
      case WITHDRAW -> Optional.ofNullable(batches.get(key)).ifPresent(Batch::close);
      default -> throw new Malformed("not a message for a checker");
    }
  }

  /** Whether that host has a batch here of the job whose ID begins so. */
  public boolean checksFor(PeerId host, long job) {
    return batches.values().stream()
        .anyMatch(it -> it.job.id().a() == job && it.from.peer().equals(host));
  }

  /** Gives up the checks of these requesters in jobs of these researchers. */
  public void abandon(BiPredicate<OwnerId, Person> requesters) {
    for (Batch batch : List.copyOf(batches.values())) {
      if (requesters.test(batch.owner, batch.job.researcher())) {
        batch.refuse();
      }
    }
  }

  /** Gives up every batch that has no step which has run for so long. */
  public void abandonAllUnder(long ranMs) {
    long nowMs = env.clock().nowMs();
    for (Batch batch : List.copyOf(batches.values())) {
      if (batch.evaluations.stream()
          .noneMatch(it -> it.queuedStep != null && it.queuedStep.ranMs(nowMs) >= ranMs)) {
        batch.refuse();
      }
    }
  }

  /** Drops the checks of a job that has ended. An audit may yet show that its result is false. */
  public void drop(Job job, boolean hasResult) {
    List.copyOf(batches.values()).stream()
        .filter(batch -> batch.job.id().equals(job.id()) && !(hasResult && batch.isAudit()))
        .forEach(Batch::close);
  }

  /** The host cannot withdraw it. */
  void audit(Identity host, CheckMessage.Request request, Auditor auditor) {
    accept(host, new Key(host.peer(), host.owner(), env.random().nextLong(), auditor), request);
  }

  boolean hasRoomFor(Identity from, Job job, long bytes) {
    return hasRoomFor(from, job.collusion(), bytes)
        && memoryHeavyChecks.delayMs(from.owner(), job) == 0
        && (checkQuotas.delayMs(from.owner()) == 0 || env.workers().hasRoom(job));
  }

  private boolean hasRoomFor(Identity from, int collusion, long bytes) {
    return env.trust().reliesOn(from)
        && (checkQuotas.delayMs(from.owner()) == 0 || hasLeftoversFor(from.owner(), 0))
        && backlog.hasRoomFor(from.owner(), collusion, bytes);
  }

  private boolean hasLeftoversFor(OwnerId owner, long micros) {
    return spareCheckCapacity.areFor(owner, micros, () -> turnsOf(owner));
  }

  private void bid(Identity from, Key key, CheckMessage.Ask ask) {
    Job.checkCollusion(ask.getCollusion());
    if (!hasRoomFor(from, ask.getCollusion(), 0)
        || backlog.isLong(from.owner(), ask.getCollusion(), Timings.BACKLOG_MICROS)) {
      reply(key, CheckMessage.newBuilder().setRefuse(true));
      return;
    }
    long waitMs =
        waitMs(OwnerId.from(ask.getResearcher()), ask.getAttainedMicros(), ask.getMicros());
    waitMs = withLongSteps(waitMs, ask.getMicros(), ask.getLongStepsList());
    reply(key, CheckMessage.newBuilder().setWaitMs((int) waitMs));
  }

  /** For very long steps it is the wait for their end, so the peer that is furthest on wins. */
  private long withLongSteps(long waitMs, long micros, List<Long> longSteps) {
    long savedMs =
        longSteps.stream().limit(Items.MAX_LONG_STEPS).mapToLong(env.workers()::longRunMs).sum();
    long endMs = savedMs > 0 ? micros / 1000 - savedMs : waitMs + micros / 1000;
    return longSteps.isEmpty() ? waitMs : Math.clamp(endMs, 0, Integer.MAX_VALUE);
  }

  /** Not 0 unless a core is idle: a check that takes one from a step delays that. */
  private long waitMs(OwnerId researcher, long attainedMicros, long micros) {
    long waitMs = Math.max(slots.waitMs(), slots.hasIdleCore() ? 0 : 1);
    if (batches.size() >= slots.count()) {
      for (Batch batch : batches.values()) {
        waitMs += batch.delayMs() > 0 ? 0 : batch.microsLeft / 1000 / Math.max(1, slots.count());
      }
    }
    boolean jumps = slots.startsCheck(micros) || slots.yieldsTo(researcher, 0, attainedMicros);
    return Math.min(waitMs, jumps ? 1 : Integer.MAX_VALUE);
  }

  private void accept(Identity from, Key key, CheckMessage.Request request) {
    if (batches.containsKey(key)) {
      return;
    }
    int count = request.getEntriesCount();
    Malformed.unless(
        count > 0 && count <= Certifier.MAX_ITEMS, "a check has no items, or too many");
    Job job = loadedJobs.admit(request.getSubmission());
    if (job != null) {
      certifier.tellOfRecalls(job, from.peer());
    }
    long bytes = Weight.of(request);
    env.monitor().count("checks_requests", 1);
    if (job == null
        || !job.reliesOn(from, env.trust())
        || !hasRoomFor(from, job, bytes)
        || (!key.isAudit() && backlog.isLong(from.owner(), job.collusion(), backlogMicros(request)))
        || (!key.isAudit() && !mayFetch(from, job))
        || (!request.getDispute() && certifier.awaitsScreening(job))) {
      env.monitor().count("checks_requests_refused", 1);
      reply(key, CheckMessage.newBuilder().setRefuse(true));
      key.over(false);
      return;
    }
    // A panel and an audit come after the first check, which the item was fresh enough for.
    if (!request.getDispute() && !key.isAudit() && Items.isTooOld(request, env)) {
      reply(key, CheckMessage.newBuilder().setTooOld(env.clock().wallMs()));
      return;
    }
    long micros = request.getEntriesList().stream().mapToLong(Checker::microsOf).sum();
    long waitMs =
        withLongSteps(
            waitMs(job.owner(), request.getAttainedMicros(), micros),
            micros,
            Items.longSteps(request.getEntriesList().stream().map(it -> it.getItem())));
    if (request.hasMaxWaitMs() && waitMs > request.getMaxWaitMs()) {
      reply(key, CheckMessage.newBuilder().setOutbid(true));
      return;
    }
    // Its signatures are verified on the peer's own thread, whatever becomes of it.
    checkQuotas.charge(from.owner(), bytes / BYTES_PER_MICRO);
    spareCheckCapacity.requested(from.owner(), bytes);
    Batch batch = new Batch(key, from, job, request, bytes);
    boolean isDelayed = waitMs > Timings.CHECK_SLACK_MS / 2;
    if (isDelayed) {
      reply(key, CheckMessage.newBuilder().setWaitMs((int) waitMs));
    }
    if (!request.getDispute()) {
      matcher().checksFor(from.peer(), job);
    }
    batches.put(key, batch);
    batch.askLater(CheckPatience.firstSignMs(batch.pace(), micros, isDelayed ? waitMs : 0));
    loadedJobs.open(job, from.peer(), batch::begin);
    for (Batch excess = backlog.excess(); excess != null; excess = backlog.excess()) {
      excess.refuse();
    }
  }

  private boolean mayFetch(Identity from, Job job) {
    return !matcher().isGridLarge()
        || loadedJobs.has(job)
        || outsideFetches.admit(from.owner(), job);
  }

  private long backlogMicros(CheckMessage.Request request) {
    return !request.getDispute() && matcher().isGridDivided()
        ? Timings.HOSTS_BACKLOG_MICROS
        : Timings.BACKLOG_MICROS;
  }

  private WorkMatcher matcher() {
    return certifier.decks.matcher();
  }

  /** How many of the steps that the owner has asked for have begun and not ended. */
  private long stepsOf(OwnerId owner) {
    return evaluationsOf(owner).filter(Evaluation::isRunning).count();
  }

  /** The same, with those that are queued. */
  private long turnsOf(OwnerId owner) {
    return evaluationsOf(owner).filter(it -> it.queuedStep != null).count();
  }

  private Stream<Evaluation> evaluationsOf(OwnerId owner) {
    return batches.values().stream()
        .filter(batch -> batch.owner.equals(owner))
        .flatMap(batch -> batch.evaluations.stream());
  }

  /** Takes the owner's steps out of the queue, if they must wait. */
  private void ration(OwnerId owner) {
    if (checkQuotas.delayMs(owner) == 0 && !longCheckSteps.has(owner)) {
      return;
    }
    for (Batch batch : List.copyOf(batches.values())) {
      if (batch.owner.equals(owner) && batch.isBetterOffElsewhere()) {
        batch.refuse();
      } else if (batch.owner.equals(owner) && batch.delayMs() > 0) {
        batch.evaluations.forEach(batch::holdBack);
      }
    }
  }

  private static long microsOf(CheckMessage.Request.Entry entry) {
    return Math.clamp(entry.getItem().getCpuMicros(), 0, Integer.MAX_VALUE);
  }

  private void reply(Key key, CheckMessage.Builder message) {
    if (!key.isAudit()) {
      // In a small grid, cores that nothing else wants are given beyond the ration.
      long fullMs = checkQuotas.isGridSmall() ? 0 : checkQuotas.delayMs(key.owner());
      message.setInquiry(key.inquiry()).setCores(slots.count()).setFullMs((int) fullMs);
      WorkMessages.send(env, key.requester(), message);
    }
  }

  /** One request. */
  private final class Batch implements Evaluation.Within, Backlog.Batch {
    final Key key;
    final Identity from;
    final OwnerId owner;
    final Job job;
    final CheckMessage.Request request;
    final List<Facts.Claim> claims = new ArrayList<>();
    final List<Evaluation> evaluations = new ArrayList<>();
    final Map<Evaluation, Optional<Fact>> found = new HashMap<>();
    final Map<Evaluation, Clock.Timer> held = new LinkedHashMap<>(0);
    final Set<Evaluation> followers = new HashSet<>(0);
    final JobQueue jobQueue;
    final long bytes;

    /**
     * Whichever would end first had it started on arrival: short ones overtake, and none starves.
     */
    final long order;

    long microsLeft;
    long joinBytes;
    long usedMicros;
    long longestMicros;

    /** What was charged for steps that have not ended. */
    long prepaidMicros;

    int agreed;
    int askedInVain;
    int evictions;
    boolean hasCalledPanel;
    boolean hasUsedLeftovers;
    boolean hasLostLeftovers;
    Clock.Timer asking = () -> {};

    Batch(Key key, Identity from, Job job, CheckMessage.Request request, long bytes) {
      this.bytes = bytes;
      this.key = key;
      this.from = from;
      this.job = job;
      this.request = request;
      owner = from.owner();
      CopyRoom room = CopyRoom.ofChecker(request.getSerializedSize());
      for (CheckMessage.Request.Entry entry : request.getEntriesList()) {
        claims.add(Facts.claimOf(from, job, entry, env.trust().signatures()));
        CheckItem item =
            key.isAudit() ? BatchAuditor.withSpareFuel(entry.getItem()) : entry.getItem();
        Evaluation evaluation = new Evaluation(job, item, env.trust().signatures(), room, this);
        evaluation.claimedMicros = microsOf(entry);
        evaluations.add(evaluation);
        microsLeft += microsOf(entry);
        certifier.payloads.heard(
            job, Items.payloads(entry.getItem()), from.peer(), request.getStockList());
      }
      order = env.clock().nowMs() + microsLeft / 1000;
      jobQueue = scheduler.open(job);
      jobQueue.attained(request.getAttainedMicros());
    }

    @Override
    public OwnerId owner() {
      return owner;
    }

    @Override
    public long bytes() {
      return bytes;
    }

    @Override
    public long microsLeft() {
      return microsLeft;
    }

    @Override
    public boolean isHeldBack() {
      return delayMs() > 0;
    }

    @Override
    public boolean isAudit() {
      return key.isAudit();
    }

    JobPace pace() {
      return new JobPace(request.getSpareMs());
    }

    /** A withdrawal may be lost, or never sent to a peer that slept, and a check can be long. */
    void askLater(long signInMs) {
      long delayMs = Math.min(signInMs, Timings.STILL_WANTED_MS);
      asking =
          env.clock()
              .after(
                  delayMs,
                  () -> {
                    if (delayMs == signInMs) {
                      reply(key, CheckMessage.newBuilder().setStillWanted(true));
                    }
                    if ((isAudit() || !certifier.standing.members().isAlive(key.requester()))
                        && askedInVain++ % ASKS_PER_DOUBT == 0) {
                      forsaken.accept(job);
                    }
                    if (isOpen()) {
                      askLater(delayMs == signInMs ? pace().stillWantedMs() : signInMs - delayMs);
                      review();
                    }
                  });
    }

    /** A step may never end, so what is due at its end is also done now and then. */
    private void review() {
      if (!job.reliesOn(from, env.trust())) {
        refuse();
        return;
      }
      for (Evaluation evaluation : evaluations) {
        if (evaluation.queuedStep != null) {
          spareCheckCapacity.review(owner, evaluation.queuedStep);
          prepaidMicros += longCheckSteps.review(owner, evaluation.queuedStep);
          memoryHeavyChecks.review(
              owner, job, evaluation.queuedStep, evictions, micros -> evicted(evaluation, micros));
        }
      }
      if (longCheckSteps.has(owner)) {
        ration(owner);
      }
    }

    private void evicted(Evaluation evaluation, long micros) {
      evictions++;
      evaluation.queue();
      ran(micros);
    }

    void begin(boolean hasCode) {
      if (!isOpen()) {
        return;
      } else if (hasCode) {
        Items.followers(request).stream().mapToObj(evaluations::get).forEach(followers::add);
        evaluations.stream().filter(it -> !followers.contains(it)).toList().forEach(this::start);
      } else {
        refuse();
      }
    }

    private void start(Evaluation evaluation) {
      Optional.ofNullable(longAnswers.get(nameOf(evaluation)))
          .ifPresentOrElse(it -> found(evaluation, it.fact()), evaluation::advance);
    }

    /** Starts the first item that has no answer, if it has been waiting for those before it. */
    private void startFollower() {
      evaluations.stream()
          .filter(it -> !found.containsKey(it))
          .findFirst()
          .filter(followers::remove)
          .ifPresent(this::start);
    }

    @Override
    public void queue(Evaluation evaluation, List<Payload> payloads, long micros) {
      Optional.ofNullable(held.remove(evaluation)).ifPresent(Clock.Timer::cancel);
      if (!isOpen()) {
        return;
      }
      long delayMs = delayMs();
      if (delayMs > 0 && !mayUseLeftovers(micros)) {
        held.put(
            evaluation, env.clock().after(Math.min(delayMs, Timings.TICK_MS), evaluation::queue));
        return;
      }
      // Many short items are a long check, which has no claim to the express lane.
      long expectedMicros = Math.max(micros, microsLeft - evaluation.cpuMicros);
      QueuedStep queuedStep =
          new QueuedStep(
              jobQueue, QueuedStep.Kind.CHECK, order, expectedMicros, payloads, evaluation);
      if (delayMs > 0) {
        hasUsedLeftovers = true;
        spareCheckCapacity.confine(
            job,
            queuedStep,
            () -> {
              hasLostLeftovers = true;
              evaluation.queue();
            });
      }
      evaluation.queuedStep = scheduler.queue(queuedStep);
    }

    /** A step that was queued with no room for it would evict the one before. */
    private boolean mayUseLeftovers(long micros) {
      return !hasLostLeftovers
          && hasLeftoversFor(owner, micros)
          && env.workers().hasRoom(job)
          && turnsOf(owner) < env.workers().stepsThatFit(job)
          && memoryHeavyChecks.delayMs(owner, job) == 0;
    }

    @Override
    public void ran(long micros) {
      usedMicros += micros;
      longestMicros = Math.max(longestMicros, micros);
      charge(micros);
      env.monitor().count("checks_cpu_micros", micros);
      ration(owner);
    }

    private void charge(long stepMicros) {
      long paidMicros = Math.min(prepaidMicros, stepMicros);
      prepaidMicros -= paidMicros;
      // A step also pays for the slots that its memory has kept from the job's other steps.
      long roomMicros = stepMicros * slots.count() / env.workers().stepsThatFit(job);
      long micros = Math.max(stepMicros, roomMicros) - paidMicros;
      boolean isFellow = matcher().isGridDivided() && matcher().isHosting(job.owner());
      checkQuotas.charge(owner, isFellow ? micros / CheckQuotas.FELLOW_HOST_FACTOR : micros);
    }

    /** Its host would wait out the ration, since it hears that this peer is still at it. */
    private boolean isBetterOffElsewhere() {
      return !isAudit()
          && usedMicros == 0
          && evaluations.stream().noneMatch(Evaluation::isRunning)
          && delayMs() > Timings.CHECK_SLACK_MS + microsLeft / 1000;
    }

    /** A batch that does not fit is refused, so that its host asks again and redoes nothing. */
    @Override
    public boolean mayHold(long more) {
      joinBytes += more;
      if (isOpen()
          && joinBytes > ASSURED_JOIN_BYTES
          && (batches.values().stream().mapToLong(it -> it.joinBytes).sum() > MAX_JOIN_BYTES
              || !env.heap().hasRoom(Heap.Use.CHECK, more))) {
        refuse();
      }
      return isOpen();
    }

    @Override
    public List<PeerId> hosts() {
      return List.of(key.requester());
    }

    @Override
    public boolean isOwnerServed() {
      return stepsOf(owner) > 0;
    }

    @Override
    public boolean isOwnerCrowding() {
      return stepsOf(owner) > slots.count();
    }

    @Override
    public void found(Evaluation evaluation, @Nullable Fact fact) {
      microsLeft -= evaluation.claimedMicros;
      if (fact != null
          && evaluation.cpuMicros >= Timings.LONG_CHECK_MICROS
          && fact.getSerializedSize() <= MAX_REMEMBERED_BYTES) {
        longAnswers.put(nameOf(evaluation), new Answer(fact, evaluation.cpuMicros));
      }
      found.put(evaluation, Optional.ofNullable(fact));
      boolean isInDebt = settleUp(evaluation, fact);
      // The rest would wait out the debt, and with them the panel that a dissent may call.
      if (found.size() == evaluations.size() || (isInDebt && !isAudit() && isOpen())) {
        vote(evaluations.stream().map(each -> found.getOrDefault(each, Optional.empty())).toList());
        close();
      } else if (hasUsedLeftovers) {
        held.keySet().stream().findFirst().ifPresent(Evaluation::queue);
      }
      if (isInDebt) {
        ration(owner);
      }
      if (!followers.isEmpty() && isOpen()) {
        startFollower();
      }
    }

    /**
     * Says whether the item has put its host in debt. A worker's trouble, or data that did not
     * come, may be no fault of the host's.
     */
    private boolean settleUp(Evaluation evaluation, @Nullable Fact fact) {
      Hash claimed = claims.get(evaluations.indexOf(evaluation)).mask();
      if (fact != null && claimed.equals(Facts.mask(Facts.answer(fact), key.requester()))) {
        checkQuotas.confirmed(from, evaluation.cpuMicros);
        return false;
      }
      return evaluation.lacks == null
          && evaluation.trouble.isEmpty()
          && checkQuotas.refuted(from, evaluation.cpuMicros);
    }

    /** Takes a step that has not started out of the queue, until its owner has time again. */
    void holdBack(Evaluation evaluation) {
      QueuedStep queuedStep = evaluation.queuedStep;
      if (queuedStep != null && !queuedStep.isRunning()) {
        scheduler.cancel(queuedStep);
        evaluation.queue();
      }
    }

    long delayMs() {
      return Math.max(memoryHeavyChecks.delayMs(owner, job), delayForCoresMs());
    }

    private long delayForCoresMs() {
      if (longCheckSteps.has(owner)) {
        // Its slot may count as free, and the owner's next steps would pile up behind it.
        return Math.max(
            checkQuotas.delayMs(owner), stepsOf(owner) < slots.count() ? 0 : Timings.TICK_MS);
      }
      return usedMicros == 0 || hasUsedLeftovers || usedMicros - longestMicros > GRACE_MICROS
          ? checkQuotas.delayMs(owner)
          : 0;
    }

    void refuse() {
      close();
      reply(key, CheckMessage.newBuilder().setRefuse(true));
    }

    void close() {
      if (batches.remove(key, this)) {
        asking.cancel();
        for (Evaluation evaluation : evaluations) {
          QueuedStep queuedStep = evaluation.queuedStep;
          if (queuedStep != null) {
            // Or an owner could have every core for nothing, by withdrawing just before the end.
            long micros = 1000 * queuedStep.ranMs(env.clock().nowMs());
            charge(micros);
            longestMicros = Math.max(longestMicros, micros);
            scheduler.cancel(queuedStep);
          }
        }
        if (agreed < evaluations.size() && longestMicros >= Timings.LONG_CHECK_MICROS) {
          checkQuotas.forfeit(owner);
        }
        longCheckSteps.forgetEnded();
        // Many call a panel on one liar at once, and the first proof ends all the others.
        if (matcher().isGridLarge() && !matcher().isHosting(job.owner())) {
          loadedJobs.abandon(job);
        } else {
          loadedJobs.close(job);
        }
        scheduler.close(jobQueue);
        if (!hasCalledPanel) {
          key.over(false);
        }
      }
    }

    /** A panel that went by too short a claim would call in one member after another. */
    private CheckItem timed(Evaluation evaluation) {
      Answer known = longAnswers.get(nameOf(evaluation));
      return known == null || known.cpuMicros() <= evaluation.item.getCpuMicros()
          ? evaluation.item
          : evaluation.item.toBuilder().setCpuMicros(known.cpuMicros()).build();
    }

    /** A basis does not name the job's code, and the task's ID does. */
    private List<Hash> nameOf(Evaluation evaluation) {
      Facts.Claim claim = claims.get(evaluations.indexOf(evaluation));
      return List.of(claim.taskId(), claim.basis());
    }

    private boolean isOpen() {
      return batches.get(key) == this;
    }

    private void vote(List<Optional<Fact>> facts) {
      List<Facts.Claim> own = new ArrayList<>();
      List<ByteString> notes = new ArrayList<>();
      for (int i = 0; i < facts.size(); i++) {
        Fact fact = facts.get(i).orElse(null);
        if (fact != null) {
          own.add(Facts.Claim.of(fact, claims.get(i).basis(), env.self().peer()));
          notes.add(certifier.notesOn(job, evaluations.get(i).item));
        }
      }
      ArrayDeque<Vote> votes =
          new ArrayDeque<>(own.isEmpty() ? List.of() : Facts.sign(own, notes, env.signer()));
      CheckMessage.Verdict.Builder verdict = CheckMessage.Verdict.newBuilder();
      boolean hasDiffered = false;
      for (int i = 0; i < facts.size(); i++) {
        Evaluation evaluation = evaluations.get(i);
        verdict.setBytesFetched(verdict.getBytesFetched() + evaluation.bytesFetched);
        var entry = verdict.addEntriesBuilder().setCpuMicros(evaluation.cpuMicros);
        Fact fact = facts.get(i).orElse(null);
        if (fact == null) {
          Optional.ofNullable(evaluation.lacks).ifPresent(entry::setLacks);
          entry.setTrouble(evaluation.trouble);
          continue;
        }
        entry.setVote(votes.removeFirst());
        Hash mask = claims.get(i).mask();
        if (mask.equals(Facts.mask(Facts.answer(fact), key.requester()))) {
          agreed++;
          certifier.foldedItems().keep(job, claims.get(i).basis(), evaluation.item, 0);
          Fact.Builder both = fact.toBuilder().addVotes(request.getEntries(i).getVote());
          listener.agreed(
              job, key.requester(), evaluation.item, both.addVotes(entry.getVote()).build());
        } else {
          entry.setDissent(fact);
          Vote vote = request.getEntries(i).getVote();
          if (!hasDiffered) {
            hasDiffered = true;
            certifier.differed(job, timed(evaluation), fact, entry.getVote(), mask, vote);
          }
          // A lying host would never call a panel against itself, so its checker does, once a
          // batch.
          // A panel runs the item several times more, which a liar could ask of every peer.
          if (!hasCalledPanel
              && !request.getDispute()
              && (job.collusion() == 0
                  || env.random().nextLong(1 + evaluation.cpuMicros) < CHEAP_MICROS)) {
            hasCalledPanel = true;
            Optional.ofNullable(key.auditor()).ifPresent(Auditor::dissented);
            certifier.dispute(job, timed(evaluation), fact, mask, vote, false, _ -> key.over(true));
          }
        }
      }
      reply(key, CheckMessage.newBuilder().setVerdict(verdict));
    }
  }
}
