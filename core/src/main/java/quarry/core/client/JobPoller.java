package quarry.core.client;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Conviction;
import quarry.core.facts.FactSources;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.Trust;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Fact;
import quarry.wire.Progress;

/** Finds a job, and waits a while for its end. A gateway can hide an end, so the polls rotate. */
final class JobPoller extends GatewayRetry<Answer<JobStatus>> {
  private static final long POLL_MS = 3_000;
  private static final long SHORTEST_POLL_MS = 250;

  /** How long other gateways get to show the end, once one has offered an outcome without it. */
  private static final long SECOND_OPINIONS_MS = 4_500;

  /** How long they get once one has said, to a client that does not wait, that the job runs. */
  private static final long SECOND_WORD_MS = 1_000;

  private final Trust trust;
  private final ClientRequest.Find request;
  private final Hash id;
  private final long untilMs;
  private final boolean waits;
  private final BitSet saidRunning = new BitSet();
  private @Nullable JobStatus firstWord;
  private int firstGateway;
  private boolean unanswered;
  private boolean isNobodyConvicted;
  private @Nullable SecondOpinions opinions;

  JobPoller(
      GatewayRotation rotation,
      Trust trust,
      ClientRequest.Find request,
      long waitMs,
      Consumer<Answer<JobStatus>> done) {
    super(rotation, done);
    this.trust = trust;
    this.request = request;
    id = Hash.from(request.getJobId());
    untilMs = clock.nowMs() + waitMs;
    waits = waitMs > 0;
  }

  /** As the last gateway that has found the job says. */
  boolean isNobodyConvicted() {
    return isNobodyConvicted;
  }

  @Override
  void attempt(int gateway) {
    if (opinions == null && saidRunning.get(gateway)) {
      finish(giveUp(""));
      return;
    }
    long sentMs = clock.nowMs();
    // A long poll hides a silent gateway for longer, and the time allows for only one of those.
    int waitMs = unanswered ? 0 : (int) Math.clamp(untilMs - sentMs, 0, POLL_MS);
    boolean onlyEnd = !request.hasCancellation() && sentMs + waitMs + PATIENCE_MS < untilMs;
    unanswered = true;
    int turn = turn();
    ask(
        gateway,
        ClientRequest.newBuilder()
            .setFind(request.toBuilder().setWaitMs(waitMs).setOnlyEnd(onlyEnd))
            .build(),
        waitMs + PATIENCE_MS,
        reply -> {
          expect(reply, reply.hasFound());
          read(gateway, turn, reply.getFound(), sentMs, onlyEnd);
        });
  }

  @Override
  Answer<JobStatus> giveUp(String lastTrouble) {
    JobStatus status = opinions == null ? firstWord : opinions.verdict();
    return status == null ? new Answer.Unknown<>(lastTrouble) : new Answer.Got<>(status);
  }

  private void read(int gateway, int turn, ClientReply.Found found, long sentMs, boolean onlyEnd) {
    Chain chain = Chain.verify(found.getRecord(), trust.signatures());
    Malformed.unless(chain.id().equals(id), "a peer answered for another job");
    unanswered = false;
    isNobodyConvicted = found.getIsNobodyConvicted();
    if (request.hasCancellation()
        && !chain
            .job()
            .owner()
            .equals(Identity.of(request.getCancellation().getSigner()).owner())) {
      finish(new Answer.Refused<>("only its owner can cancel a job"));
      return;
    }
    if (chain.hasEnded()) {
      List<Conviction> convicted =
          found.getConvictedList().stream()
              .limit(Facts.MAX_VOTES)
              .map(it -> Conviction.verify(it, trust))
              .toList();
      Fact result = chain.record().getEnd().getMotion().getOutcome();
      Malformed.unless(
          convicted.isEmpty() || FactSources.restOn(chain.job(), result, convicted),
          "a peer named liars that the result does not rest on");
      rotation.prefer(gateway);
      finish(
          new Answer.Got<>(
              new JobStatus(chain, chain.account().getProgress(), 0, 0, 0, convicted)));
      return;
    }
    Progress progress = found.getProgress();
    JobStatus latest =
        new JobStatus(
            chain,
            progress.toBuilder()
                .setWaitReason(plain(progress.getWaitReason()))
                .setSlowReason(plain(progress.getSlowReason()))
                .build(),
            found.getKeepersAnswering(),
            found.getKeepersCatchingUp(),
            found.getKeepersDelayed(),
            List.of(),
            found.hasUndecided() && !request.hasCancellation()
                ? NotFinal.verify(chain.job(), found.getUndecided(), trust.signatures())
                : null,
            false);
    rotation.prefer(gateway + 1);
    long nowMs = clock.nowMs();
    if (nowMs >= untilMs && !onlyEnd) {
      conclude(gateway, turn, latest);
      return;
    }
    if (opinions == null) {
      allow(POLL_MS + LIMIT_MS);
    }
    clock.after(
        Math.max(0, sentMs + SHORTEST_POLL_MS - nowMs),
        () -> moveOn(turn, "no peer answers any more"));
  }

  /** Each command begins at the same gateway, where a liar could hide the end for ever. */
  private void hearRunning(int gateway, int turn, JobStatus latest) {
    if (firstWord == null) {
      firstWord = latest;
      firstGateway = gateway;
      allow(Math.clamp(untilMs + LIMIT_MS - clock.nowMs(), 0, SECOND_WORD_MS));
    }
    saidRunning.set(gateway);
    rotation.prefer(firstGateway + 1);
    int liars = Math.min(latest.chain().committee().shape().lying(), rotation.count() - 1);
    if (waits || saidRunning.cardinality() > liars) {
      finish(new Answer.Got<>(firstWord));
    } else {
      moveOn(turn, "no other peer answers");
    }
  }

  /** The wait is over, and the job has not ended as far as this gateway says. */
  private void conclude(int gateway, int turn, JobStatus latest) {
    if (opinions == null && latest.notFinal() == null) {
      hearRunning(gateway, turn, latest);
      return;
    }
    if (opinions == null) {
      opinions = new SecondOpinions(latest, rotation.count());
      allow(Math.clamp(untilMs + LIMIT_MS - clock.nowMs(), 0, SECOND_OPINIONS_MS));
    }
    opinions.hear(gateway, latest);
    if (opinions.isSettled()) {
      finish(new Answer.Got<>(opinions.verdict()));
    } else {
      moveOn(turn, "no other peer answers");
    }
  }
}
