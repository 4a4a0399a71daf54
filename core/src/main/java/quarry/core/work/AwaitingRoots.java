package quarry.core.work;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.job.AwaitedJobs;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.model.Hash;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Fact;
import quarry.wire.Progress;

/**
 * Holds a root back until the {@linkplain AwaitedJobs jobs that it reads} have ended. Nothing is
 * stored: a keeper that restarts, or an heir, asks again. An end never changes, so all find the
 * same. A doubt about one holds no job back, and clients pass it on to that job's result.
 */
public final class AwaitingRoots implements Roots {
  /** Waiting jobs take turns to ask, so their number does not add to a keeper's load. */
  private static final int MAX_ASKING = 8;

  private static final int LONGEST_ASK_MS = 10_000;

  /** An answer that came at once, and was no end to use, is not asked for again at once. */
  private static final long PAUSE_MS = 1_000;

  private static final class Waiting {
    final Hash id;
    final Deque<Hash> awaited;
    Runnable start = () -> {};
    String trouble = "";

    Waiting(Job job) {
      id = job.id();
      awaited = new ArrayDeque<>(AwaitedJobs.of(job.body()));
    }
  }

  private final Roots roots;
  private final Clock clock;
  private final BiConsumer<ClientRequest, Consumer<ClientReply>> gateway;

  /** A job stays here until it is dropped, with nothing awaited once it has started. */
  private final Map<Hash, Waiting> jobs = new HashMap<>();

  private final Deque<Waiting> turns = new ArrayDeque<>(0);
  private int asking;

  /** The gateway is this peer's own, so its answers are verified. */
  public AwaitingRoots(
      Roots roots, Clock clock, BiConsumer<ClientRequest, Consumer<ClientReply>> gateway) {
    this.roots = roots;
    this.clock = clock;
    this.gateway = gateway;
  }

  @Override
  public void keep(Job job, List<PeerId> committee, boolean resumed, Consumer<Fact> certified) {
    Waiting known = jobs.get(job.id());
    Waiting waiting = known == null ? new Waiting(job) : known;
    waiting.start = () -> roots.keep(job, committee, resumed, certified);
    if (waiting.awaited.isEmpty()) {
      waiting.start.run();
    } else if (known == null) {
      jobs.put(job.id(), waiting);
      turns.add(waiting);
      clock.after(0, this::askInTurn);
    }
  }

  private void askInTurn() {
    while (asking < MAX_ASKING && !turns.isEmpty()) {
      Waiting waiting = turns.remove();
      var find =
          ClientRequest.Find.newBuilder()
              .setJobId(waiting.awaited.element().bytes())
              .setOnlyEnd(true)
              .setWaitMs(turns.size() < MAX_ASKING - asking ? LONGEST_ASK_MS : 0);
      asking++;
      gateway.accept(
          ClientRequest.newBuilder().setFind(find).build(),
          reply -> clock.after(isUsable(reply) ? 0 : PAUSE_MS, () -> answered(waiting, reply)));
    }
  }

  private static boolean isUsable(ClientReply reply) {
    return reply.getFound().getRecord().hasEnd();
  }

  private void answered(Waiting waiting, ClientReply reply) {
    asking--;
    if (waiting.equals(jobs.get(waiting.id))) {
      waiting.trouble = troubleIn(reply);
      if (isUsable(reply)) {
        waiting.awaited.remove();
      }
      if (waiting.awaited.isEmpty()) {
        waiting.start.run();
      } else {
        turns.add(waiting);
      }
    }
    askInTurn();
  }

  private static String troubleIn(ClientReply reply) {
    return reply.hasFound() ? "" : ", which no peer in reach holds";
  }

  @Override
  public void drop(Hash jobId) {
    turns.remove(jobs.remove(jobId));
    roots.drop(jobId);
  }

  @Override
  public Progress progress(Hash jobId) {
    Waiting waiting = jobs.get(jobId);
    return waiting == null || waiting.awaited.isEmpty()
        ? roots.progress(jobId)
        : Progress.newBuilder()
            .setWaitReason(
                "it reads the result of job " + waiting.awaited.element() + waiting.trouble)
            .build();
  }
}
