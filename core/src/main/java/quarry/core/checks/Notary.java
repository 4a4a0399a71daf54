package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import quarry.core.cache.Lru;
import quarry.core.cores.Library;
import quarry.core.facts.Draws;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckMessage;
import quarry.wire.Draw;
import quarry.wire.Vote;

/**
 * Gives its share of a draw only for a signed batch, and keeps that until the host shows that those
 * drawn agreed. Otherwise it runs the batch itself, so a host cannot walk away from a draw.
 */
public final class Notary {
  /** A host that runs out asks for more, so its stock grows to what it needs in a round trip. */
  private static final int PLEDGES = 8;

  private static final int MAX_PLEDGES = 1024;
  private static final int SECRET_BYTES = 16;
  private static final int MAX_ITEMS = 256;
  private static final int MAX_OPEN_PER_OWNER = 256;
  private static final long MAX_OPEN_BYTES = 64 << 20;
  private static final int MAX_OPEN_BYTES_PER_OWNER = 16 << 20;

  /**
   * Between them the notaries run one in so many, since honest hosts withdraw much after a crash.
   */
  private static final int TRIES_PER_AUDIT = 4;

  /** Each claim that proves impossible to check bars its host this many times longer. */
  private static final int BAR_GROWTH = 8;

  private record Bar(long untilMs, long lastedMs) {}

  /** A batch whose draw this peer took part in, by the entries that are not yet redeemed. */
  private record Lodged(
      Identity host,
      Job job,
      CheckMessage.Request request,
      List<ByteString> pledges,
      Map<Integer, Facts.Claim> open,
      long datedMs,
      Clock.Timer due) {}

  private final Env env;
  private final Draws draws;
  private final Library library;
  private final Checker checker;

  /** Each host's unused secrets, by their pledges. */
  private final Lru<PeerId, Lru<ByteString, ByteString>> secrets = new Lru<>(128);

  /** By this peer's secret. */
  private final Map<ByteString, Lodged> lodged = new HashMap<>();

  private final Lru<OwnerId, Bar> bars = new Lru<>(256);

  public Notary(Env env, Draws draws, Library library, Checker checker) {
    this.env = env;
    this.draws = draws;
    this.library = library;
    this.checker = checker;
  }

  public void lodge(Identity host, CheckMessage message) {
    CheckMessage.Lodge lodge = message.getLodge();
    var own = secrets.computeIfAbsent(host.peer(), _ -> new Lru<>(MAX_PLEDGES));
    ByteString pledge =
        lodge.getPledgesList().stream().filter(own::containsKey).findFirst().orElse(null);
    var reply = CheckMessage.newBuilder().setInquiry(message.getInquiry());
    if (pledge == null) {
      reply.getLodgedBuilder().addAllPledges(pledges(own, PLEDGES));
    } else {
      Job job = library.admit(lodge.getRequest().getSubmission());
      if (job != null && accepts(host, job, lodge.getRequest())) {
        Draw.Share share = keep(host, job, lodge, Objects.requireNonNull(own.remove(pledge)));
        reply.getLodgedBuilder().setShare(share).addAllPledges(pledges(own, 1));
      } else {
        reply.setRefuse(true);
      }
    }
    WorkMessages.send(env, host.peer(), reply);
  }

  public void redeem(Identity host, CheckMessage.Redeem redeem) {
    for (ByteString secret : redeem.getSecretsList()) {
      Lodged batch = lodged.get(secret);
      if (batch != null && batch.host().peer().equals(host.peer())) {
        redeem(batch, redeem);
        if (batch.open().isEmpty()) {
          batch.due().cancel();
          lodged.remove(secret);
        }
      }
    }
  }

  private boolean accepts(Identity host, Job job, CheckMessage.Request request) {
    int count = request.getEntriesCount();
    Malformed.unless(count > 0 && count <= MAX_ITEMS, "a batch has no items, or too many");
    Bar bar = bars.get(host.owner());
    return job.reliesOn(host, env.trust())
        && (bar == null || bar.untilMs() <= env.clock().nowMs())
        && checker.hasCores()
        && hasRoomFor(host.owner(), request.getSerializedSize())
        && draws.isNotary(job, host, env.self(), env.clock().wallMs());
  }

  private boolean hasRoomFor(OwnerId owner, long bytes) {
    int owned = 0;
    long ownedBytes = 0;
    long allBytes = bytes;
    for (Lodged batch : lodged.values()) {
      allBytes += batch.request().getSerializedSize();
      if (batch.host().owner().equals(owner)) {
        owned++;
        ownedBytes += batch.request().getSerializedSize();
      }
    }
    return owned < MAX_OPEN_PER_OWNER
        && ownedBytes < MAX_OPEN_BYTES_PER_OWNER
        && allBytes <= MAX_OPEN_BYTES;
  }

  private Draw.Share keep(Identity host, Job job, CheckMessage.Lodge lodge, ByteString secret) {
    CheckMessage.Request request = lodge.getRequest();
    Malformed.unless(
        lodge.getPledgesCount() == job.collusion() + 1, "a draw has the wrong number of notaries");
    Map<Integer, Facts.Claim> claims = new TreeMap<>();
    long micros = 0;
    for (CheckMessage.Request.Entry entry : request.getEntriesList()) {
      claims.put(claims.size(), Facts.claimOf(host, job, entry, env.trust().signatures()));
      micros += Checker.microsOf(entry);
    }
    long datedMs = env.clock().wallMs();
    long waitMs =
        Timings.REDEEM_MS
            + Timings.REDEEM_CHECKS * Math.min(micros / 1000, Timings.LONGEST_STEP_MS);
    Clock.Timer due = env.clock().after(waitMs, () -> audit(secret));
    lodged.put(
        secret, new Lodged(host, job, request, lodge.getPledgesList(), claims, datedMs, due));
    Hash batch = Draws.batch(List.copyOf(claims.values()));
    return Draws.share(env.signer(), secret, datedMs, host.peer(), batch, lodge.getPledgesList());
  }

  private void redeem(Lodged batch, CheckMessage.Redeem redeem) {
    List<ByteString> pledges = redeem.getSecretsList().stream().map(Draws::pledge).toList();
    Malformed.unless(pledges.equals(batch.pledges()), "a batch is redeemed with another draw");
    Hash seed = Draws.seed(redeem.getSecretsList());
    for (CheckMessage.Redeem.Entry entry : redeem.getEntriesList()) {
      Facts.Claim claim = batch.open().get(entry.getIndex());
      Hash answer = Hash.from(entry.getAnswer());
      if (claim != null && claim.mask().equals(Facts.mask(answer, batch.host().peer()))) {
        List<Vote> votes = entry.getVotesList();
        Facts.voters(claim.taskId(), answer, votes, env.trust().signatures());
        if (draws.hasCheckers(
            batch.job(), batch.host(), claim.basis(), seed, votes, batch.datedMs())) {
          batch.open().remove(entry.getIndex());
        }
      }
    }
  }

  private void audit(ByteString secret) {
    Lodged batch = Objects.requireNonNull(lodged.remove(secret));
    env.monitor().count("draws_unredeemed", 1);
    if (env.random().nextInt(TRIES_PER_AUDIT * batch.pledges().size()) == 0
        && batch.job().reliesOn(batch.host(), env.trust())) {
      var request = batch.request().toBuilder().clearEntries().clearDispute().clearMaxWaitMs();
      batch.open().keySet().forEach(index -> request.addEntries(batch.request().getEntries(index)));
      checker.audit(batch.host(), batch.job(), request.build(), () -> bar(batch.host().owner()));
    }
  }

  /** Claims that nobody can check would give a plotter new tries at no risk. */
  private void bar(OwnerId owner) {
    long nowMs = env.clock().nowMs();
    Bar last = bars.get(owner);
    if (last == null || last.untilMs() <= nowMs) {
      boolean isRecent = last != null && nowMs - last.untilMs() < Timings.BAR_MEMORY_MS;
      long lastsMs =
          last != null && isRecent
              ? Math.min(BAR_GROWTH * last.lastedMs(), Timings.BAR_MEMORY_MS)
              : Timings.FIRST_BAR_MS;
      bars.put(owner, new Bar(nowMs + lastsMs, lastsMs));
      env.monitor().count("draws_hosts_barred", 1);
    }
  }

  private List<ByteString> pledges(Map<ByteString, ByteString> own, int count) {
    List<ByteString> pledges = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] secret = new byte[SECRET_BYTES];
      env.random().nextBytes(secret);
      pledges.add(Draws.pledge(ByteString.copyFrom(secret)));
      own.put(pledges.getLast(), ByteString.copyFrom(secret));
    }
    return pledges;
  }
}
