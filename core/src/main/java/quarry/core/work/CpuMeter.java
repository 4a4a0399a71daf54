package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.model.Hash;
import quarry.wire.Message;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.WorkMessage;

/**
 * Counts all CPU time that this peer's workers spend on each job, whatever comes of it. Each amount
 * is passed on once, on a report, result or verdict that goes out anyway, and so climbs the loans
 * to the root's holder. That peer tells the keepers its running total, as there are several.
 */
final class CpuMeter {
  /** Of one message's word, so that no sum overflows. It is 35 CPU years. */
  static final long MAX_MICROS = 1L << 50;

  /** How often it drops what has found no way up, since the job has left this peer. */
  private static final long SWEEP_MS = 60_000;

  /** Who is above this peer in a job, which is named by the first eight bytes of its ID. */
  interface Routes {
    @Nullable JobShare shareOf(long job);

    boolean checksFor(PeerId host, long job);

    /** The whole ID, for the few that hold a job's root. */
    @Nullable KeptRoot keptRoot(Hash job);
  }

  /** One job's time. */
  private static final class Tab {
    final List<Run> runs = new ArrayList<>(1);

    /** Tells its total from those of other peers, and of this peer's earlier tabs. */
    final long source;

    /** Negative if a running step's time was overestimated. */
    long unsentMicros;

    long toKeepersMicros;

    Tab(long source) {
      this.source = source;
    }
  }

  private final Env env;
  private final Routes routes;
  private final Map<Long, Tab> tabs = new LinkedHashMap<>(4);
  private boolean isSweepDue;

  CpuMeter(Env env, Routes routes) {
    this.env = env;
    this.routes = routes;
  }

  /** The same world, in which steps are counted and messages carry the counts. */
  Env metered() {
    return env.withWorkers(new CountedWorkers()).withNetwork(env.network().sendingBy(this::send));
  }

  void hear(PeerId from, WorkMessage message) {
    for (WorkMessage.Spent spent : message.getSpentList()) {
      if (routes.shareOf(spent.getJob()) != null) {
        Tab tab = tabOf(spent.getJob());
        tab.unsentMicros = sum(tab.unsentMicros, spent.getMicros());
      }
    }
    for (WorkMessage.Total total : message.getTotalsList()) {
      KeptRoot root = routes.keptRoot(Hash.from(total.getJobId()));
      if (root != null) {
        root.hear(from, total);
      }
    }
  }

  private static long sum(long micros, long more) {
    return Math.min(MAX_MICROS, micros + Math.clamp(more, 0, MAX_MICROS));
  }

  private Tab tabOf(long job) {
    if (!isSweepDue) {
      isSweepDue = true;
      env.clock().after(SWEEP_MS, this::sweep);
    }
    return tabs.computeIfAbsent(
        job, _ -> new Tab(env.self().peer().key().a() + env.clock().wallMs()));
  }

  private void sweep() {
    tabs.entrySet().removeIf(it -> isLeftOver(it.getKey(), it.getValue()));
    isSweepDue = !tabs.isEmpty();
    if (isSweepDue) {
      env.clock().after(SWEEP_MS, this::sweep);
    }
  }

  private boolean isLeftOver(long job, Tab tab) {
    return tab.runs.isEmpty() && routes.shareOf(job) == null;
  }

  private WorkMessage stamp(PeerId to, WorkMessage message) {
    if (message.getLoan().hasRoot()) {
      ByteString id = message.getLoan().getRoot().getJobId();
      KeptRoot root = routes.keptRoot(Hash.from(id));
      return root == null ? message : message.toBuilder().addAllTotals(root.totals()).build();
    } else if (!goesUp(message)) {
      return message;
    }
    WorkMessage.Builder stamped = message.toBuilder();
    tabs.forEach((job, tab) -> stamp(to, job, tab, stamped));
    tabs.entrySet()
        .removeIf(it -> it.getValue().unsentMicros <= 0 && isLeftOver(it.getKey(), it.getValue()));
    return stamped.build();
  }

  private static boolean goesUp(WorkMessage message) {
    return switch (message.getLoan().getKindCase()) {
      case REPORT, RESULT, RESULTS, GIVE_BACK -> true;
      default -> message.getCheck().hasVerdict() || message.getCheck().hasStillWanted();
    };
  }

  private void stamp(PeerId to, long job, Tab tab, WorkMessage.Builder message) {
    tab.runs.forEach(run -> run.count(run.step.cpuMicros()));
    JobShare share = routes.shareOf(job);
    Holding root = share == null ? null : share.holdings.get(share.job.rootId());
    if (root != null && isLender(to, root)) {
      tab.toKeepersMicros = sum(tab.toKeepersMicros, tab.unsentMicros);
      tab.unsentMicros = Math.min(0, tab.unsentMicros);
      message
          .addTotalsBuilder()
          .setJobId(root.share.job.id().bytes())
          .setSource(tab.source)
          .setMicros(tab.toKeepersMicros);
    } else if (tab.unsentMicros > 0 && isAbove(to, job, share)) {
      message.addSpentBuilder().setJob(job).setMicros(tab.unsentMicros);
      tab.unsentMicros = 0;
    }
  }

  /** Two peers often lend to each other, so only the loan that is nearest to the root leads up. */
  private boolean isAbove(PeerId to, long job, @Nullable JobShare share) {
    Holding top = null;
    for (Holding holding : share == null ? List.<Holding>of() : share.holdings.values()) {
      if (!holding.claims.isSilent() && (top == null || depthOf(holding) < depthOf(top))) {
        top = holding;
      }
    }
    return top == null ? routes.checksFor(to, job) : isLender(to, top);
  }

  private static int depthOf(Holding holding) {
    return holding.isJobRoot() ? -1 : holding.node().task().getDepth();
  }

  private static boolean isLender(PeerId peer, Holding holding) {
    return holding.claims.all().stream().anyMatch(claim -> claim.lender().equals(peer));
  }

  private final class CountedWorkers extends ForwardingWorkers {
    CountedWorkers() {
      super(env.workers());
    }

    @Override
    public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
      return new Run(tabOf(job.id().a()), job, order, done);
    }
  }

  /** A step, and how much of its time is on the tab. */
  private final class Run implements Workers.Step {
    final Tab tab;
    final Workers.Step step;
    long countedMicros;

    Run(Tab tab, Job job, StepOrder order, Consumer<StepReport> done) {
      this.tab = tab;
      step = env.workers().run(job, order, report -> ended(report, done));
      tab.runs.add(this);
    }

    void count(long micros) {
      tab.unsentMicros += micros - countedMicros;
      countedMicros = micros;
    }

    private void ended(StepReport report, Consumer<StepReport> done) {
      tab.runs.remove(this);
      // A worker that dies reports no time.
      count(report.hasTrouble() ? step.cpuMicros() : report.getCpuMicros());
      done.accept(report);
    }

    @Override
    public void cancel() {
      if (tab.runs.remove(this)) {
        count(step.cpuMicros());
      }
      step.cancel();
    }

    @Override
    public void setPaused(boolean paused) {
      step.setPaused(paused);
    }

    @Override
    public void hurry() {
      step.hurry();
    }

    @Override
    public void supplyFrom(Workers.InputSupply supply) {
      step.supplyFrom(supply);
    }
  }

  private void send(PeerId to, Message message) {
    env.network()
        .send(
            to,
            message.hasWork()
                ? Message.newBuilder().setWork(stamp(to, message.getWork())).build()
                : message);
  }
}
