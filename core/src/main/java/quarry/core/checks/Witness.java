package quarry.core.checks;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.cores.Library;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Vote;

/**
 * Countersigns batches of jobs with no collusion allowed for, and runs a few of their items at
 * random. Nobody builds on a fact without a witness, so a host cannot keep work out of the draw.
 */
public final class Witness {
  private static final double AUDIT_RATE = 0.015;
  private static final double STRANGER_AUDIT_RATE = 0.03;

  private static final int MAX_ITEMS = 256;
  private static final long MAX_WAITING_BYTES = 64 << 20;

  private final Env env;
  private final Library library;
  private final Checker checker;

  /** The owners who have been audited here. */
  private final Lru<OwnerId, Boolean> known = new Lru<>(1024);

  /** Of requests that wait for their job's code. */
  private long waitingBytes;

  public Witness(Env env, Library library, Checker checker) {
    this.env = env;
    this.library = library;
    this.checker = checker;
  }

  public void receive(Identity from, CheckMessage message) {
    CheckMessage.Request request = message.getShow();
    int count = request.getEntriesCount();
    Malformed.unless(count > 0 && count <= MAX_ITEMS, "a batch has no items, or too many");
    Job job = library.admit(request.getSubmission());
    int bytes = request.getSerializedSize();
    if (job == null
        || !job.reliesOn(from, env.trust())
        || waitingBytes + bytes > MAX_WAITING_BYTES
        || !checker.hasRoomFor(from, 0)) {
      reply(from, message, CheckMessage.newBuilder().setRefuse(true));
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
    waitingBytes += bytes;
    library.open(
        job,
        from.peer(),
        ready -> {
          waitingBytes -= bytes;
          reply(
              from,
              message,
              ready && checker.hasRoomFor(from, bytes)
                  ? CheckMessage.newBuilder().setVerdict(countersign(from, job, request))
                  : CheckMessage.newBuilder().setRefuse(true));
          library.close(job);
        });
  }

  private CheckMessage.Verdict countersign(Identity host, Job job, CheckMessage.Request request) {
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
      if (draws(host.owner())) {
        audit.addEntries(entry.toBuilder().setItem(Items.withSpareFuel(item)));
        answer.setCpuMicros(item.getCpuMicros());
      }
    }
    if (audit.getEntriesCount() > 0) {
      env.monitor().count("audits_begun", audit.getEntriesCount());
      checker.audit(host, audit.build());
    }
    return verdict.build();
  }

  /** The chance does not depend on the item, whose cost is only what the host says. */
  private boolean draws(OwnerId owner) {
    boolean drawn =
        env.random().nextDouble() < (known.containsKey(owner) ? AUDIT_RATE : STRANGER_AUDIT_RATE);
    if (drawn) {
      known.put(owner, true);
    }
    return drawn;
  }

  private static boolean restsOnWitnessed(Job job, CheckItem item) {
    return item.getFactsList().stream().allMatch(fact -> Facts.isSeconded(job, fact));
  }

  private void reply(Identity to, CheckMessage asked, CheckMessage.Builder answer) {
    WorkMessages.send(env, to.peer(), answer.setInquiry(asked.getInquiry()));
  }
}
