package quarry.core.keepers.depots;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.keepers.gateway.EndProbes;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.RateLimit;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.DepotMessage;
import quarry.wire.JobRecord;

/**
 * Learns by a route whether a job has ended, and tells those who ask here. Only an end is told, as
 * its record, so a depot can hide one but not make one up.
 */
final class Ends {
  /** A depot asks the row above once in so long at most, however many ask it. */
  private static final long LOOK_GAP_MS = 4_000;

  /** One question in so many may go to a keeper, in case all depots hide the end. */
  private static final int QUESTIONS_PER_TURN = 8;

  private static final int MAX_ENDS = 32;
  private static final int MAX_JOBS = 256;
  private static final int MAX_ASKERS = 256;

  /** A record may be large. */
  private static final double MS_PER_TOLD_BYTE = 0.001;

  private static final long TOLD_BURST_MS = 4_000;

  private record Question(Hash job, PeerId asked, Consumer<Chain> ended) {}

  /** Those who have asked here since the last look, or while it was under way. */
  private static final class Watch {
    Lru<Identity, Long> calls = new Lru<>(MAX_ASKERS);
    boolean isKnownToHaveEnded;
  }

  private final Errands errands;
  private final EndProbes probes;
  private final FillRation ration;
  private final Pace pace = new Pace();
  private final Lru<Hash, Chain> ends = new Lru<>(MAX_ENDS);
  private final Lru<Hash, Integer> questionsByJob = new Lru<>(MAX_JOBS);
  private final Lru<Long, Question> questions = new Lru<>(MAX_JOBS);
  private final Lru<Route, Watch> watches = new Lru<>(MAX_JOBS);
  private final Lru<Hash, RateLimit> toldByOwner = new Lru<>(MAX_ASKERS);

  Ends(Errands errands, EndProbes probes, FillRation ration) {
    this.errands = errands;
    this.probes = probes;
    this.ration = ration;
  }

  /** Asks one peer. The action runs later, if the job has ended and that peer says so. */
  void ifEnded(Route route, Consumer<Chain> ended) {
    Hash job = route.job();
    int count = questionsByJob.merge(job, 1, Integer::sum);
    if (route.isToKeepers() || (count % QUESTIONS_PER_TURN == 0 && errands.turn.take())) {
      probes.start(job, count, () -> search(job, ended));
      return;
    }
    PeerId asked = EndProbes.inTurn(errands.rows.depots(route), count);
    long call = errands.newCall();
    questions.put(call, new Question(job, asked, ended));
    var ask = route.ask().setEnd(DepotMessage.End.IF_ANY);
    errands.send(asked, DepotMessage.newBuilder().setCall(call).setAsk(ask));
  }

  /**
   * For a job that is known to have ended. The callback runs once, with null if it is not found.
   */
  void find(Route route, Consumer<@Nullable Chain> done) {
    Chain known = ends.get(route.job());
    if (known != null) {
      errands.context.env().clock().after(0, () -> done.accept(known));
    } else if (route.isToKeepers()) {
      errands.keepers.findEnd(route.job(), done);
    } else {
      new Search(route, done).start();
    }
  }

  void receive(PeerId from, long call, JobRecord record) {
    Question question = questions.get(call);
    if (question != null && question.asked.equals(from)) {
      questions.remove(call);
      question.ended.accept(verify(question.job, record));
    }
  }

  void serve(Identity asker, long call, DepotMessage.Ask ask) {
    Route route = new Route(Hash.from(ask.getJobId()), ask.getRow());
    Chain known = ends.get(route.job());
    if (known != null) {
      tell(asker, call, known);
    } else if (ration.admits(asker.owner(), route.job())) {
      Route above = errands.rows.above(route);
      boolean isFirst = !watches.containsKey(above);
      Watch watch = watches.computeIfAbsent(above, _ -> new Watch());
      watch.calls.put(asker, call);
      watch.isKnownToHaveEnded |= ask.getEnd() == DepotMessage.End.CERTAIN;
      if (isFirst) {
        look(above, watch);
      }
    }
  }

  private void look(Route above, Watch watch) {
    if (watch.calls.isEmpty() || !watches.containsKey(above)) {
      watches.remove(above, watch);
      return;
    }
    Lru<Identity, Long> earlier = watch.calls;
    watch.calls = new Lru<>(MAX_ASKERS);
    Consumer<@Nullable Chain> found =
        chain -> {
          if (chain != null) {
            ends.put(chain.id(), chain);
            ration.reached(chain.id());
            earlier.putAll(watch.calls);
            watch.calls.clear();
            earlier.forEach((asker, call) -> tell(asker, call, chain));
          }
        };
    if (watch.isKnownToHaveEnded) {
      find(above, found);
    } else {
      ifEnded(above, found);
    }
    watch.isKnownToHaveEnded = false;
    errands.context.env().clock().after(LOOK_GAP_MS, () -> look(above, watch));
  }

  private void tell(Identity asker, long call, Chain chain) {
    long nowMs = errands.context.nowMs();
    int bytes = chain.record().getSerializedSize();
    RateLimit told =
        toldByOwner.computeIfAbsent(
            asker.owner().key(), _ -> new RateLimit(MS_PER_TOLD_BYTE, TOLD_BURST_MS));
    if (told.hasRoom(nowMs) && ration.hasTraffic(bytes)) {
      told.charge(nowMs, bytes);
      errands.send(asker.peer(), DepotMessage.newBuilder().setCall(call).setEnd(chain.record()));
    }
  }

  private void search(Hash job, Consumer<Chain> ended) {
    errands.keepers.findEnd(
        job,
        chain -> {
          if (chain != null) {
            ended.accept(chain);
          }
        });
  }

  private Chain verify(Hash job, JobRecord record) {
    Chain chain = Chain.verify(record, errands.context.signatures());
    Malformed.unless(chain.id().equals(job) && chain.hasEnded(), "that is not the job's end");
    ends.put(job, chain);
    return chain;
  }

  private final class Search extends Errand {
    private final Consumer<@Nullable Chain> done;

    Search(Route route, Consumer<@Nullable Chain> done) {
      super(Ends.this.errands, route, List.of(), 0);
      this.done = done;
    }

    @Override
    List<PeerId> depots() {
      return errands.rows.depots(route);
    }

    @Override
    void describe(DepotMessage.Ask.Builder ask) {
      ask.setEnd(DepotMessage.End.CERTAIN);
    }

    @Override
    void answered(PeerId from, DepotMessage answer) {
      Chain chain = verify(route.job(), answer.getEnd());
      servedBy(from, pace);
      done.accept(chain);
    }

    @Override
    void askKeepers() {
      long begunMs = errands.context.nowMs();
      errands.keepers.findEnd(
          route.job(),
          chain -> {
            errands.turn.ended(chain != null, begunMs);
            done.accept(chain);
          });
    }

    @Override
    void giveUp() {
      done.accept(null);
    }
  }
}
