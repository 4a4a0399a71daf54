package quarry.core.checks;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.cores.LoadedJobs;
import quarry.core.facts.Facts;
import quarry.core.facts.OwnEvidence;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.mail.KeeperMail;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.Weight;
import quarry.wire.AuditNotice;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Vote;

/**
 * Countersigns batches of jobs with no collusion allowed for, and runs a few of their items at
 * random. Nobody builds on a fact without a witness, so a host cannot keep work out of the draw.
 * The signatures wait for the audit. A backup may make them needless, so the job's keepers are told
 * of the few audits that are slow or find a difference, and the job's end waits for those too.
 */
public final class BatchAuditor {
  private static final double AUDIT_RATE = 0.015;
  private static final double STRANGER_AUDIT_RATE = 0.03;

  /** A quick item is drawn so often that its audit costs this on average, up to a highest rate. */
  private static final double QUICK_AUDIT_MICROS = 4_000;

  private static final double MAX_AUDIT_RATE = 0.25;

  /** Several seconds. A liar who claims too little fuel is still found out. */
  private static final long SPARE_FUEL = 30_000_000_000L;

  private static final long MAX_WAITING_BYTES = 64 << 20;

  private final Env env;
  private final KeeperMail mail;
  private final LoadedJobs loadedJobs;
  private final Checker checker;

  /** The owners who have been audited here. */
  private final Lru<OwnerId, Boolean> known = new Lru<>(1024);

  /** The owners whose first quick item has been run here. */
  private final Lru<OwnerId, Boolean> sampled = new Lru<>(1024);

  /** The sum of the chances that each owner has escaped since its last audit. */
  private final Lru<OwnerId, Double> luck = new Lru<>(1024);

  /** Of requests that wait for their job's code. */
  private long waitingBytes;

  private final Map<OwnerId, Integer> waiting = new HashMap<>();

  private long audits;

  public BatchAuditor(Env env, KeeperMail mail, LoadedJobs loadedJobs, Checker checker) {
    this.env = env;
    this.mail = mail;
    this.loadedJobs = loadedJobs;
    this.checker = checker;
  }

  public void receive(Identity from, CheckMessage message) {
    CheckMessage.Request request = message.getShow();
    int count = request.getEntriesCount();
    Malformed.unless(
        count > 0 && count <= Certifier.MAX_ITEMS, "a batch has no items, or too many");
    Job job = loadedJobs.admit(request.getSubmission());
    long bytes = Weight.of(request);
    if (job == null
        || !job.reliesOn(from, env.trust())
        || waiting.getOrDefault(from.owner(), 0) >= Backlog.MAX_BATCHES_PER_OWNER
        || !checker.hasRoomFor(from, job, 0)) {
      reply(from, message.getInquiry(), CheckMessage.newBuilder().setRefuse(true));
      return;
    }
    if (Items.isTooOld(request, env)) {
      reply(from, message.getInquiry(), CheckMessage.newBuilder().setTooOld(env.clock().wallMs()));
      return;
    }
    Malformed.unless(job.collusion() == 0, "a witness is no check");
    for (CheckMessage.Request.Entry entry : request.getEntriesList()) {
      Facts.Claim claim = Facts.claimOf(from, job, entry, env.trust().signatures());
      Malformed.unless(
          claim.mask().equals(Facts.mask(Hash.from(entry.getAnswer()), from.peer())),
          "a host shows another answer than it signed");
      Items.verify(job, entry.getItem(), env.trust().signatures());
    }
    // With the code at hand first, a host cannot stop an audit by withholding it.
    Waiting waiter = new Waiting(from, message.getInquiry(), job, request, bytes);
    loadedJobs.open(job, from.peer(), waiter::answer);
    // The code comes all the same, so the host's next request need not wait.
    if (waitingBytes > MAX_WAITING_BYTES) {
      waiter.takeRequest();
    }
  }

  private void countersign(Identity host, long inquiry, Job job, CheckMessage.Request request) {
    List<Facts.Claim> claims = new ArrayList<>();
    for (CheckMessage.Request.Entry entry : request.getEntriesList()) {
      Hash mask = Facts.mask(Hash.from(entry.getAnswer()), env.self().peer());
      if (restsOnWitnessed(job, entry.getItem())) {
        claims.add(new Facts.Claim(job.taskId(entry.getItem().getTask()), Facts.SEEN, mask));
      }
    }
    ArrayDeque<Vote> votes =
        new ArrayDeque<>(claims.isEmpty() ? List.of() : Facts.sign(claims, env.signer()));
    var verdict = CheckMessage.Verdict.newBuilder();
    var audit =
        CheckMessage.Request.newBuilder()
            .setSubmission(job.submission())
            .addAllStock(request.getStockList())
            .setAttainedMicros(request.getAttainedMicros());
    for (CheckMessage.Request.Entry entry : request.getEntriesList()) {
      var answer = verdict.addEntriesBuilder();
      CheckItem item = entry.getItem();
      if (restsOnWitnessed(job, item)) {
        answer.setVote(votes.removeFirst());
      }
      if (draws(host.owner(), item)) {
        audit.addEntries(entry);
        answer.setCpuMicros(item.getCpuMicros());
      }
    }
    if (audit.getEntriesCount() > 0) {
      env.monitor().count("audits_begun", audit.getEntriesCount());
      new HeldVerdict(host, inquiry, job, verdict.build()).await(audit.build());
    } else {
      reply(host, inquiry, CheckMessage.newBuilder().setVerdict(verdict));
    }
  }

  /**
   * An item's cost is only what the host says, so no cost takes the chance below a floor. Luck ends
   * once the chances since the last audit add up to one. An owner's first quick item is run on top
   * of that.
   */
  private boolean draws(OwnerId owner, CheckItem item) {
    double least = known.containsKey(owner) ? AUDIT_RATE : STRANGER_AUDIT_RATE;
    double affordable =
        Items.payloads(item).isEmpty() ? QUICK_AUDIT_MICROS / Math.max(1, item.getCpuMicros()) : 0;
    double chance = Math.clamp(affordable, least, MAX_AUDIT_RATE);
    double escaped = luck.getOrDefault(owner, 0.0) + chance;
    boolean drawn = env.random().nextDouble() < chance || escaped >= 1;
    luck.put(owner, drawn ? 0 : escaped);
    if (drawn) {
      known.put(owner, true);
    }
    // The tiniest items are mostly spawns, which say little, and they can take all the draws.
    boolean isQuick = affordable > STRANGER_AUDIT_RATE && affordable < MAX_AUDIT_RATE;
    return (isQuick && sampled.put(owner, true) == null) || drawn;
  }

  /** The item with the bounds that an audit gives it. */
  static CheckItem withSpareFuel(CheckItem item) {
    long fuel = Math.min(item.getFuel(), Long.MAX_VALUE / 2) + SPARE_FUEL;
    long micros = Math.max(item.getCpuMicros(), fuel / OwnEvidence.MAX_FUEL_PER_MICRO);
    return item.toBuilder().setFuel(fuel).setCpuMicros(micros).build();
  }

  private static boolean restsOnWitnessed(Job job, CheckItem item) {
    return item.getFactsList().stream().allMatch(fact -> Facts.isSeconded(job, fact));
  }

  private void reply(Identity to, long inquiry, CheckMessage.Builder answer) {
    WorkMessages.send(env, to.peer(), answer.setInquiry(inquiry));
  }

  /** A verdict that waits for its audit. Its host hears that the witness is still at it. */
  private final class HeldVerdict implements Checker.Auditor {
    final Identity host;
    final long inquiry;
    final Job job;
    final CheckMessage.Verdict verdict;
    final long audit = audits++;
    boolean isAnnounced;
    boolean isOver;

    HeldVerdict(Identity host, long inquiry, Job job, CheckMessage.Verdict verdict) {
      this.host = host;
      this.inquiry = inquiry;
      this.job = job;
      this.verdict = verdict;
    }

    void await(CheckMessage.Request request) {
      checker.audit(host, request, this);
      remind(CheckMessage.newBuilder().setWaitMs(0));
      if (!isOver
          && verdict.getEntriesList().stream()
              .anyMatch(entry -> entry.getCpuMicros() >= Timings.LONG_CHECK_MICROS)) {
        announce(false);
      }
    }

    @Override
    public void dissented() {
      announce(false);
    }

    /** A refusal would send the host to another witness, who may not have the proof yet. */
    @Override
    public void over(boolean isContradicted) {
      isOver = true;
      if (isAnnounced) {
        // After a panel the lease runs out, which gives its proof time to reach the keepers.
        announce(!isContradicted);
      }
      if (!isContradicted && job.reliesOn(host, env.trust())) {
        reply(host, inquiry, CheckMessage.newBuilder().setVerdict(verdict));
      }
    }

    private void remind(CheckMessage.Builder word) {
      if (!isOver) {
        reply(host, inquiry, word);
        env.clock().after(Timings.STILL_WANTED_MS, this::renew);
      }
    }

    private void renew() {
      if (!isOver) {
        announce(false);
        remind(CheckMessage.newBuilder().setStillWanted(true));
      }
    }

    private void announce(boolean hasPassed) {
      isAnnounced = true;
      var notice =
          AuditNotice.newBuilder().setJobId(job.id().bytes()).setAudit(audit).setPassed(hasPassed);
      mail.tell(job, keeper -> WorkMessages.send(env, keeper, notice));
    }
  }

  /** A request that waits for its job's code. */
  private final class Waiting {
    final Identity host;
    final long inquiry;
    final Job job;
    final long bytes;
    CheckMessage.@Nullable Request request;

    Waiting(Identity host, long inquiry, Job job, CheckMessage.Request request, long bytes) {
      this.host = host;
      this.inquiry = inquiry;
      this.job = job;
      this.request = request;
      this.bytes = bytes;
      waitingBytes += bytes;
      waiting.merge(host.owner(), 1, Integer::sum);
    }

    CheckMessage.@Nullable Request takeRequest() {
      CheckMessage.Request taken = request;
      waitingBytes -= taken == null ? 0 : bytes;
      request = null;
      return taken;
    }

    void answer(boolean hasCode) {
      waiting.computeIfPresent(host.owner(), (_, left) -> left == 1 ? null : left - 1);
      CheckMessage.Request shown = takeRequest();
      if (shown != null && hasCode && checker.hasRoomFor(host, job, bytes)) {
        countersign(host, inquiry, job, shown);
      } else {
        reply(host, inquiry, CheckMessage.newBuilder().setRefuse(true));
      }
      loadedJobs.close(job);
    }
  }
}
