package quarry.core.stealing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Lru;
import quarry.core.members.Members;
import quarry.core.stealing.Workload.Surplus;
import quarry.model.Hash;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Call;
import quarry.wire.Submission;

/**
 * Calls peers to a young job: the host of its root calls many, before it has a task to give. Where
 * the grid is full, each peer that has made room for the job calls a few more.
 */
final class Calls {
  /** On a large grid most of them cost a dial. */
  private static final int CALLED_IN_LARGE_GRID = 32;

  private static final int CALLED_AGAIN = 8;
  private static final int MAX_JOBS = 32;

  /** Larger jobs are not sent ahead, to peers that may never get a task of theirs. */
  private static final int MAX_SUBMISSION_BYTES = 32 << 10;

  private static final long MAX_BLOB_BYTES = 1 << 20;

  /** The gap doubles while no busy peer makes room, and the calls end at the longest. */
  private static final long FIRST_GAP_MS = 100;

  private static final long LONGEST_GAP_MS = 4_000;

  private static final class Cause {
    boolean hasRoot;
    long gapMs = FIRST_GAP_MS;
    long calledMs = Long.MIN_VALUE;
  }

  private final Env env;
  private final Members members;
  private final Lifelines lifelines;
  private final Crew crew;
  private final Alarm alarm;
  private final Lru<Hash, Cause> causes = new Lru<>(MAX_JOBS);

  Calls(Env env, Members members, Lifelines lifelines, Crew crew, Runnable wake) {
    this.env = env;
    this.members = members;
    this.lifelines = lifelines;
    this.crew = crew;
    alarm = new Alarm(env.clock(), wake);
  }

  static boolean isLight(Submission submission) {
    long bytes =
        submission.getBody().getCode().getSize()
            + Job.bytesOf(submission.getBody().getInputsList());
    return submission.getSerializedSize() <= MAX_SUBMISSION_BYTES && bytes <= MAX_BLOB_BYTES;
  }

  void gather(Demand demand) {
    Cause cause = causes.computeIfAbsent(demand.job().id(), _ -> new Cause());
    if (!cause.hasRoot) {
      cause.hasRoot = true;
      Call.Builder call = describe(demand, cause);
      if (isLight(demand.job().submission())) {
        call.setSubmission(demand.job().submission());
      }
      send(call, cause, lifelines.isSmallGrid() ? Lifelines.SMALL_GRID : CALLED_IN_LARGE_GRID);
    }
  }

  /** This peer has made room for the job, so others may as well. */
  void joined(Job job) {
    causes.computeIfAbsent(job.id(), _ -> new Cause()).gapMs = FIRST_GAP_MS;
  }

  /** The census shows cores on later jobs of the researcher's, which these tasks should have. */
  void overtakes(Job job) {
    Cause cause = causes.computeIfAbsent(job.id(), _ -> new Cause());
    cause.gapMs = Math.min(cause.gapMs, LONGEST_GAP_MS / 4);
  }

  /** A busy peer has offered to make room for the job. */
  void answered(Hash job) {
    Cause cause = causes.get(job);
    if (cause != null) {
      cause.gapMs = FIRST_GAP_MS;
    }
  }

  /** These tasks are left when all pledges are used. */
  void changed(List<Surplus> surplus) {
    for (Surplus spare : surplus) {
      Cause cause = spare.tasks() == 0 ? null : causes.get(spare.demand().job().id());
      if (cause != null && cause.gapMs < LONGEST_GAP_MS) {
        if (cause.calledMs + cause.gapMs <= env.clock().nowMs()) {
          cause.gapMs *= 2;
          send(describe(spare.demand(), cause), cause, Math.min(spare.tasks(), CALLED_AGAIN));
        }
        alarm.ringBy(cause.calledMs + cause.gapMs);
      }
    }
  }

  private static Call.Builder describe(Demand demand, Cause cause) {
    return Call.newBuilder()
        .setJobId(demand.job().id().bytes())
        .setResearcher(demand.researcher().bytes())
        .setPriority(demand.priority())
        .setAttainedMicros(demand.attainedMicros())
        .setMemoryMib(demand.job().body().getMemoryMib())
        .setHasRoot(cause.hasRoot);
  }

  /** Lifelines go first, as their links may be open. */
  private void send(Call.Builder call, Cause cause, int count) {
    cause.calledMs = env.clock().nowMs();
    List<PeerId> called = new ArrayList<>(lifelines.peers());
    Collections.shuffle(called, env.random());
    if (called.size() < count) {
      members
          .sample(count - called.size(), member -> !lifelines.has(member.peer()))
          .forEach(member -> called.add(member.peer()));
    }
    StealingMessage.Builder message = StealingMessage.newBuilder().setCall(call);
    called.stream()
        .filter(peer -> !crew.has(peer))
        .limit(count)
        .forEach(peer -> Wire.send(env, peer, message));
  }
}
